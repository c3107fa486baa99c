"""Computes again the alerts that second looks gave, each for its aircraft alone."""

from collections.abc import AsyncIterator, Sequence

import numpy as np
from msgspec.structs import replace

from skywatch.cluster.logs import Shard, reception_log
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.core.second_look.case import decode_case, hear, timeless
from skywatch.core.second_look.district import District
from skywatch.core.second_look.listened import Listened
from skywatch.core.second_look.reordering import in_order_of_sending, sent_in
from skywatch.formats.alerts import Alert
from skywatch.formats.tick import Finding
from skywatch.history.archive.afterwards import Openings
from skywatch.history.archive.past import History
from skywatch.history.models.parts import Models
from skywatch.history.replay.choosing import Stored


async def findings_naming(
    history: History, counts: Sequence[int], verdicts: Sequence[Stored]
) -> AsyncIterator[tuple[str, Finding]]:
    """Each incident that a look opened in the name of one of these verdicts, with its finding."""
    issued = {stored.verdict["id"]: stored.verdict["issued"] for stored in verdicts}
    minutes = {time // 60 * 60 for time in issued.values()}
    openings, opened = Openings(history.store), dict[str, Alert]()
    for minute in sorted(minutes):
        opened |= {each.incident: each for each in await openings.afterwards(minute, minute + 60)}
    alerts = opened.values()
    for alert in (each for each in alerts if each.issued > issued.get(each.verdict_id, np.inf)):
        address = np.array([int(alert.aircraft, 16)])
        for generation, count in enumerate(counts):
            log = await history.log(Shard(generation, int(shard_of(address, count)[0]), count).log)
            first = await log.first_issued(alert.issued)
            end = await log.first_issued(np.nextafter(alert.issued, np.inf))
            async for _, progress, _ in log.summaries(first, end - 1):
                ours = progress.engine == ENGINE_VERSION and not progress.successors
                findings = progress.report.findings if progress.report and ours else []
                for finding in findings:
                    if finding.alert.verdict_id == alert.verdict_id:
                        yield alert.incident, replace(finding, case=findings[0].case)


async def is_found_again(history: History, finding: Finding) -> bool:
    """Whether the stored receptions and model give the same alert, in every field."""
    case, aircraft = decode_case(finding.case), int(finding.alert.aircraft, 16)
    start, copies = timeless(await Models(history).at(finding.calibration)), []
    listened = Listened(case.since, case.until)
    for ingest, (first, last) in finding.entries.items():
        log = await history.log(reception_log(ingest))
        async for batch in log.batches(first, last, frozenset([aircraft])):
            own = batch.receptions.compress(np.isin(batch.receptions["receiver"], case.network))
            copies.append(sent_in(own, start, case.since, case.until))
            listened.add(batch.uptimes)
    district, alert = District(start, case.network), finding.alert
    ordered = district.own(Batch(in_order_of_sending(copies), listened.spans()))
    episodes = hear(case.against([aircraft]), ordered, district)[aircraft].episodes
    bare = replace(alert, ending=None, clean_s=0.0, reach=0.0, is_cut=False)  # see `telling`
    return any(each.alert(alert.verdict_id, alert.time) == bare for each in episodes)
