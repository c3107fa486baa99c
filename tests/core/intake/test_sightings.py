import numpy as np

from skywatch.base.jit import jit
from skywatch.core.intake import sightings
from skywatch.core.intake.feeds import FEED
from skywatch.core.intake.floods import IN_VIEW_S


@jit
def hear(table, used, regions, feeds, feed, address, time):
    """Returns when it was last heard, 0 if it is new, or -1 if there is no room."""
    view = feeds[feed].seen
    if not sightings.make_room(table, used, regions[feed], view):
        return -1.0
    row = sightings.find(table, regions[feed], sightings.key_of(address))
    view.addresses += row.key == 0
    row.key, before, row.time, view.time = sightings.key_of(address), row.time, time, time
    return before


def test_each_feed_keeps_just_what_is_in_its_view_as_tables_grow_and_are_tidied():
    rng, feeds, seen = np.random.default_rng(0), np.zeros(40, FEED), sightings.Sightings()
    seen.add_feeds(len(feeds))
    expected, most_used = [{} for _ in feeds], 0
    for minute in range(1, 16):
        now = 61.0 * minute
        seen.tidy(feeds, now)
        for known in expected:
            latest = max(known.values(), default=0)
            for address in [each for each, time in known.items() if time < latest - IN_VIEW_S]:
                del known[address]
        assert feeds["seen"]["addresses"].tolist() == [*map(len, expected)]
        for feed, known in enumerate(expected):
            count = 1 + feed * (50 if minute in (3, 4) else 1)
            for address in rng.integers(3 * count, size=count).tolist():
                sighted = feeds, feed, address, now
                while (before := hear(seen.table, seen.used, seen.regions, *sighted)) < 0:
                    seen.repack(feeds)
                last = known.get(address, 0)
                assert before == last or (not before and last < now - IN_VIEW_S)
                known[address] = now
        most_used = max(most_used, seen.used[0])
    assert seen.used[0] < most_used / 5
