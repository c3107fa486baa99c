"""From the antenna to the server: collisions, timestamps, levels, batching and delay."""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner, jit, kernel
from skywatch.core.intake.records import FRAME
from skywatch.testbed.simulator.chance import heavy, mix, normal, uniform, wobble
from skywatch.testbed.simulator.crowd import Clock, Flaw
from skywatch.testbed.simulator.faults import suffer, wandered_s
from skywatch.testbed.simulator.squitter import identification_body, write_frame, write_other_frame

_MESSAGE_S = 120e-6
_SAMPLE_BLOCK_S = 0.0546
_STALL_WINDOW_S = 30.0
_SERVER_HZ = 10_000  # how finely the server tells arrivals apart
_OVERLOAD_DBFS = 8.0
_VELOCITY_SHARE, _IDENTIFICATION_SHARE = 1 / 6, 1 / 60  # of the frames that are not positions
_FORGED, _UNTIMED, _TIMED = 1, 2, 3


@jit
def report(
    heard: Array,
    edges: Array,
    messages: Array,
    radios: Array,
    rows: Array,
    faults: Array,
    from_s: float,
    start: float,
    other_frames: float,
) -> Array:
    """The FRAME rows that these radios send for one second. Their `id` is for `count_copies`."""
    frames = np.zeros(int((2 + other_frames) * (len(heard) + len(rows))), FRAME)
    count = 0
    for at, row in enumerate(rows):
        radio = radios[row]
        feed_key = radios[radio.receiver].key
        wander_s = wandered_s(radio, from_s)
        wander_rate = wandered_s(radio, from_s + 1) - wander_s
        i, end = edges[at], edges[at + 1]
        second = mix(radio.key, int(from_s))
        quiet = 0  # copies from aircraft whose other frames are made up here
        for each in heard[i:end]:
            quiet += not messages[each.message].chatters
        others = int(other_frames * (quiet + 0.2) + uniform(second, 0))
        other = 0
        while i < end or other < others:
            other_s = from_s + (other + uniform(second, 1 + other)) / max(others, 1)
            is_position = i < end and (other == others or heard[i].time_s <= other_s)
            frame, key = frames[count], mix(second, -1 - i + edges[at] - other)
            if is_position:
                copy = heard[i]
                time_s, margin_db, echo_s = copy.time_s, copy.margin_db, copy.echo_s
                i += 1
                if i < end and _drowns(heard[i], copy):
                    continue
            else:
                time_s, margin_db, echo_s = other_s, 15 * uniform(key, 0), 0.0
                other += 1
            suffer(radio, row, faults, time_s)
            dbfs = radio.floor_dbfs + radio.gain_db + radio.compression * margin_db
            if time_s < max(radio.down_until_s, radio.busy_until_s) or dbfs > _OVERLOAD_DBFS:
                continue
            radio.busy_until_s = time_s + _MESSAGE_S * is_position
            error_s = wander_s + wander_rate * (time_s - from_s) + echo_s
            time_s += radio.replay_s
            frame.clock = _timestamp(radio, time_s, error_s, start, key)
            frame.server_time = _delivered_s(radio, feed_key, time_s)
            frame.signal = min(max(int(255 * math.exp(dbfs / 8.686) + 0.5), 1), 255)
            frame.receiver = radio.receiver
            count += 1
            if not is_position:
                latest = heard[max(i - 1, edges[at])].message if end > edges[at] else -1
                _write_other(frame, messages, latest, radio, key)
                continue
            frame.id = copy.message << 2
            frame.id += _write_position(frame, messages[copy.message], radio, row, key)
            if radio.repeats and uniform(key, 2) < 0.3:
                frames[count] = frame
                frames[count].id = 0
                count += 1
        suffer(radio, row, faults, from_s + 1)
    return frames[:count]


@inner
def _drowns(later: Record, copy: Record) -> bool:
    return bool(later.time_s - copy.time_s < _MESSAGE_S and later.margin_db > copy.margin_db - 3)


@inner
def _write_other(frame: Record, messages: Array, latest: int, radio: Record, key: int) -> None:
    """Velocities and callsigns are those of the aircraft that the radio heard last."""
    kind = uniform(key, 10)
    if latest < 0 or messages[latest].chatters or kind >= _VELOCITY_SHARE + _IDENTIFICATION_SHARE:
        write_other_frame(frame, 1 + mix(radio.key, key & 7) % 0xFFFFFE, mix(key, 1))
        return
    message = messages[latest]
    head, velocity = int(np.int64(message.head)), int(np.int64(message.velocity))
    body = velocity if kind < _VELOCITY_SHARE else identification_body(head & 0xFFFFFF)
    write_frame(frame, head, body, 0)


