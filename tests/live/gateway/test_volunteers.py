from skywatch.cluster import edits, joining
from skywatch.cluster.logs import CELLS
from skywatch.cluster.registry import Receiver, uuid_digest
from skywatch.core.model.cells import blank_cells
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.radios import RadioState
from skywatch.history.models.parts import cell_arrays
from skywatch.history.models.versions import NO_VERSION, next_version
from skywatch.live.gateway.volunteers import describe
from skywatch.live.ingest.enquiry import ReceiverState
from tests.live.gateway.test_queries import Api
from tests.live.gateway.test_reports import MIDNIGHT

WELL = RadioState.TRUSTED, ClockState.CALIBRATED


def test_a_feeder_is_not_blamed_while_an_ingest_node_does_not_answer():
    assert "Check that the feeder" in describe(None, *WELL)["fix"]
    assert "part of the cluster" in describe(None, *WELL, all_answered=False)["fix"]


def test_a_feeder_that_has_stalled_has_something_to_fix():
    assert describe(ReceiverState("ingest-0", 1.0), *WELL)["fix"] is None
    assert "no position for 20 s" in describe(ReceiverState("ingest-0", 20.0), *WELL)["fix"]


async def test_a_key_shows_the_sites_that_its_owner_has_had_and_no_earlier_owners(rig):
    writer, version = await (await rig.store.log(CELLS)).take_over(), NO_VERSION

    async def edit(proposal, day=None):
        nonlocal version
        await rig.registry.edit(proposal)
        if day:
            arrays = cell_arrays(rig.registry.sites(), blank_cells(len(rig.registry.receivers)))
            version, entry = next_version(version, arrays, 1, MIDNIGHT + day * 86_400)
            await writer.append(entry)

    def enrol(lat, uuid):
        return lambda known: edits.add_receivers(
            known, [Receiver("r", lat, 5, 0, uuid_digest(uuid))]
        )

    await edit(enrol(50, "first"), day=1)
    await edit(lambda known: edits.revoke_receivers(known, ["r"]))
    await edit(enrol(55, "second"), day=2)
    await edit(lambda known: joining.give_key(known, "r", "key"))
    await edit(enrol(56, "second"), day=3)
    api, shown = await Api.of(await rig.gateway()), []
    for day in (1.5, 2.5, 3.5):
        when = {"time": MIDNIGHT + day * 86_400}
        told = (await api.ask("get", "/v1/receiver/coverage", "key", params=when))["coverage"]
        shown.append(told and round(told["lat"]))
    assert shown == [None, 55, 56]
