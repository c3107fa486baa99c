"""A hub's whole list is given again for each change to it."""

import pytest

from skywatch.base.errors import InputError
from skywatch.cluster import edits
from skywatch.cluster.backups.restore import _whole
from skywatch.cluster.registry import Change, Hub, Receiver, Registry, uuid_digest


def receiver(name, uuid, lat=60.0):
    return Receiver(name, lat, 25.0, 0.0, uuid_digest(uuid))


FILE = [receiver("revoked", "a"), receiver("leaked", "b"), receiver("moved", "c")]


@pytest.fixture
def registry():
    registry = Registry()
    registry.apply(edits.from_hubs_file(registry, "north", FILE))
    registry.apply(Change(hubs=[Hub("north", b"", {each.id: each.uuid_digest for each in FILE})]))
    registry.apply(edits.revoke_receivers(registry, ["revoked"]))
    corrected = [receiver("leaked", "b2"), receiver("moved", "c", 61.0)]
    registry.apply(edits.put_receivers(registry, corrected))
    return registry


def test_the_file_with_one_more_row_undoes_no_command(registry):
    registry.apply(edits.from_hubs_file(registry, "north", [*FILE, receiver("new", "d")]))
    assert [uuid for uuid in ("a", "b", "b2", "d") if registry.row_of(uuid) is not None] == [
        "b2",
        "d",
    ]
    assert registry.receivers[registry.row_of("c")].lat == 61.0


def test_a_changed_row_applies_unless_its_uuid_was_withdrawn(registry):
    rows = [receiver("revoked", "a", 59.0), receiver("moved", "c2", 59.0)]
    registry.apply(edits.from_hubs_file(registry, "north", rows))
    assert registry.row_of("a") is None
    assert registry.receivers[registry.row_of("c2")].lat == 59.0


def test_another_hub_can_neither_bring_a_uuid_back_nor_take_a_receivers_place(registry):
    assert not edits.from_hubs_file(registry, "south", FILE[:2]).receivers
    with pytest.raises(InputError, match="moved is enrolled with another UUID"):
        edits.from_hubs_file(registry, "south", [receiver("moved", "another station's")])


def test_a_restored_cluster_knows_which_uuids_were_withdrawn(registry):
    restored = Registry()
    restored.apply(_whole(registry, None, []))
    assert not edits.from_hubs_file(restored, "south", FILE[:2]).receivers


def test_a_row_with_no_uuid_moves_its_receiver_and_neither_revokes_nor_revives_it(registry):
    rows = [Receiver(name, 50.0, 8.0, 0.0, None) for name in ("revoked", "moved")]
    registry.apply(edits.put_receivers(registry, rows))
    assert registry.receivers[registry.row_of("c")].lat == 50.0 and registry.row_of("a") is None