@inner
def _write_position(frame: Record, message: Record, radio: Record, row: int, key: int) -> int:
    """Returns what kind of copy it is, or 0 if it is no copy of that message."""
    head, body = int(np.int64(message.head)), int(np.int64(message.body))
    if radio.flaw == Flaw.INVENTS and not message.other and uniform(key, 3) < 0.1:
        write_frame(frame, head, body ^ 1 + mix(key, 4) % (2**34 - 1), 0)
        return 0
    write_frame(frame, head, body, 0)
    lies = radio.flaw == Flaw.FORGES and message.forgery != 0
    if lies or radio.flaw == Flaw.INVENTS or radio.flaw == Flaw.REPLAYS or radio.receiver != row:
        return _FORGED
    return _TIMED if radio.clock == Clock.COUNTER or radio.clock == Clock.GPS else _UNTIMED


@kernel
def count_copies(frames: Array, messages: Array) -> None:
    """Note in each message what `report` made of it."""
    for frame in frames:
        kind = frame.id & 3
        if kind:
            message = messages[frame.id >> 2]
            message.witness = frame.receiver
            if kind == _FORGED:
                message.forged += 1
            else:
                message.copies += 1
                message.timed += kind == _TIMED
                message.first_seen = min(message.first_seen, frame.server_time)


@inner
def _timestamp(radio: Record, time_s: float, error_s: float, start: float, key: int) -> int:
    if radio.clock == Clock.MISSING:
        return 0
    if radio.clock == Clock.RANDOM:
        return mix(key, 5) >> 15
    error_s += radio.noise_s * heavy(key, 6)
    if uniform(key, 7) < radio.mistimed:
        error_s += normal(key, 8) * 1e-6 * 100.0 ** uniform(key, 9)
    if radio.clock == Clock.GPS:
        day_ns = int((start % 86_400 + time_s + error_s + radio.clock_offset_s) % 86_400 * 1e9)
        return day_ns // 10**9 << 30 | day_ns % 10**9
    ticks = (time_s * (1 + radio.drift) + error_s) * radio.counter_hz
    return int(math.floor(radio.clock_offset_s * radio.counter_hz) + math.floor(ticks)) % 2**48


@inner
def _delivered_s(radio: Record, key: int, time_s: float) -> float:
    """When the server sees what was heard at this time. It never falls as that time rises."""
    phase = (key & 0xFFFF) / 0x10000
    decoded_s = (math.ceil(time_s / _SAMPLE_BLOCK_S - phase) + phase) * _SAMPLE_BLOCK_S
    flush = math.ceil(decoded_s / radio.flush_s - phase)
    sent_s = (flush + phase) * radio.flush_s
    jitter_s = 0.04 * uniform(mix(key, -1), flush) ** 4
    congestion_s = 0.02 * max(wobble(mix(key, -2), sent_s / 10), 0.0) ** 2
    seen_s = sent_s + radio.delay_s + jitter_s + congestion_s
    window = math.floor(seen_s / _STALL_WINDOW_S - phase)
    stall = mix(mix(key, -3), window)
    if uniform(stall, 0) < radio.stall_chance:
        length_s = 0.3 + (1.3 if uniform(stall, 1) < 0.9 else 14.0) * uniform(stall, 2)
        begins_s = (window + phase + 0.5 * uniform(stall, 3)) * _STALL_WINDOW_S
        if seen_s >= begins_s:
            seen_s = max(seen_s, begins_s + length_s)
    return float(math.ceil(seen_s * _SERVER_HZ) / _SERVER_HZ)


@jit
def arrive(waiting: Array, fresh: Array, from_s: float) -> tuple[Array, Array]:
    """The frames that reach the server in this second, in its order, and those still under way."""
    ends = np.zeros(_SERVER_HZ + 2, np.int64)
    for frames in (waiting, fresh):
        for frame in frames:
            ends[_instant(frame, from_s) + 1] += 1
    for instant in range(_SERVER_HZ):
        ends[instant + 1] += ends[instant]
    due = ends[_SERVER_HZ]
    ordered = np.empty(len(waiting) + len(fresh), FRAME)
    for frames in (waiting, fresh):
        for frame in frames:
            instant = _instant(frame, from_s)
            ordered[ends[instant]] = frame
            ends[instant] += 1
    return ordered[:due], ordered[due:]


@inner
def _instant(frame: Record, from_s: float) -> int:
    return min(int((frame.server_time - from_s) * _SERVER_HZ + 0.5), _SERVER_HZ)
