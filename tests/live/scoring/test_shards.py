import numpy as np

from skywatch.cluster.logs import Shard
from skywatch.core.engine.sharding import shard_of


def test_a_shards_parents_are_exactly_those_that_had_its_aircraft():
    addresses = np.arange(1 << 19)
    for before, after in (1, 5), (12, 6), (7, 24), (24, 23), (3, 3):
        old, new = shard_of(addresses, before), shard_of(addresses, after)
        for index in range(after):
            parents = [parent.index for parent in Shard(1, index, after).parents(before)]
            assert parents == np.unique(old[new == index]).tolist()
