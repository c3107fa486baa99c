# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong.
Each bug has one too, in [bugs/](bugs/README.md). What was seen and never traced is in [one table](untraced.md).
Figures here are as measured at the time. Current ones are in [docs](../README.md#documentation).

| area | entries |
| --- | --- |
| the starting point | [the baseline](baseline.md), and [its cluster](baseline-cluster.md) |
| receiving | [reading 4,000 sockets](socket-reads.md), [taking batching out of arrival times](feed-lag.md), [an ingest node that nobody waits for](live-first.md), [two connections](two-connections.md), [guarding feeds](guarding-feeds.md), [bytes in an entry](reception-entries.md), [stamps](stream-stamps.md), [lining up streams](lining-up-streams.md), [after a flood](flood-aftermath.md), [second copies](second-copies.md) and [spares](spares.md), [ingest's cost](ingest-cost.md), [where the intake gives something up](giving-up-in-the-intake.md), [an ingest node's pure steps](ingest-stance.md) and [its rules](ingest-rules.md), [importing captures](importing-captures.md), [getting rid of a cut's backlog](asking-for-receipts.md) |
| judging | [correcting incidents](correcting-incidents.md), [when to judge](early-verdicts.md), [ordering a backlog](ordering-backlogs.md), [arrival times](timing-evidence.md), [the fingerprint](fingerprint-statistic.md) and [its bars](fingerprint-thresholds.md), [wrong answers after an outage](evidence-after-outages.md), [shared addresses](shared-addresses.md), [speed](engine-speed.md), [a verdict for every message](late-verdicts.md), [counting repeats](counting-repeats.md), [outvoting feeders](outvoting.md), [second witnesses](second-witnesses.md), [the engine's parts](engine-parts.md), [confidence](confidence.md), [sooner alerts](sooner-alerts.md), [drag-offs](drag-offs.md), [a second look](second-look.md), [counterless repeats](counterless-repeats.md), [the fingerprint to 50 km](fingerprint-to-50-km.md), [mirror images](mirror-image-at-its-distance.md), [bad fixes among neighbours](bad-fix-among-neighbours.md), [a scorer's cost](scorer-cost.md), [first sendings](first-sendings.md), [dating slow feeds](dating-slow-feeds.md), [one owner of dates](one-owner-of-dates.md), [steps and proofs of order](order-by-proof.md), [uneven hearers](uneven-hearers.md), [misses on real timing](real-misses.md), [detection against its aims](detection-against-its-aims.md), [counting and proof](counting-and-proof.md), [echoes](echoes.md) and [their cost in alerts](fewer-false-incidents-cost.md), [invariants](engine-invariants.md), [voting on steps](voting-on-steps.md), [what each estimator earns](what-each-estimator-earns.md), [proofs that a wrong zero cannot fake](one-sided-proofs.md), [when a time is `sent`](two-signs.md), [held logs](held-logs.md), [remembering through a cut](remembering-through-a-cut.md), [remembering hearers](remembering-hearers.md), [odds against echoes](odds-against-echoes.md), [known echoes](known-echoes.md), [the bounds of detection](bounds-of-detection.md), [the rules of timing](detection-rules.md) and [of the fingerprint](fingerprint-rules.md), [doubt and silence](doubt-and-silence.md), [the work on one address](bounding-one-address.md), [hidden episodes](hidden-episodes.md), [looks that end](cheaper-looks.md), [rescoring](rescoring.md) |
| learning | [gaps between sites](gaps-between-sites.md), [solving for clocks](clock-solver.md), [poisoning](clock-poisoning.md), [cells and radios](fingerprint-learning.md), [sieges](sieges.md), [shared offsets](shared-offsets.md), [its cost](learning-cost.md), [surveying sites](site-survey.md), [few teachers](few-teachers.md), [tied clocks](tied-clocks.md), [probation](probation.md), [honest doubts](honest-doubts.md), [by place](learning-by-place.md), [unproven clocks and sites](unproven-clocks-and-sites.md) |
| jamming | [one rule for events](one-rule-for-events.md), [frames with no fix](no-fix-frames.md), [jamming events](jamming-events.md), [tracks](tracks-filter.md) and [their ASTERIX](asterix-tracks.md), [coverage](coverage.md), [locating sources](locating-sources.md), [degraded fixes](degraded-fixes.md), [spells and events](spells-and-events.md), [who is next](warnings.md), [the rules of tracks](tracks-rules.md), [one rule for spells](one-rule-for-spells.md) |
| shards | [a starved survivor](a-starved-survivor.md), [by aircraft or by region](sharding-by-aircraft.md), [pacing ticks](pacing-ticks.md), [a stalled ingest node](stalled-ingest.md), [standbys and resharding](standbys-and-resharding.md), [lateness and traffic](lateness-and-traffic.md), [slow machines](slow-machines.md), [cheap lateness](cheap-lateness.md), [scorers in a cluster](scorers-in-a-cluster.md), [the cost of messaging](messaging-cost.md), [what a scorer waits for](scorer-waits.md), [its cache misses](fetching-in-step.md), [how a shard runs](how-a-shard-runs.md), [takeovers that progress](takeovers-that-progress.md) |
| delivery | [alerts once each](alerts-exactly-once.md), [the verdict stream](verdict-stream.md), [gateways after a fault](gateways-after-faults.md), [each reader's own rows](excerpts.md), [a stream's status](stream-status.md), [wide regions](wide-regions.md), [area events](area-events.md), [finding past incidents](incident-index.md), [the console](console-redrawing.md), [encoding verdicts](encoding-verdicts.md), [worldwide streams](worldwide-streams.md), [what a gateway costs](gateway-cost.md), [gateways under strain](gateways-under-strain.md), [searching by overlap](searching-by-overlap.md), [users' jobs](jobs-of-users.md), [the status by place](status-by-place.md), [the watcher](the-watcher.md), [paging](paging.md), [alerts through a cut](alerts-through-a-cut.md), [streams that are behind](streams-behind.md), [the poster](the-poster.md), [whom a row is for](whom-a-row-is-for.md), [what was not heard](unheard-in-the-past.md) |
| storage | [two lanes](two-lanes.md), [old and damaged disks](old-and-damaged-disks.md), [power cuts](power-cuts.md), [refilling a server](refilling-a-server.md), [the archive](archive-layout.md) and [its speed](archive-speed.md), [replay](replay-speed.md), [backup](backup.md), [small segments](archive-segments.md), [bursts on long links](bursts-on-long-links.md), [an object store](object-store.md), [selecting from the archive](archive-selecting.md), [safe defaults](safe-stores-and-disks.md), [any two machines](any-two-machines.md), [carrying the proof](carrying-the-proof.md), [its mechanisms and thresholds](storage-mechanisms.md), [small repairs](small-repairs.md), [what every process pays](costs-of-every-process.md), [membership by voters](membership-by-voters.md), [copying after a cut](copying-after-a-cut.md) |
| running it | [cluster time](cluster-time.md), [supervision](supervision.md), [restarting at peak](restarting-at-peak.md), [with no core to spare](right-of-way.md), [moving machines](moving-machines.md), [bottlenecks](cluster-bottlenecks.md), [first use](first-use.md), [idling](idle-cost.md), [forking nodes](forking-nodes.md), [growth on real machines](growth-runs.md), [the first release's figures](first-release-figures.md), [data centres](data-centres.md), [losing one](losing-a-data-centre.md), [the controller](controller.md), [rolling upgrades](rolling-upgrades.md), [monitoring](monitoring.md), [cost by role](cost-by-role.md), [credentials](credentials.md), [the audit log](audit-log.md), [the world runs](world-runs.md), [where the time goes](where-the-time-goes.md), [0.6 against 0.5](cost-against-0.5.md), [scoring in parallel](score-in-parallel.md), [the first compile](first-compile.md), [failing over far apart](failing-over-far-apart.md) and [its runs](data-centre-runs.md), [new fields in an upgrade](verdict-fields-in-padding.md), [orderly stops](orderly-stops.md), [spreading the work](spreading-the-work.md) |
| mending it | [which message a copy is of](registers.md), [errors that ranges share](shared-errors.md), [clearing](clearing.md), [proving the registry current](registry-proof.md), [the spool's files](spool-files.md), [what it all cost](cost-of-the-fixes.md), [times that leap ahead](doubting-leaps.md), [stamps that are behind](stamps-that-are-behind.md), [the cost against 0.6](cost-against-0.6.md) |
| testing it | [tests that were loosened](loosened-tests.md), [the simulator](simulator.md), [a second simulator](second-simulator.md), [fault checks](fault-checks.md), [a check of the speed work](checking-the-speed-work.md), [of two failures](checking-two-failures.md), [a review of its tests](reviewing-the-speed-work.md), [of the release](reviewing-the-release.md), [random waits](random-waits.md), [honest feeders](honest-feeders.md), [a real recording, live](real-recording-live.md), [a cheaper load](cheaper-load.md), [rerunning old bugs](rerunning-old-bugs.md), [starved clusters](starved-clusters.md), [sharing from the manual](sharing-from-the-manual.md), [the jobs from the manual](jobs-from-the-manual.md), [speed against its aims](aims-and-figures.md), [judging area events](judging-area-events.md), [the order of the tests](test-scheduling.md), [every pair of faults](pairs-of-faults.md), [the simulator's model](simulator-model.md) |
