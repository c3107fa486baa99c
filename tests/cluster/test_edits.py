import pytest

from skywatch.base.errors import InputError
from skywatch.base.packing import pack, unpack
from skywatch.cluster import edits, joining
from skywatch.cluster.config import Layout
from skywatch.cluster.registry import (
    FORMAT,
    Change,
    Operator,
    Receiver,
    Registry,
    Webhook,
    pack_region,
    uuid_digest,
)

REGION = pack_region({"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]})
NORTH, SOUTH = Operator("north", REGION), Operator("south", REGION)
HOOK = "https://example.org/hook"


def receiver(name, lat=50.0, uuid=None):
    return Receiver(name, lat, 8.0, 100.0, uuid_digest(uuid or f"uuid-{name}"))


def commit(registry, edit, *arguments):
    stored = pack(FORMAT, edit(registry, *arguments))
    registry.apply(unpack(FORMAT, stored, Change))
    return stored


FILES = [receiver("a"), receiver("b")], [NORTH, SOUTH]


@pytest.fixture
def registry():
    registry = Registry()
    commit(registry, edits.from_files, *FILES)
    return registry


def test_the_same_files_change_nothing(registry):
    assert edits.from_files(registry, *FILES) == Change()


def test_a_restart_undoes_no_command(registry):
    commit(registry, edits.revoke_receivers, ["a"])
    commit(registry, edits.revoke_operators, ["south"])
    commit(registry, edits.put_receivers, [receiver("c")])
    commit(registry, edits.from_files, *FILES)
    assert [registry.row_of(f"uuid-{name}") for name in "abc"] == [None, 1, 2]
    assert list(registry.operators) == ["north"]


@pytest.mark.parametrize("earlier_release", [False, True])
def test_a_row_that_changes_in_another_column_undoes_no_command(registry, earlier_release):
    if earlier_release:
        del registry.listed["uuids"]
    commit(registry, edits.revoke_receivers, ["a"])
    commit(registry, edits.revoke_operators, ["south"])
    commit(registry, edits.put_receivers, [receiver("b", uuid="fresh")])
    for lat, first in ((51.0, "a"), (52.0, "renamed")):
        rows = [receiver(first, lat, "uuid-a"), receiver("b", lat)]
        commit(registry, edits.from_files, rows, [NORTH, Operator("south", REGION, lat)])
        assert [registry.row_of(f"uuid-{name}") for name in "ab"] == [None, None]
        assert registry.receivers[registry.row_of("fresh")].lat == lat
        assert list(registry.operators) == ["north"]


def test_the_file_withdraws_and_restores_only_the_uuids_that_it_gave(registry):
    def bare(name, lat=50.0):
        return Receiver(name, lat, 8.0, 100.0, None)

    commit(registry, edits.from_files, [bare("a"), bare("b")], FILES[1])
    assert registry.row_of("uuid-a") is None
    commit(registry, edits.put_receivers, [receiver("b", uuid="fresh")])
    commit(registry, edits.from_files, [receiver("a"), bare("b", 51.0)], FILES[1])
    assert [registry.row_of(uuid) for uuid in ("uuid-a", "fresh")] == [0, 2]


def test_what_leaves_a_file_is_revoked_and_may_come_back(registry):
    commit(registry, edits.from_files, [receiver("b")], [NORTH])
    assert (registry.row_of("uuid-a"), list(registry.operators)) == (None, ["north"])
    commit(registry, edits.from_files, *FILES)
    assert (registry.row_of("UUID-A"), len(registry.operators)) == (0, 2)


def test_an_operators_file_that_lists_none_revokes_nobody(registry):
    with pytest.raises(InputError, match="lists none, which would revoke 2"):
        edits.from_files(registry, FILES[0], [])
    commit(registry, edits.revoke_operators, ["north", "south"])
    commit(registry, edits.from_files, FILES[0], [])
    assert not registry.operators


def test_a_receiver_that_moves_gets_a_new_row(registry):
    commit(registry, edits.put_receivers, [receiver("a", lat=51.0)])
    assert registry.row_of("uuid-a") == 2
    assert [(row.id, row.lat) for row in registry.receivers] == [("a", 50), ("b", 50), ("a", 51)]


def test_two_receivers_may_swap_uuids_but_not_share_one(registry):
    swapped = [receiver("a", uuid="uuid-b"), receiver("b", uuid="uuid-a")]
    commit(registry, edits.put_receivers, swapped)
    assert (registry.row_of("uuid-a"), registry.row_of("uuid-b")) == (1, 0)
    with pytest.raises(InputError, match="receivers b and c have one UUID"):
        edits.put_receivers(registry, [receiver("c", uuid="uuid-a")])


def test_a_token_is_stored_hashed_and_can_be_revoked(registry):
    token = edits.new_token()
    assert token.encode() not in commit(registry, edits.add_token, "north", token, 0.0)
    assert registry.operator_of(token) == NORTH
    assert registry.operator_of(token + "x") is None
    (stored,) = registry.tokens.values()
    commit(registry, edits.revoke_token, stored.id)
    assert registry.operator_of(token) is None


def test_tokens_and_webhooks_do_not_return_with_an_operators_id(registry):
    commit(registry, edits.add_token, "north", "secret", 0.0)
    commit(registry, edits.add_webhook, "north", HOOK, "secret", 0)
    commit(registry, edits.revoke_operators, ["north"])
    commit(registry, edits.put_operators, [NORTH])
    assert registry.operator_of("secret") is None
    assert registry.operators["north"].webhooks == ()


def test_a_revoked_operators_id_is_not_given_to_another_region(registry):
    elsewhere = pack_region({"type": "Polygon", "coordinates": [[[5, 5], [6, 5], [6, 6], [5, 5]]]})
    commit(registry, edits.revoke_operators, ["north"])
    with pytest.raises(InputError, match="revoked operator's id"):
        edits.put_operators(registry, [Operator("north", elsewhere)])


def test_a_new_limit_keeps_the_webhooks(registry):
    webhook = Webhook(HOOK, "secret", since=7)
    commit(registry, edits.add_webhook, "north", HOOK, "secret", 7, False, False)
    commit(registry, edits.from_files, FILES[0], [Operator("north", REGION, 5.0), SOUTH])
    assert registry.operators["north"] == Operator("north", REGION, 5.0, (webhook,))


def test_unknown_names_are_reported(registry):
    with pytest.raises(InputError, match="no operator with the id 'east'"):
        edits.add_token(registry, "east", "secret", 0.0)
    with pytest.raises(InputError, match="no receiver with the id 'z'"):
        edits.revoke_receivers(registry, ["z"])
    for url in ("example.org/hook", "http://[::1/", "http://example.org:port/", f"{HOOK}\r"):
        with pytest.raises(InputError, match="not an http or https address"):
            edits.add_webhook(registry, "north", url, "secret", 0)


def test_a_new_secret_keeps_a_webhooks_place_and_its_area_events(registry):
    def add(secret, step, area_events=None):
        commit(registry, edits.add_webhook, "north", HOOK, secret, step, area_events)
        (hook,) = registry.operators["north"].webhooks
        return hook.secret, hook.since, hook.area_events and hook.area_events_since

    assert add("first", 3, False) == ("first", 3, False)
    assert add("first", 4) == ("first", 3, False)
    assert add("second", 5, True) == ("second", 3, 5)
    commit(registry, edits.mark_gone, "north", registry.operators["north"].webhooks[0])
    assert add("third", 7) == ("third", 3, 5)
    assert not registry.operators["north"].webhooks[0].gone
    assert add("fourth", 9, False) == ("fourth", 3, False)
    commit(registry, edits.remove_webhook, "north", HOOK)
    assert add("fifth", 11) == ("fifth", 11, 11)


@pytest.mark.parametrize("coverage", [None, False])
def test_a_new_webhook_is_posted_jamming_and_blind_spots_unless_told_not_to(registry, coverage):
    commit(registry, edits.add_webhook, "north", HOOK, "secret", 7, None, coverage)
    (hook,) = registry.operators["north"].webhooks
    assert (hook.area_events, hook.area_events_since) == (True, 7)
    assert (hook.coverage and hook.coverage_since) == (7 if coverage is None else False)


def test_a_webhook_that_is_newer_than_a_backups_alerts_starts_where_those_end(registry):
    registry.layout = Layout("old", 1, [1], [], [])
    commit(registry, edits.add_webhook, "north", HOOK, "secret", 9, True)
    commit(registry, edits.succeed, 6, 0)
    (hook,) = registry.operators["north"].webhooks
    assert (hook.since, hook.area_events_since) == (6, 6)
    assert [(each.cluster_id, each.step) for each in registry.predecessors] == [("old", 6)]


def test_a_receiver_that_could_never_feed_is_not_added():
    registry, known = Registry(), Receiver("roof", 60, 25, 0, b"uuid")
    registry.apply(edits.add_receivers(registry, [known]))
    moved, new = Receiver("roof", 61, 25, 0, None), Receiver("shed", 60, 25, 0, None)
    with pytest.raises(InputError, match="shed has no uuid"):
        edits.add_receivers(registry, [moved, new])
    registry.apply(edits.add_receivers(registry, [moved]))
    assert registry.receivers[-1] == Receiver("roof", 61, 25, 0, b"uuid")


def test_a_webhooks_former_secret_signs_too_for_a_while(registry):
    for secret in ("old", "new"):
        commit(registry, edits.add_webhook, "north", HOOK, secret, 0, None, None, 100.0)
    (hook,) = registry.operators["north"].webhooks
    assert (hook.secrets(86_499.0), hook.secrets(86_500.0)) == (["new", "old"], ["new"])


def test_each_former_secret_signs_for_its_own_day(registry):
    for now, secret in enumerate("abc"):
        commit(registry, edits.add_webhook, "north", HOOK, secret, 0, None, None, now)
    (hook,) = registry.operators["north"].webhooks
    assert ["".join(hook.secrets(86_400 + s)) for s in range(3)] == ["cba", "cb", "c"]


def test_a_webhook_takes_only_so_many_secrets_a_day(registry):
    for number in range(edits.MOST_FORMER_SECRETS + 1):
        commit(registry, edits.add_webhook, "north", HOOK, str(number), 0)
    with pytest.raises(InputError, match="new secrets a day"):
        commit(registry, edits.add_webhook, "north", HOOK, "more", 0)
    commit(registry, edits.add_webhook, "north", HOOK, "more", 0, None, None, 86_400)
    assert len(registry.operators["north"].webhooks[0].secrets(86_400)) == 2


def test_a_row_that_leaves_the_file_ends_its_owners_key():
    registry = Registry()
    commit(registry, edits.from_files, [receiver("a"), receiver("b")], [NORTH])
    commit(registry, joining.give_key, "a", "the first owner's")
    commit(registry, edits.from_files, [receiver("b")], [NORTH])
    commit(registry, edits.from_files, [receiver("a", 51.0, "another"), receiver("b")], [NORTH])
    assert registry.row_of("another") is not None
    assert registry.row_owned_by("the first owner's") is None


def test_an_address_whose_removal_was_interrupted_takes_all_again_once_it_is_added(registry):
    nothing = dict.fromkeys(("incidents", "area_events", "coverage"), False)
    for step, settings in enumerate([{"min_offset_km": 5}, nothing, nothing, {}]):
        registry.apply(edits.add_webhook(registry, "north", HOOK, "secret", step, **settings))
        (hook,) = registry.operators["north"].webhooks
        assert hook.takes_any == (settings is not nothing)
    assert hook.filters.incidents and hook.area_events and hook.coverage
    assert (hook.filters.min_offset_km, hook.since, hook.area_events_since) == (5, 3, 3)
