import numpy as np

from skywatch.core.intake.records import BEAT, RECEPTION, Batch
from skywatch.formats.receptions import numbered

RECEIVERS = 8
AIRCRAFT = 0x4CA000 + np.arange(12)


def random_batch(random, first_id, since, span_s=0.1):
    """One entry's worth, with every field over its whole range. It is sometimes empty."""
    count, beat_count = random.choice([0, 1, 40], 2, p=[0.1, 0.1, 0.8])
    receptions, beats = np.zeros(count, RECEPTION), np.zeros(beat_count, BEAT)
    receptions["server_time"] = np.sort(since + span_s * random.uniform(0.01, 0.99, count))
    receptions["head"] = 0x8D000000 | random.choice(AIRCRAFT, count)
    receptions["lag_s"] = random.integers(0, 1000, count) / 128
    limits = {"clock": 2**48, "body": 2**56, "receiver": RECEIVERS, "signal": 256, "flags": 16}
    for name, limit in limits.items():
        receptions[name] = random.integers(0, limit, count)
    beats["receiver"] = np.sort(random.integers(0, RECEIVERS, beat_count))
    beats["since"], beats["through"] = since - random.uniform(0, 9, (2, beat_count))
    return Batch(numbered(receptions, first_id), beats)
