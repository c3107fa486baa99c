# Bugs

One file for each: how it showed, its cause, and what was tried.

## Open

- [archive-looks-take-minutes](archive-looks-take-minutes.md): At full size, a second look that reads the archive takes minutes
- [blind-geometries](blind-geometries.md): Some spoofs that few receivers can check get no alert
- [cold-drag-is-clean](cold-drag-is-clean.md): In a regional drag at a cold start, some aircraft are `clean` beyond their resolution
- [counters-slow-alike](counters-slow-alike.md): Counters that are all 2% slow pass for a growing queue
- [dragged-teacher-convicts](dragged-teacher-convicts.md): At a cold start, a dragged aircraft teaches the clocks, which then convict an honest one
- [early-spoof-unseats-sites](early-spoof-unseats-sites.md): A spoof that is under way at the start gets sound sites set aside
- [error-under-680-m](error-under-680-m.md): An error of 650 m opened an incident, if the claim was ahead of the aircraft
- [event-reads-every-spell](event-reads-every-spell.md): An event's details and report read every spell that it has had
- [events-miss-their-targets](events-miss-their-targets.md): One source in thirteen does not get exactly one event in 10 s, and a false event is not ruled out
- [far-image-is-clean](far-image-is-clean.md): A mirror image 200 km out was clean
- [far-link-stalls](far-link-stalls.md): Between distant data centres, `delayed` still shows for a few seconds now and then
- [faults-not-in-ci](faults-not-in-ci.md): CI passed while `make faults` failed
- [flicker-missed](flicker-missed.md): Without counters, a spoof that flickers was seldom alerted
- [flushing-feeds-convict](flushing-feeds-convict.md): Feeds with no counters that are all written every 2 s convict honest aircraft
- [forgers-unseat-a-neighbour](forgers-unseat-a-neighbour.md): Forgers can unseat a neighbour's proven site
- [growth-stragglers](growth-stragglers.md): At growth, a few verdicts take up to 82 s with no fault
- [honest-drifts-alerted](honest-drifts-alerted.md): Honest aircraft are alerted as drifting, where clocks are cheap or hearers few
- [late-district-believes-offset](late-district-believes-offset.md): At a large network's start, clocks can believe a shared offset
- [lone-counter-never-sent](lone-counter-never-sent.md): No message of an area's only counter has `time_basis: sent`
- [long-outage-spoof-unalerted](long-outage-spoof-unalerted.md): A spoof that waited out a long outage was recorded, and never alerted
- [mixed-faults-remain](mixed-faults-remain.md): Worlds of mixed faults still break a promise now and then
- [never-catches-up](never-catches-up.md): With two connections at peak, one fault could leave the cluster behind for good
- [one-failure-breaks-5-s](one-failure-breaks-5-s.md): One failure at peak can hold verdicts past the promised times
- [paused-guest-misdates](paused-guest-misdates.md): A pause of one virtual machine doubled verdicts, misdated them, and stopped every track
- [quarantine-slow-or-blind](quarantine-slow-or-blind.md): Some sick receivers are quarantined late, or never
- [radios-pause-alike](radios-pause-alike.md): Two busy radios that pause alike pass for two feeds in a queue
- [redial-evades-flood-limits](redial-evades-flood-limits.md): Dialling again gave fresh flood allowances
- [refill-holds-verdicts](refill-holds-verdicts.md): Refilling an empty disk is slow, and can hold verdicts
- [rescore-differs-round-a-stop](rescore-differs-round-a-stop.md): `rescore` by the same release changes over 1% of verdicts near a start or a stop
- [secrets-spread](secrets-spread.md): Secrets lie in more places than they need to
- [separate-delays-are-late](separate-delays-are-late.md): With each copy delayed separately, too many messages are late
- [shaded-antennas-convict](shaded-antennas-convict.md): Without clocks, antennas that are shaded on one side open incidents on honest aircraft
- [shared-address-is-degraded](shared-address-is-degraded.md): Two aircraft with one address can be listed as degraded
- [short-spoof-in-backlog-missed](short-spoof-in-backlog-missed.md): A spoof of under 80 km that only backlogs show could be missed
- [sick-clock-misplaces-tracks](sick-clock-misplaces-tracks.md): One clock that slipped put track points outside their radius
- [slow-export-of-one](slow-export-of-one.md): One aircraft's verdicts, and a worldwide month's totals, were slow
- [spoofs-missed](spoofs-missed.md): Some well-heard spoofs are alerted late, or never
- [stepped-counters-hide-spoofs](stepped-counters-hide-spoofs.md): After every counter steps back 4 s, some gross spoofs get no alert
- [streams-never-catch-up](streams-never-catch-up.md): After a long cut, some streams never caught up
- [thin-backlog-spells-differ](thin-backlog-spells-differ.md): A backlog loses or invents short spells of no fix, where each feed hears little
- [thin-start-spoof-unalerted](thin-start-spoof-unalerted.md): Soon after a start in a very thin sky, an aircraft that enters far out is alerted late, or never
- [thinned-clockless-feed](thinned-clockless-feed.md): A feed with no counter, on a line that is too narrow, is taken to be listening
- [thinned-spell-told-twice](thinned-spell-told-twice.md): After a failover, late evidence of a middle spell makes a second one
- [unheard-is-inexact](unheard-is-inexact.md): `unheard` lists too much round a failover, and misses short stops
- [unproven-feeds-silent](unproven-feeds-silent.md): The first lap of a replay gets no verdict, if only feeds that may be slow bring it
- [upgrade-invents-long-spells](upgrade-invents-long-spells.md): The jammed flights that 0.5 saved are served as spells that never happened
- [waiting-spare-hides-arrival](waiting-spare-hides-arrival.md): With no counter, a copy that waits for a receipt can hide its message's first arrival

## Limits

For each, a test stages two worlds that give the same bytes.

- [delay-not-shown](delay-not-shown.md): No status covered what a feeder's kernel held after a cut
- [disks-fill-untrimmed](disks-fill-untrimmed.md): With one archiver left, nothing is trimmed
- [duct-without-clocks](duct-without-clocks.md): Without clocks, an aircraft that is heard through a duct gets an incident
- [event-lapses-unchanged](event-lapses-unchanged.md): A mark can lapse though its source has not changed
- [faint-sources-share-event](faint-sources-share-event.md): Two faint sources that come on together can share an event
- [first-arrival-held-back](first-arrival-held-back.md): A verdict's `time` can be after a first arrival that the engine has not been given
- [flap-drops-feeders-backlog](flap-drops-feeders-backlog.md): A link that was cut twice lost what its feeders had sent
- [forgers-frame-aircraft](forgers-frame-aircraft.md): Receivers that forge timestamps can frame an honest aircraft
- [gate-waits-for-dead-node](gate-waits-for-dead-node.md): With one storage node down, another that has lost power or has another disk waits
- [guessed-bytes-outvote](guessed-bytes-outvote.md): A feeder that knows a message's bytes beforehand takes its verdict
- [honest-message-outvoted](honest-message-outvoted.md): Honest messages were outvoted beside feeds with no counter
- [interrupted-moves-lock-gate](interrupted-moves-lock-gate.md): A move that is interrupted twice can leave the gate shut with every node up
- [level-twins-convicted](level-twins-convicted.md): Without clocks, two aircraft at one height on one address can get an incident
- [one-wrong-clock-at-start](one-wrong-clock-at-start.md): One slow clock became cluster time
- [reboot-waits-for-dead-peer](reboot-waits-for-dead-peer.md): A machine that reboots waits for another that dies meanwhile
- [replay-on-slow-feeds-judged-twice](replay-on-slow-feeds-judged-twice.md): Beside replay attacks, slow feeds with no counters get messages judged twice
- [silent-district-is-delayed](silent-district-is-delayed.md): A district whose receivers go deaf together is `delayed` for two minutes
- [small-source-under-way](small-source-under-way.md): A small source that is never seen to come on gets its event late, or none
- [sparse-streams-misexported](sparse-streams-misexported.md): `export` doubled or dropped receptions of a sparse feed with no counter
- [spoof-end-opens-incident](spoof-end-opens-incident.md): The end of an unseen spoof named the false track as true
- [uneven-feeders-lose-frames](uneven-feeders-lose-frames.md): With uneven feeders, a few receptions went unrecorded as data centres failed

## Cured, or stated in the manual as a limit

- [acked-but-unrecorded](acked-but-unrecorded.md): A damaged parcel was dropped, and then acknowledged
- [acknowledged-jam-alarms](acknowledged-jam-alarms.md): An acknowledged jam kept alarming
- [add-deletes-listed-key](add-deletes-listed-key.md): `machines add` deleted a key that the cluster had listed, and an interrupted `init` could not be run again
- [add-without-uuid-revokes](add-without-uuid-revokes.md): `receivers add` with no `uuid` column revoked the receivers
- [added-machines-hide-evidence](added-machines-hide-evidence.md): Older gateways could not read segments that had moved to added machines
- [adsb-off-opens-jamming](adsb-off-opens-jamming.md): A formation that switched ADS-B off was announced as jamming
- [after-ignored-with-cursor](after-ignored-with-cursor.md): `Client.alerts` ignored `after` when it had a cursor file
- [after-seq-by-place](after-seq-by-place.md): A spoof along the aircraft's own path gave late verdicts a wrong `after_seq`
- [airspace-levels-passed-over](airspace-levels-passed-over.md): Sectors from public files were loaded with every level
- [alerts-late-in-failover](alerts-late-in-failover.md): Alerts were late in a cut's first seconds, though verdicts were on time
- [alerts-ok-while-behind](alerts-ok-while-behind.md): The alert stream said `: ok` while a scorer was far behind
- [archive-doubles-when-shards-drift](archive-doubles-when-shards-drift.md): The archive was far larger when a shard was late
- [archive-read-gives-up](archive-read-gives-up.md): Commands gave up on archivers that were only slow
- [area-events-misgroup](area-events-misgroup.md): Area events left out part of a small attack
- [asterix-refuses-broadcast](asterix-refuses-broadcast.md): `asterix` said only "Permission denied" for a broadcast address
- [asterix-silent-after-fast-clock](asterix-silent-after-fast-clock.md): `asterix` could go silent for good, and never said that it was not heard
- [asterix-silent-after-outage](asterix-silent-after-outage.md): After an outage, `asterix` fetched verdicts only to drop them
- [authority-alone-forges-layout](authority-alone-forges-layout.md): The authority's key alone could give a machine a layout
- [backlog-fills-wrong-gap](backlog-fills-wrong-gap.md): A backlog with no counter judged its last repeats twice, and not those that were missing
- [backlog-ids-misorder](backlog-ids-misorder.md): After a large backlog, messages were numbered against both orders
- [backlog-leap-convicts](backlog-leap-convicts.md): An honest aircraft that seemed to leap within a backlog got an incident
- [backlog-meets-redial](backlog-meets-redial.md): After an outage, a fresh message was numbered before older ones
- [backlog-misroutes-suspects](backlog-misroutes-suspects.md): In a tick that caught up, a suspect was not sent where its verdict put it
- [backlog-names-nobody](backlog-names-nobody.md): An aircraft that was heard only in a backlog never had a callsign
- [backlog-spell-misrouted](backlog-spell-misrouted.md): A jam in a backlog was listed for operators who were never sent its aircraft
- [backlog-spoof-cut-short](backlog-spoof-cut-short.md): Where a backlog hid one end of a spoof, its alerts left that part out
- [backlog-spoof-dropped](backlog-spoof-dropped.md): A spoof in a backlog got no alert if its aircraft had another episode
- [backup-mixes-two-histories](backup-mixes-two-histories.md): After a folder was put back from a copy, `backup` kept the abandoned history
- [bad-fix-among-neighbours](bad-fix-among-neighbours.md): Among spoofed neighbours, a bad fix of under a second opened an incident
- [bad-input-gives-500](bad-input-gives-500.md): Two kinds of bad request got 500
- [bad-sector-crash-loop](bad-sector-crash-loop.md): One unreadable file crashed a storage node for ever
- [batched-feeds-hide-jumps](batched-feeds-hide-jumps.md): Without clocks, feeds that flush every 0.5 s hid one jump in seven
- [bbox-drops-jammed-frames](bbox-drops-jammed-frames.md): A box round the whole sky kept an eighth of the jammed frames
- [besieged-coast-loses-clocks](besieged-coast-loses-clocks.md): A thin coast loses its clocks while every aircraft is spoofed
- [blurred-towns-false-incidents](blurred-towns-false-incidents.md): Where receivers stand in a few towns, sites listed 200 m out opened incidents on honest aircraft
- [border-claim-misrouted](border-claim-misrouted.md): A claim within a metre of a border went only to the neighbour
- [both-nodes-close](both-nodes-close.md): Two nodes could each close one of a feeder's two connections
- [brief-full-disk-stops-all](brief-full-disk-stops-all.md): With one machine down, five seconds of a full disk on another stopped every verdict
- [broken-aircraft-date-event](broken-aircraft-date-event.md): Aircraft that were broken already dated an event minutes early
- [broken-ipv6-stops-feeder](broken-ipv6-stops-feeder.md): `skywatch feed` never connected if a name's first address was silent
- [busy-shard-stays-late](busy-shard-stays-late.md): A busy shard that is late can stay late for one slow log
- [busy-twins-exported-twice](busy-twins-exported-twice.md): `export` doubled a busy counterless feed after a pause, a slow takeover or a late redial
- [calibrator-deaf-after-add](calibrator-deaf-after-add.md): A calibrator that missed `receivers add` never learned again
- [catching-up-splits-event](catching-up-splits-event.md): A dispatcher that caught up on one shard first split an attack
- [caught-up-feeds-silence-loop](caught-up-feeds-silence-loop.md): Feeds that had been behind, and caught up, got no verdicts for a looping claim
- [caught-up-jam-maps-green](caught-up-jam-maps-green.md): A short jam left the map green after a failover, or in a backlog
- [cells-learn-one-offset](cells-learn-one-offset.md): Without clocks, one offset from the start was learned as the truth
- [certificate-alarm-is-stale](certificate-alarm-is-stale.md): A certificate's alarm went by the one that a gateway started with
- [checks-excuse-too-much](checks-excuse-too-much.md): Fault checks excused more than the promises do, or checked nothing
- [choked-feed-adds-a-repeat](choked-feed-adds-a-repeat.md): A feed on a choked line gives repeated bytes a verdict too many
- [ci-skips-real-programs](ci-skips-real-programs.md): CI skipped the tests that drive real programs
- [circling-wrong-after-seq](circling-wrong-after-seq.md): With no counters, a circling aircraft's late verdicts were placed on the lap before
- [clean-before-clocks](clean-before-clocks.md): After a start with no model, aircraft 110 km out were clean for 13 s
- [cleared-by-coarse-verdicts](cleared-by-coarse-verdicts.md): A gross spoof that shrank to 20 km was cleared
- [client-gives-up-on-replay](client-gives-up-on-replay.md): The client gave up on a replay that was only queued
- [clock-cure-stops-intake](clock-cure-stops-intake.md): The runbook's cure for a fast cluster time stopped all recording
- [clock-fractions-truncated](clock-fractions-truncated.md): A `clock` in microseconds was scored with no warning
- [clock-remedy-misdates](clock-remedy-misdates.md): After a restart that corrected cluster time, verdicts stayed misdated and tracks stopped
- [clock-step-doubles-repeats](clock-step-doubles-repeats.md): When a counter stepped back by under half a second, repeated positions got a second verdict
- [clock-step-second-seq](clock-step-second-seq.md): When a counter stepped by a third of a second, messages took a second `seq`
- [clockless-coast-seldom-clean](clockless-coast-seldom-clean.md): Without clocks, a fifth to a half of well-covered honest messages along a coast are not clean
- [clockless-export-doubles](clockless-export-doubles.md): A receiver with no counter and two connections was exported twice
- [clockless-false-clean](clockless-false-clean.md): Without clocks, a few messages 100 km out are clean
- [clockless-flushes-dated-early](clockless-flushes-dated-early.md): With no counters, feeds that flush every few seconds got most verdicts dated early
- [clockless-loop-loses-verdicts](clockless-loop-loses-verdicts.md): Without clocks, a spoof that played one stretch of track again and again lost a few verdicts
- [clockless-rare-false-incidents](clockless-rare-false-incidents.md): Without clocks, an honest aircraft now and then got an incident
- [clocks-jump-together](clocks-jump-together.md): When most of an area's clocks jumped at once, every honest aircraft there got an incident
- [clocks-slow-after-upgrade](clocks-slow-after-upgrade.md): After an upgrade amid jamming, clocks took 20 s to return, and short spoofs were missed
- [closing-changes-largest-offset](closing-changes-largest-offset.md): Closing an incident changed its largest offset
- [closing-cuts-incident-export](closing-cuts-incident-export.md): An incident's export shrank when it closed
- [compiled-at-first-use](compiled-at-first-use.md): A scorer compiled three functions amid traffic
- [console-cannot-leave-public-gateway](console-cannot-leave-public-gateway.md): With public certificates, the console could not move to another gateway
- [console-hides-what-matters](console-hides-what-matters.md): The console drew the eye to the wrong things
- [console-keeps-old-gateways](console-keeps-old-gateways.md): An open console never learns of new gateways
- [console-lacks-older-past](console-lacks-older-past.md): The console has no trails from before it opened
- [console-misdates-last-suspect](console-misdates-last-suspect.md): After a break in its stream, the console misdated the last suspect verdict
- [console-never-loads-region](console-never-loads-region.md): The console never opened if its region took over 2.5 s to download
- [copy-exports-the-original](copy-exports-the-original.md): A command for a copy of an `up` folder reached the running original
- [copy-status-is-the-originals](copy-status-is-the-originals.md): `status` and `start` for a copied folder still reached the original
- [coverage-drops-incident](coverage-drops-incident.md): `export coverage` dropped `--incident` beside `--area-event`
- [coverage-gaps-wrong](coverage-gaps-wrong.md): Restarts forgot who was listening, and who was counted
- [crash-amid-new-log-locks-gate](crash-amid-new-log-locks-gate.md): A crash of all machines while a log was being created left the gate shut
- [creep-then-jump-outside-radius](creep-then-jump-outside-radius.md): A spoof that crept before it jumped had its true position outside the radius
- [crowded-address-judged-twice](crowded-address-judged-twice.md): With a hundred aircraft on one address, a stall gave some messages a second verdict
- [cut-off-behind-proxy-keeps-feeders](cut-off-behind-proxy-keeps-feeders.md): A machine that was cut off behind a TCP proxy kept its feeders
- [cut-off-machine-removed-unasked](cut-off-machine-removed-unasked.md): `machines remove` and `replace` gave up, unasked, all that a cut-off machine held
- [cut-off-side-leaps](cut-off-side-leaps.md): A data centre's return deposed the leaders that it had once had
- [damaged-backup-passes](damaged-backup-passes.md): `backup` and `restore` passed a damaged backup
- [damaged-group-never-mended](damaged-group-never-mended.md): A Raft group that had lost its name was never mended
- [damaged-index-changes-alerts](damaged-index-changes-alerts.md): One flipped bit in a gateway's index changed its alerts
- [damaged-lane-keeps-proof](damaged-lane-keeps-proof.md): A disk with a damaged lane kept its proof, and saved alerts were lost
- [damaged-leader-spreads-hole](damaged-leader-spreads-hole.md): A damaged leader made the only whole replica drop saved entries
- [damaged-leader-stalls-copy](damaged-leader-stalls-copy.md): A damaged leader could stall the mending of another replica for good
- [damaged-parcel-crash-loop](damaged-parcel-crash-loop.md): One bit in a held file crashed an ingest node for ever
- [damaged-spool-stops-feeder](damaged-spool-stops-feeder.md): One bad block in the spool stopped `skywatch feed` for good
- [date-called-a-uuid](date-called-a-uuid.md): A date in `server_time` was refused as "(a UUID)"
- [date-read-as-seconds](date-read-as-seconds.md): `export --until 20270108` was read as a time in 1970
- [deaf-client-is-kept](deaf-client-is-kept.md): Alert streams that took nothing were never disconnected
- [death-as-replicas-rise](death-as-replicas-rise.md): While three replicas became five, one dead machine stopped every stream
- [declared-error-convicted](declared-error-convicted.md): An error of 9.5 km with type code 18 was convicted near receivers
- [defaults-excused-by-caveats](defaults-excused-by-caveats.md): A plain token could silence alarms, and a plain webhook missed jamming
- [delayed-for-partial](delayed-for-partial.md): Statuses said `delayed` as a data centre failed, where only `partial` seemed due
- [departure-stays-grounded](departure-stays-grounded.md): A departure from a jammed airport was never tracked
- [deposed-poster-pages](deposed-poster-pages.md): A deposed dispatcher's poster paged an incident after its end
- [deposed-scorer-drops-input](deposed-scorer-drops-input.md): A deposed scorer dropped a tick's input
- [detailed-region-kills-console](detailed-region-kills-console.md): The console never started for a detailed region
- [dismiss-erases-note](dismiss-erases-note.md): Dismissing an incident erased its note
- [documented-restore-lacks-key](documented-restore-lacks-key.md): The documented `restore` failed for want of a key that `backup` never wrote
- [doubted-for-ever](doubted-for-ever.md): Two honest receivers stayed doubted for good
- [draft-note-changes-aircraft](draft-note-changes-aircraft.md): A typed note moved to the next aircraft's page
- [drag-off-loses-true-altitude](drag-off-loses-true-altitude.md): A level drag-off's track lost its true altitude for good
- [drag-off-stays-clean](drag-off-stays-clean.md): Without clocks, a drag-off stayed clean beyond its resolution
- [dragged-spell-outside-its-radius](dragged-spell-outside-its-radius.md): A dragged aircraft was struck outside its spell's radius
- [dropped-keeper-crashes](dropped-keeper-crashes.md): A removed machine's keeper crashed
- [dropped-minus-sign](dropped-minus-sign.md): Three neighbouring sites without their minus sign convicted every aircraft that they heard
- [duct-with-clocks](duct-with-clocks.md): Six clocks convicted an honest aircraft that they heard through a duct
- [ducting-opens-incidents](ducting-opens-incidents.md): Honest aircraft heard through a duct got incidents, though every clock was good
- [echoes-delay-drags](echoes-delay-drags.md): A thinly heard drag was alerted later, where no bearing was known to be free of echoes
- [empty-operators-file-revokes](empty-operators-file-revokes.md): An operators' file that listed none revoked every token
- [empty-server-forgets-revocations](empty-server-forgets-revocations.md): One server on an empty data folder began again as the same cluster
- [ended-gap-unmarkable](ended-gap-unmarkable.md): A gap that had ended could not be marked
- [ended-jam-looks-live](ended-jam-looks-live.md): A jam that had stopped looked like one that goes on
- [endpoint-with-path-refused](endpoint-with-path-refused.md): A store whose address has a path was refused with "give --endpoint"
- [enrolled-receiver-lost-after-pause](enrolled-receiver-lost-after-pause.md): An ingest node that was paused dropped the frames of newly enrolled receivers
- [erased-term-stops-all](erased-term-stops-all.md): One node's erased Raft term stopped the whole cluster
- [escaped-bytes-become-frames](escaped-bytes-become-frames.md): The escaped bytes of an unknown Beast frame became radio frames
- [event-counts](event-counts.md): An event's count and offset were false
- [event-export-omits-incidents](event-export-omits-incidents.md): An event's export left out the incidents of an older one that had merged into it
- [event-lists-strangers](event-lists-strangers.md): An event's page listed every aircraft with no fix
- [event-outlasts-its-incidents](event-outlasts-its-incidents.md): An event stayed open after its last incident had closed
- [event-swallows-older-spoof](event-swallows-older-spoof.md): An event took in an older spoof
- [event-swallows-spoof](event-swallows-spoof.md): A new spoof vanished under an acknowledged event
- [events-merge-without-end](events-merge-without-end.md): Neighbouring jammers' events merge into one, thousands of kilometres wide
- [evidence-crowd-all-fail](evidence-crowd-all-fail.md): Many evidence queries at once all failed, with the wrong cause
- [evidence-cut-by-delay](evidence-cut-by-delay.md): Delayed verdicts were missing from evidence that said it was complete
- [evidence-misses-delayed-spoof](evidence-misses-delayed-spoof.md): An incident that opened after a stall had evidence without its spoof
- [evidence-omits-late-verdicts](evidence-omits-late-verdicts.md): An incident that late verdicts opened had evidence without its spoof
- [exact-exponents-refused](exact-exponents-refused.md): `score` refused exact numbers with an exponent as rounded
- [exchange-halves-feeds](exchange-halves-feeds.md): Exchanging machines halved a large cluster's feed addresses
- [export-by-todays-region](export-by-todays-region.md): An operator's export had verdicts that it was never sent
- [export-drops-jamming](export-drops-jamming.md): An export that was scored showed no jamming
- [export-merges-sendings](export-merges-sendings.md): Export merged two sendings that a receiver with no counter heard at different levels
- [export-undercounts-period](export-undercounts-period.md): After idle months, an export could take far more memory than stated
- [export-waits-for-added-machine](export-waits-for-added-machine.md): With one of three disks full, `export` failed between `machines add` and the new machine's start
- [fading-suspect-never-lost](fading-suspect-never-lost.md): The operator where a spoofed aircraft really was got no `lost` when it faded out
- [failed-add-half-done](failed-add-half-done.md): A `machines add` that could not write its folder still added the machine
- [failed-backup-hides-damage](failed-backup-hides-damage.md): A failed `backup` made a damaged folder look whole
- [failed-disk-crashes-serve](failed-disk-crashes-serve.md): A machine that was healed for its failed disk ended its own `serve`
- [failed-disk-never-healed](failed-disk-never-healed.md): A machine with a failed disk was never healed
- [failover-cuts-report-flights](failover-cuts-report-flights.md): A dispatcher that died as an attack ended left its report's flights cut short
- [failover-says-unheard](failover-says-unheard.md): A dispatcher's failover turned `recovered` into `unheard`
- [failover-widens-second-spoof](failover-widens-second-spoof.md): A failover stretched a spoof's spell back over clean time
- [failovers-say-unheard](failovers-say-unheard.md): Several failovers in a row turned `recovered` into `unheard`
- [faint-aircraft-dates-end](faint-aircraft-dates-end.md): A faint aircraft's next position dated the end of a jam
- [false-altitude-gets-false-track](false-altitude-gets-false-track.md): With three hearers, a false altitude got a false track
- [false-altitude-is-clean](false-altitude-is-clean.md): A false altitude can be clean
- [false-low-altitude-outside-radius](false-low-altitude-outside-radius.md): A spoof with a false altitude too had its true position outside the radius
- [far-bad-fix-convicts](far-bad-fix-convicts.md): One bad fix, far out, opened an incident if it waited in a backlog
- [far-centres-stop-backups](far-centres-stop-backups.md): Between distant data centres, backups and exports gave up
- [far-claim-not-delayed](far-claim-not-delayed.md): An operator whose region a distant spoof claimed was not told of its delay
- [far-offset-is-chord](far-offset-is-chord.md): A spoof to another continent was said to be 1,200 km less far out than it was
- [far-offset-not-surveyed](far-offset-not-surveyed.md): An offset that throws every claim far from the receivers went unalerted
- [far-site-convicts](far-site-convicts.md): On a thin coast, a receiver that is listed far out gets honest aircraft alerted
- [fast-clock-thins-archive](fast-clock-thins-archive.md): A start with clocks days ahead thins the archive that much early
- [fast-counters-move-zeros](fast-counters-move-zeros.md): Counters at 20 MHz made sound counters' times a second early
- [fast-spoof-never-alerted](fast-spoof-never-alerted.md): A claim that moved at 1,500 m/s was never alerted
- [feeder-clock-step](feeder-clock-step.md): A step of the feeder's clock turned its spool into a flood
- [feeder-lookup-hangs](feeder-lookup-hangs.md): One name's lookup could hold `skywatch feed` from every node
- [feeder-test-patches-nodes](feeder-test-patches-nodes.md): A feeder's test failed now and then
- [feet-become-metres](feet-become-metres.md): The join page misread or refused what people paste, and could lose a key
- [few-near-images-convict](few-near-images-convict.md): A few neighbours without their minus sign convict honest aircraft near Greenwich
- [few-seats-overrule-crowd](few-seats-overrule-crowd.md): One drifting clock convicted an aircraft that a whole hub confirmed
- [figures-not-rerun](figures-not-rerun.md): Some stated figures were not measured on this code
- [filter-backlog-flaps-page](filter-backlog-flaps-page.md): After an endpoint's outage, one incident was paged again and again
- [filtered-webhook-reopens](filtered-webhook-reopens.md): After a failover, a filtered webhook got an `updated` after `closed`
- [first-repeat-takes-verdict](first-repeat-takes-verdict.md): With no counters, a first repeat took over the verdict of the sending before
- [first-repeat-two-seqs](first-repeat-two-seqs.md): A first repeat took two `seq`s when its copies came out of order
- [first-seen-in-spot-convicts](first-seen-in-spot-convicts.md): An aircraft that took off in a spot, on an address in use, got an incident
- [fixless-leavers-stretch-notam](fixless-leavers-stretch-notam.md): Aircraft that never regain their fix stretch a NOTAM
- [flicker-hides-jump](flicker-hides-jump.md): Without clocks, a jump that flickered before it held was never alerted
- [flickering-spoof-cleared](flickering-spoof-cleared.md): A spoof that flickered was cleared while it went on
- [float32-clock-misread](float32-clock-misread.md): A recording whose `clock` was float32 was scored, and its small spoofs were missed
- [flushed-steps-misdate-everyone](flushed-steps-misdate-everyone.md): Steps shorter than a flush got every verdict dated early
- [found-incident-export-cut-short](found-incident-export-cut-short.md): The export of an incident that closed as it opened stopped inside its spoof
- [freeze-at-outage-unjudged](freeze-at-outage-unjudged.md): An aircraft that froze as an outage began got no verdict on its first messages after it
- [freeze-invents-degraded](freeze-invents-degraded.md): Late frames from a jammed aircraft gave it a false `degraded` spell
- [fresh-stream-starts-in-past](fresh-stream-starts-in-past.md): A new stream that was sent on started in the past
- [frozen-backlog-stalls-shard](frozen-backlog-stalls-shard.md): Spools that held frozen aircraft stalled the whole shard
- [frozen-cluster-doubles](frozen-cluster-doubles.md): After every process was paused, seven receptions were exported twice
- [frozen-goes-silent](frozen-goes-silent.md): A frozen aircraft had no verdict for 10 to 34 s, while a counter showed each repeat
- [frozen-offset-overstated](frozen-offset-overstated.md): A frozen aircraft 2 km out was said to be 30 km or more out
- [frozen-poster-passes-status](frozen-poster-passes-status.md): `status` on another machine passed while the poster was frozen
- [frozen-silent-after-stall](frozen-silent-after-stall.md): An aircraft that froze during a stall got no verdicts for ten minutes
- [full-disk-blocks-restart](full-disk-blocks-restart.md): While one disk was full, another machine's restart stopped every verdict
- [full-disk-hangs-remove](full-disk-hangs-remove.md): `machines remove` of a machine with a full disk never ended
- [full-disk-reshard-stops-verdicts](full-disk-reshard-stops-verdicts.md): With one machine's disk full, `reshard` stopped every verdict
- [full-disk-stops-feeder](full-disk-stops-feeder.md): A full disk put `skywatch feed` in a crash loop
- [full-ingest-stops-reading](full-ingest-stops-reading.md): A cut-off ingest node stopped reading after six minutes, with room on its disk
- [gap-card-overstates](gap-card-overstates.md): A gap's card overstated it, and its alarm vanished unseen
- [gap-notices-ok-without-map](gap-notices-ok-without-map.md): The stream of gaps said `: ok` while no gap could be found
- [gap-page-never-ends](gap-page-never-ends.md): A gap stayed open for good once its operator became a fleet
- [gate-votes-away-writes](gate-votes-away-writes.md): An old disk could win the gate's tie-break
- [gateway-backlog-floods-links](gateway-backlog-floods-links.md): Gateways that were far behind downloaded their backlog many times over
- [geojson-after-close](geojson-after-close.md): A closed event's GeoJSON had honest positions as its claims
- [gliders-make-a-spot](gliders-make-a-spot.md): Three honest gliders in one thermal made a spot
- [good-clocks-rejected](good-clocks-rejected.md): Intake took a queue for a bad counter, and a counter's step for lag
- [gradual-jam-starts-late](gradual-jam-starts-late.md): A jam that aircraft entered one by one began late, and lacked its first victims
- [group-teaches-its-spoof](group-teaches-its-spoof.md): A close group taught its spoof to the clocks, and was then clean 150 km out
- [growth-alerts-honest](growth-alerts-honest.md): A calibrator that was behind had honest aircraft alerted, and said nothing
- [half-a-centre-never-rejoins](half-a-centre-never-rejoins.md): One of two machines in a data centre could not rejoin without the other
- [hand-over-drops-notes](hand-over-drops-notes.md): Hand-over left notes out
- [healed-cut-says-on-time](healed-cut-says-on-time.md): A machine was healed while only cut off, and statuses said that all was on time
- [healed-pause-loses](healed-pause-loses.md): A machine that was paused until it was healed lost all that its feeders sent meanwhile
- [healed-return-closes-feeders](healed-return-closes-feeders.md): A healed machine's return closed its feeders' only connections
- [healing-says-delayed](healing-says-delayed.md): A healing made every operator `delayed` for 9 s
- [height-misread](height-misread.md): A height of 1,200 was saved as 1.2 m
- [hidden-pause-is-spoofed](hidden-pause-is-spoofed.md): A pause in a spoof that only a backlog showed was part of its spell
- [hidden-tab-alarms-late](hidden-tab-alarms-late.md): A console in a background tab counted an alarm up to a minute late
- [history-half-told](history-half-told.md): A dated search gave other facts about one incident
- [honest-airway-false-incidents](honest-airway-false-incidents.md): Traffic on one airway moved correct sites to their mirror image
- [hopping-spoof-never-alerted](hopping-spoof-never-alerted.md): A claim that hopped every second was never alerted
- [hopping-spoof-never-cleared](hopping-spoof-never-cleared.md): The incident of a hopping spoof stayed open after it ended
- [hover-on-shared-address](hover-on-shared-address.md): A helicopter inherited the speed of an airliner with its address
- [hub-connections-never-part](hub-connections-never-part.md): A hub's two connections stayed on one machine
- [hub-leaves-jammed-untracked](hub-leaves-jammed-untracked.md): The manual's hub dropped the frames that tracks need
- [hub-list-undoes-revocation](hub-list-undoes-revocation.md): Changing a hub's list let revoked receivers and replaced UUIDs feed again
- [hub-page-says-connected](hub-page-says-connected.md): A receiver that was taken off a hub's list was told to check its antenna
- [hub-starved-by-strangers](hub-starved-by-strangers.md): Receivers that a hub does not list used up its allowance
- [hub-window-never-grows](hub-window-never-grows.md): A hub's socket could stay at 128 KiB
- [hung-up-feeders-stay](hung-up-feeders-stay.md): A feeder that hung up was swept for ever
- [idle-log-hides-verdicts](idle-log-hides-verdicts.md): An idle ingest node made `replay --sample` ignore the archive
- [idle-machine-stays-slow](idle-machine-stays-slow.md): On a busy host, an idle machine that had been called slow stayed so
- [idle-node-ends-order](idle-node-ends-order.md): An ingest node with no feeders ended the others' order after an outage
- [import-cuts-out-time](import-cuts-out-time.md): `import beast` cut out long silences and stalls, so honest aircraft jumped
- [import-from-pipe-drops-frames](import-from-pipe-drops-frames.md): `import beast` drops the start of a capture that comes through a pipe
- [import-restart-opens-incidents](import-restart-opens-incidents.md): A restart in the first capture warped all the others
- [import-takes-compressed-capture](import-takes-compressed-capture.md): `import beast` read a compressed capture as noise
- [import-warps-mixed-clocks](import-warps-mixed-clocks.md): `import beast` warps time when GPS clocks and counters are mixed
- [import-warps-staggered-captures](import-warps-staggered-captures.md): `import beast` misdated captures that did not start and stop together
- [incident-stale-when-cut-off](incident-stale-when-cut-off.md): An out-of-date incident came with no `delayed`
- [inherited-zero-outlives-counter](inherited-zero-outlives-counter.md): After a restart of everything, old zeros made every feed seem hours behind
- [interrupted-backup-poisons-restore](interrupted-backup-poisons-restore.md): An interrupted backup poisoned the cluster restored from it
- [interrupted-encrypt-goes-plain](interrupted-encrypt-goes-plain.md): If the first `backup --encrypt` was interrupted, the next run made a plain backup
- [interrupted-remove-mutes-pager](interrupted-remove-mutes-pager.md): An interrupted `webhooks remove` left an Alertmanager "in force", and never paged
- [islands-slow-every-tick](islands-slow-every-tick.md): Regions of many polygons slowed every tick
- [jam-begins-to-spoof-unpaged](jam-begins-to-spoof-unpaged.md): Nobody was paged when a jammer began to spoof
- [jam-hides-lost-coverage](jam-hides-lost-coverage.md): Under a jam or a wide spoof, receivers that fell silent opened no gap
- [jam-in-backlog-unlisted](jam-in-backlog-unlisted.md): A jam that was heard only in a backlog left no spell and no event
- [jam-under-way-unseen](jam-under-way-unseen.md): A jam that was under way when listening began opened no event
- [jammed-aircraft-vanish](jammed-aircraft-vanish.md): Jammed aircraft vanished
- [jammed-clocks-leave-radius](jammed-clocks-leave-radius.md): When a jammer struck the receivers' clocks too, points left their radius
- [jammed-entrant-has-no-spell](jammed-entrant-has-no-spell.md): An operator was sent the tracks of jammed aircraft that flew into its region, but no spell or notice
- [jamming-outlasts-jammer](jamming-outlasts-jammer.md): Aircraft that never regained their fix kept an event open after the jammer stopped
- [jittery-feeds-merge-repeats](jittery-feeds-merge-repeats.md): Feeds that flush slowly left repeats with no verdict
- [joining-gives-dead-answers](joining-gives-dead-answers.md): Joining could give a dead UUID, or a link that browsers refuse
- [jump-decodes-far-away](jump-decodes-far-away.md): A jumping aircraft's verdict can name a place thousands of kilometres from its claim
- [jump-with-altitude-missed](jump-with-altitude-missed.md): Without clocks, a jump that also dropped its altitude was missed or misplaced
- [lagging-shards-false-alerts](lagging-shards-false-alerts.md): Shards that fell behind starved the calibrator, and honest aircraft were alerted
- [lanes-beyond-1024-unlisted](lanes-beyond-1024-unlisted.md): Only the first 1,024 lanes were listed
- [large-region-stalls-others](large-region-stalls-others.md): Loading a large region silenced a gateway's streams
- [large-region-stalls-scorers](large-region-stalls-scorers.md): With one large region, each change to the registry delayed all verdicts
- [late-clients-fall-further-behind](late-clients-fall-further-behind.md): Clients circled the gateways while one shard was late
- [late-feeder-moves](late-feeder-moves.md): Feeders that moved while they were behind had messages judged twice
- [late-found-event-stays-open](late-found-event-stays-open.md): An event that a second look found stayed open, though all its victims were cleared
- [late-retrace-is-clean](late-retrace-is-clean.md): A late message that claimed its aircraft's own earlier path was `clean`
- [late-second-connection-doubles](late-second-connection-doubles.md): A late second connection's copies got verdicts of their own, and opened incidents
- [late-spoof-before-incident](late-spoof-before-incident.md): A spoof in a backlog opened no incident, if another followed within a minute
- [late-suspects-put-off-closing](late-suspects-put-off-closing.md): Late suspect verdicts put off an incident's closing
- [late-though-newest](late-though-newest.md): A message gets a late verdict though no later one has a seq
- [late-turn-misdated](late-turn-misdated.md): A turning aircraft's late verdicts had the wrong `time`
- [late-verdict-unrouted](late-verdict-unrouted.md): A late verdict with no position missed its aircraft's operator
- [late-verdicts-overlooked](late-verdicts-overlooked.md): `rescore` and exports by area overlooked what was judged over ten minutes late
- [late-victim-after-event-until](late-victim-after-event-until.md): An event gains a victim a minute after its own end
- [late-watcher-pages-every-victim](late-watcher-pages-every-victim.md): While events were worked out late, every victim of one spoofer was paged by itself
- [later-operator-paged-twice](later-operator-paged-twice.md): An operator that an event reached later was paged for its first victim too
- [later-step-blinds-look](later-step-blinds-look.md): A second look lost its clocks to a step that was still to come
- [layout-on-full-disk-stops-machine](layout-on-full-disk-stops-machine.md): A new layout stopped a machine whose disk was full
- [leak-cure-holds-webhooks](leak-cure-holds-webhooks.md): The runbook's cure for a leaked folder left every webhook silent
- [leap-ends-sent-times](leap-ends-sent-times.md): After cluster time leapt under running nodes, no verdict was `sent` for minutes
- [leap-in-catch-up-misdates](leap-in-catch-up-misdates.md): While a scorer caught up, one counter's leap was taken for a stale node
- [level-spoof-blamed-on-altitude](level-spoof-blamed-on-altitude.md): A level spoof was confirmed as a false altitude
- [level-spread-is-nan](level-spread-is-nan.md): A receiver's learned spread of levels was NaN
- [lifted-retention-thins-store](lifted-retention-thins-store.md): A retention that was lifted during a store's outage still thinned a segment
- [limit-as-text-wrong-cause](limit-as-text-wrong-cause.md): A limit written as text was refused as out of range
- [limit-change-rewrites-verdicts](limit-change-rewrites-verdicts.md): A change of limit rewrote verdicts
- [limit-ignored-in-evidence](limit-ignored-in-evidence.md): Evidence and replay ignored the operator's limit
- [limit-late-after-pause](limit-late-after-pause.md): After a pause, verdicts were `clean` beyond a limit that was lowered during it
- [local-checkpoint-skips-handover](local-checkpoint-skips-handover.md): After a change of engine, a scorer can restart from the old writer's state
- [locate-stops-last-scorer](locate-stops-last-scorer.md): `machines locate` stopped a shard's only live scorer
- [logout-deletes-proof](logout-deletes-proof.md): A logout deleted a running server's proof
- [lone-frozen-backlog-unjudged](lone-frozen-backlog-unjudged.md): A frozen aircraft's backlog got no verdicts if its hearers heard no other
- [lone-replay-goes-silent](lone-replay-goes-silent.md): The only aircraft in its sky went silent, and was `lost`, once its own track was replayed to it
- [lone-spoof-blamed-on-jammer](lone-spoof-blamed-on-jammer.md): An unrelated spoof inside a jam was announced as "Jamming has begun to spoof"
- [lone-stamp-loses-queue](lone-stamp-loses-queue.md): A timestamp that is too high can cost a queued feed part of its lag
- [long-cut-judges-twice](long-cut-judges-twice.md): After a cut of ten minutes, some of its messages get a second, late verdict
- [long-entries-keep-twins](long-entries-keep-twins.md): Large clusters record both connections' copies
- [long-entry-extra-verdict](long-entry-extra-verdict.md): A long entry of a reception log gave a repeat three verdicts
- [long-lines-stop-clients](long-lines-stop-clients.md): A client with the usual limit on a line could not resume the verdict stream
- [long-spoof-two-incidents](long-spoof-two-incidents.md): A spoof that took two looks got two incidents, or was cut short
- [long-spool-taken-for-flood](long-spool-taken-for-flood.md): A long spool that was dated before its feed's last frame was taken for a flood
- [look-names-honest-verdict](look-names-honest-verdict.md): A second look's alert named the verdict of an honest message
- [looks-never-end](looks-never-end.md): At full size no second look ended, and the learner held 10 GiB
- [looks-stall-every-stream](looks-stall-every-stream.md): After a cut of the whole `world`, overdue second looks kept every alert stream `stalled`
- [loop-in-backlog-unjudged](loop-in-backlog-unjudged.md): A looping claim's lap got no verdicts, if it came in a backlog
- [looping-spoof-unjudged](looping-spoof-unjudged.md): A spoof that played one stretch of track again and again lost verdicts
- [lost-authority-blocks-replace](lost-authority-blocks-replace.md): With the authority's key lost, a dead machine could be neither replaced nor removed
- [lost-check-ignores-late-messages](lost-check-ignores-late-messages.md): "Lost is told" asked for a `lost` of an aircraft that was being heard
- [lost-check-loosened](lost-check-loosened.md): "Lost is told" was loosened after it failed
- [lost-early-after-hidden-repeat](lost-early-after-hidden-repeat.md): `lost` came early if an aircraft's last message was a repeat that no receiver showed
- [lost-early-after-upgrade](lost-early-after-upgrade.md): `lost` came early after an upgrade
- [lost-fix-leaves-spell-unheard](lost-fix-leaves-spell-unheard.md): A fix that degraded and was then lost stayed `degraded` for 90 s, and ended as `unheard`
- [lost-segment-stops-backups](lost-segment-stops-backups.md): One lost archive file stopped every backup and removal for good
- [lost-told-twice](lost-told-twice.md): A suspect's followers were told twice that it was lost
- [lost-waits-for-settling](lost-waits-for-settling.md): `lost` waits for a backlog's message to settle
- [lost-waits-for-thawed-copies](lost-waits-for-thawed-copies.md): After an outage with a paused node, `lost` could come after a status that says all is on time
- [lost-wrong-or-missing](lost-wrong-or-missing.md): `lost` came for an aircraft that was heard, and late verdicts left out its incident
- [low-claim-tracks-mirror-image](low-claim-tracks-mirror-image.md): A false low altitude put a track on its mirror image
- [machines-outage-hides-spoof](machines-outage-hides-spoof.md): A spoof that came and went while two machines were down was never alerted
- [made-up-aerodrome-codes](made-up-aerodrome-codes.md): NOTAMs and pages named aerodromes by made-up codes
- [manoeuvres-open-jamming](manoeuvres-open-jamming.md): Trainers that mask their own antennas open events of jamming
- [many-passes-spoil-every-cell](many-passes-spoil-every-cell.md): One busy cell could make every cell of a region seem open
- [mark-covers-unseen-renewal](mark-covers-unseen-renewal.md): A mark on several incidents covered a renewal that nobody had seen
- [mark-hides-new-spoof](mark-hides-new-spoof.md): A mark hid a new, far larger spoof of the same aircraft
- [mark-hides-regrown-spoof](mark-hides-regrown-spoof.md): A mark hid a far larger spoof, if the incident had once been that large
- [marks-vanish](marks-vanish.md): Marks vanished when an incident closed
- [memos-collide](memos-collide.md): Two memos of one aircraft can share a key
- [mended-backup-two-keys](mended-backup-two-keys.md): A mended backup was sealed to two keys, and neither opened it
- [merged-event-never-announced](merged-event-never-announced.md): An operator's incident was in an event of which it got no notice
- [merged-event-starts-late](merged-event-starts-late.md): Jamming that took in an event of spoofing lost its start
- [merged-events-miscount](merged-events-miscount.md): After two area events merged, the counts of both were wrong
- [merged-feed-second-seq](merged-feed-second-seq.md): With no counters, a feed that merges radios gives messages a second `seq`
- [merger-hides-note](merger-hides-note.md): An event's note could not be found once the event merged
- [milliseconds-read-as-seconds](milliseconds-read-as-seconds.md): A time in milliseconds gave an empty answer
- [misdated-backlog-convicts](misdated-backlog-convicts.md): An honest aircraft got an incident if every counter misdated its backlog alike
- [misdated-points-leave-radius](misdated-points-leave-radius.md): After a restart, fine track points fell just outside their radius
- [missing-spool-files-stall-feeder](missing-spool-files-stall-feeder.md): Each deleted spool file held up live frames for 30 s
- [misspelled-scenario-field](misspelled-scenario-field.md): `--set` ignored a misspelled name inside JSON
- [mlat-results-convict-jammed](mlat-results-convict-jammed.md): Looped-back MLAT results got honest jammed aircraft incidents
- [model-folder-copied-whole](model-folder-copied-whole.md): `--model` copied every file in the model's folder to every machine
- [moved-folder-deletes-replicas](moved-folder-deletes-replicas.md): Moving a single server's folder deleted two of its three replicas
- [moved-gap-untold](moved-gap-untold.md): An outage that moved was never told
- [moved-receiver](moved-receiver.md): Correcting a receiver's site recorded some receptions twice
- [moved-relay-exported-twice](moved-relay-exported-twice.md): What a counterless relay sent again was exported twice
- [moved-replica-lets-old-disk-in](moved-replica-lets-old-disk-in.md): A replica that had moved away let an old disk past the gate
- [namesake-taken-for-segment](namesake-taken-for-segment.md): Another history's folder of the same name was taken for a segment
- [nats-fixes-refused](nats-fixes-refused.md): nats-server had mended losses that Skywatch's version still had
- [near-images-convict](near-images-convict.md): A list of sites that are all a few hundred kilometres out convicts honest aircraft
- [near-swapped-sites-convict](near-swapped-sites-convict.md): Swapped sites that are only a few hundred kilometres out convict honest aircraft
- [needless-ends-notify](needless-ends-notify.md): Each victim that left an event notified the person again
- [neighbour-keeps-event-open](neighbour-keeps-event-open.md): A neighbouring source kept an event open after its own had stopped
- [new-engine-misses-jump](new-engine-misses-jump.md): A jump just as a shard changes engine is missed, if no clocks time it
- [new-engine-repeats-point](new-engine-repeats-point.md): A change of engine repeated a track point
- [new-operator-past-reads-clear](new-operator-past-reads-clear.md): An operator that was added, or whose region grew, read the time before as an all-clear
- [new-owner-sees-old-site](new-owner-sees-old-site.md): A receiver's new owner was shown the first owner's home
- [new-secret-stops-area-events](new-secret-stops-area-events.md): A new secret stopped a webhook's area events
- [new-writer-misses-points](new-writer-misses-points.md): A new writer's first track points missed an incident's distant operators
- [newcomer-outvotes-proven](newcomer-outvotes-proven.md): A receiver on probation got proven receivers' messages outvoted
- [newcomers-hide-frames](newcomers-hide-frames.md): Receivers on probation hid a callsign, and a jammed aircraft
- [newcomers-miscounted](newcomers-miscounted.md): An acknowledged event miscounted who had joined it since
- [next-beat-repeat-unwitnessed](next-beat-repeat-unwitnessed.md): A position that was repeated on the very next beat lost its witnesses
- [no-alert-when-shard-stops](no-alert-when-shard-stops.md): No critical alert fired when both scorers of a shard hung
- [no-altitude-false-incident](no-altitude-false-incident.md): An honest aircraft that reported no altitude got an incident
- [no-fix-keeps-old-callsign](no-fix-keeps-old-callsign.md): An aircraft with no fix kept its old callsign
- [no-rule-when-alerts-stop](no-rule-when-alerts-stop.md): With both dispatchers hung, no Prometheus rule fired
- [node-stays-out](node-stays-out.md): `partial` outlasted a removed machine, and a cut-off node stayed without feeders
- [noise-restores-coverage](noise-restores-coverage.md): Noise from receivers with no antenna ended a gap as `restored`
- [notam-mangles-sector-names](notam-mangles-sector-names.md): A draft NOTAM dropped letters from sectors' names
- [notam-takes-state-from-two-letters](notam-takes-state-from-two-letters.md): A draft NOTAM named another state's FIR, or left out one of its own
- [note-takes-over-mark](note-takes-over-mark.md): A note changed a mark, or silenced an alarm
- [notes-overwrite-each-other](notes-overwrite-each-other.md): Two consoles' notes overwrote each other
- [object-lock-bucket-refused](object-lock-bucket-refused.md): No upload could go to a bucket with Object Lock
- [old-backlog-judged-again](old-backlog-judged-again.md): A backlog from before a counter restarted gave a few aircraft second, late verdicts
- [old-backlog-second-seq](old-backlog-second-seq.md): A copy over ten minutes late took a second seq
- [old-copy-runs-own-cluster](old-copy-runs-own-cluster.md): A single server's old folder ran a second cluster at the first's address
- [old-event-mark-vanishes](old-event-mark-vanishes.md): A mark on a past area event was answered 200, and never showed
- [old-layout-opens-gate](old-layout-opens-gate.md): A folder from before the growth to five passed the gate, and saved data was lost
- [old-positions-false-incidents](old-positions-false-incidents.md): Honest positions 1.2 to 1.75 s old, on an airway off a coast, opened incidents
- [old-replay-lacks-second-looks](old-replay-lacks-second-looks.md): Replay through an earlier engine left out its second looks
- [old-scrape-token-when-cut-off](old-scrape-token-when-cut-off.md): `tokens scrape` passed while a cut-off machine took the old token
- [old-spool-counts-as-full](old-spool-counts-as-full.md): An empty spool of 4e097ac counted as full
- [one-address-burst-stalls-shard](one-address-burst-stalls-shard.md): One burst of positions for one address stopped its shard for good
- [one-bad-address-ends-watch](one-bad-address-ends-watch.md): `watch` ended if one address refused while the others were briefly out of reach
- [one-bad-certificate-ends-watch](one-bad-certificate-ends-watch.md): One gateway's expired certificate ended `watch`
- [one-cpr-zone-shift](one-cpr-zone-shift.md): A claim that jumped by one CPR zone was decoded to the true place
- [one-drag-withholds-clocks](one-drag-withholds-clocks.md): One dragged aircraft had a district's clocks forgotten, and honest ones were alerted
- [one-lane-stops-removals](one-lane-stops-removals.md): One lane that could not move stopped every removal and healing
- [one-name-pins-feeder](one-name-pins-feeder.md): `skywatch feed` stayed on a frozen node if one name stood for several
- [one-receiver-moves-a-sweep](one-receiver-moves-a-sweep.md): One receiver could move the stamps of a whole sweep
- [one-restart-for-each-lane](one-restart-for-each-lane.md): Damage in many lanes took a restart for each
- [one-wrong-site](one-wrong-site.md): One receiver listed 1.2 km from its site opened incidents on honest aircraft
- [open-report-is-stale](open-report-is-stale.md): An open report stood still while its event went on
- [outage-hides-spoof](outage-hides-spoof.md): A spoof that came and went in a storage outage of over a minute was never alerted
- [over-when-unheard](over-when-unheard.md): "Spoofing is over" when the aircraft had only gone unheard
- [overlapping-backups-roll-back](overlapping-backups-roll-back.md): Of two backups to one store that overlapped, the older replaced the newer
- [overload-convicts](overload-convicts.md): A machine that could not carry its load alerted honest aircraft
- [overload-judges-twice](overload-judges-twice.md): In an overload, a message whose copies waited at two ingest nodes got two late verdicts
- [own-faults-prolong-event](own-faults-prolong-event.md): Aircraft's own faults keep a spoofer's event open
- [pacific-region-inverted](pacific-region-inverted.md): A wide or tall region across the antimeridian was read as the rest of the world
- [padded-callsign-evades-fleet](padded-callsign-evades-fleet.md): A callsign with a leading space was shown as FIN77, and was not in the fleet FIN
- [padding-holds-up-alerts](padding-holds-up-alerts.md): Padding for proxies held up alerts on a thin line
- [page-answers-for-dead-connection](page-answers-for-dead-connection.md): A dead connection answered for a working receiver
- [page-never-resolved](page-never-resolved.md): An Alertmanager page outlived its incident by a day
- [page-never-resolves](page-never-resolves.md): No page resolved if the cluster's clock led Alertmanager's
- [pages-mislead](pages-mislead.md): The console's pages misled, or disagreed with one another
- [parked-aircraft-open-jamming](parked-aircraft-open-jamming.md): Parked aircraft were tracked, and opened a jamming event
- [parked-export-quadratic](parked-export-quadratic.md): `export` took time by the square of a parked transmitter's rows
- [parted-echo-doubles](parted-echo-doubles.md): An echo that a freeze parted from its original was taken for a repeat
- [parting-loses-frames](parting-loses-frames.md): Parting a receiver's two connections could lose frames
- [passing-error-drops-spool](passing-error-drops-spool.md): A passing error made `skywatch feed` give up a sound spool
- [paused-machine-keeps-old-time](paused-machine-keeps-old-time.md): A paused machine stayed behind cluster time
- [period-drops-jammed-frames](period-drops-jammed-frames.md): A period left out the frames of jammed aircraft
- [periods-export-twice](periods-export-twice.md): Exports of periods that meet had receptions twice
- [portless-nodes-end-order](portless-nodes-end-order.md): Ingest nodes with no ports outvoted those with feeders
- [ports-picked-twice](ports-picked-twice.md): Two clusters that began together could pick one block of ports
- [prefix-fleet-gets-no-warnings](prefix-fleet-gets-no-warnings.md): A fleet of callsigns got no warnings
- [prefix-fleet-misses-lost](prefix-fleet-misses-lost.md): After a stall of over a minute, a fleet of callsigns was not sent `lost`
- [pressure-altitude-false-incidents](pressure-altitude-false-incidents.md): Warm air over a city opened incidents on honest aircraft
- [priority-port-is-open](priority-port-is-open.md): The manual's first recipe for tar1090 opened an input with no login
- [property-test-leaves-out](property-test-leaves-out.md): The engine's property test left out the faults that broke it
- [proxy-404-ends-watch](proxy-404-ends-watch.md): A proxy's 404 ended `watch`
- [proxy-404-stops-console-reload](proxy-404-stops-console-reload.md): A console that is reloaded behind a proxy's 404 never opens
- [pulsing-jam-stops-alerts](pulsing-jam-stops-alerts.md): A pulsing jammer stopped every alert
- [pulsing-jammer-ends](pulsing-jammer-ends.md): A pulsing jammer's event ended while its victims were jammed
- [put-back-mixes-shards](put-back-mixes-shards.md): A backup's rescued verdicts were read as another shard's
- [queued-crowd-misdated](queued-crowd-misdated.md): When every feed was 2 s late, one undated copy misdated its message
- [quiet-archive-is-late](quiet-archive-is-late.md): Quiet traffic waited up to an hour for the archive
- [quiet-sky-hides-gross-spoof](quiet-sky-hides-gross-spoof.md): In a nearly empty sky, an aircraft that entered 200 km out was not alerted
- [read-only-backup](read-only-backup.md): A cluster restored from a read-only backup never started
- [rebooted-decoder-goes-unread](rebooted-decoder-goes-unread.md): `skywatch feed` ignores a decoder for 150 s after its power cut
- [receipt-takes-first-time](receipt-takes-first-time.md): A cut-off node dropped the first copies of feeds whose other path had stalled
- [receipts-before-slices](receipts-before-slices.md): A dying ingest node's last entry reaches scorers 6 s late
- [receipts-delay-live-copies](receipts-delay-live-copies.md): A healthy node dropped live copies for a log that had a backlog
- [receivers-uncounted-without-first-gateway](receivers-uncounted-without-first-gateway.md): With the first gateway down, no receivers were counted
- [reception-in-two-verdicts](reception-in-two-verdicts.md): With two connections and a paused node, one reception was named by two verdicts
- [reconnect-ends-quarantine](reconnect-ends-quarantine.md): Reconnecting ended a quarantine
- [redial-merges-steady-levels](redial-merges-steady-levels.md): `export` dropped and misdated receptions after a feeder with no counter redialled
- [regained-has-no-callsign](regained-has-no-callsign.md): An aircraft that was first heard with no fix lost its callsign when it regained one
- [region-change-misroutes](region-change-misroutes.md): After a region changed, revisions and `lost` went to the wrong operator
- [regional-queue-says-on-time](regional-queue-says-on-time.md): A queue in front of one region left its status on time
- [relay-waits-for-others-backlog](relay-waits-for-others-backlog.md): A live `skywatch feed` waited for other feeders' backlogs
- [relearned-clocks-convict](relearned-clocks-convict.md): Clocks learned afresh amid spoofing gave 15 false incidents
- [relisted-hub-member-unjudged](relisted-hub-member-unjudged.md): A hub's receiver that was listed again during a pause went unjudged
- [reload-loses-receiver](reload-loses-receiver.md): A reload while joining lost the invitation and the receiver's secrets
- [reload-moves-jammed-aircraft](reload-moves-jammed-aircraft.md): A reload moved jammed aircraft, and lost their trails
- [removal-awaits-lost-disk](removal-awaits-lost-disk.md): A disk that was lost just as a server was removed could leave the servers without a leader
- [removal-restarts-gateways](removal-restarts-gateways.md): A removal can take both of a client's gateways away for 3 s
- [removal-slows-slices](removal-slows-slices.md): After a removal, one ingest node's receptions reached the scorer 2 s late, for good
- [remove-closes-last-feed](remove-closes-last-feed.md): A removal and one dead machine left no address that took feeders
- [remove-drops-backlog](remove-drops-backlog.md): `machines remove` threw away the backlog that the machine held
- [remove-drops-unnamed-backlog](remove-drops-unnamed-backlog.md): `machines remove` dropped the backlog of a machine that was stopped last
- [removed-address-keeps-firing](removed-address-keeps-firing.md): After `webhooks remove`, an Alertmanager's pages fired for a day
- [repeat-gains-a-counter](repeat-gains-a-counter.md): A repeat got no verdict if its receiver had had no counter the first time
- [repeated-glitch-convicted](repeated-glitch-convicted.md): A bad fix of under a second opened an incident if it came every few seconds
- [repeats-lost-on-paused-node](repeats-lost-on-paused-node.md): Repeats that only a paused node heard got no verdicts
- [replace-stops-live-machine](replace-stops-live-machine.md): `machines replace` with a live machine's name ended the majority
- [replace-takes-last-scorer](replace-takes-last-scorer.md): `machines replace` of a healed machine took running nodes to one that had not started
- [replaced-machine-swallows-feeders](replaced-machine-swallows-feeders.md): A machine that was replaced while it was only cut off kept its feeders
- [replay-waits-on-frozen-gateway](replay-waits-on-frozen-gateway.md): The client waited 135 s for a replay from a frozen gateway
- [replayed-frames-unjudged](replayed-frames-unjudged.md): A replay of an aircraft that flew on got no verdict and no alert
- [report-disagrees](report-disagrees.md): A report disagreed with its own rows and with its event's page
- [report-gives-old-level](report-gives-old-level.md): A report gave a flight's level from before the jam
- [rerouted-feeds-hide-jump](rerouted-feeds-hide-jump.md): With no counters, feeds that had caught up hid a jump
- [rescore-calls-given-up-gone](rescore-calls-given-up-gone.md): `rescore` called real incidents `gone`, where a segment had been given up
- [rescore-reads-the-past-wrongly](rescore-reads-the-past-wrongly.md): `rescore` read the past with today's facts
- [resent-second-takes-second-seq](resent-second-takes-second-seq.md): Frames that one stream sent again got second verdicts
- [reserve-leaks-away](reserve-leaks-away.md): A full disk's reserve leaked away, and the node then read into memory
- [reserve-wakes-at-each-move](reserve-wakes-at-each-move.md): A shard's reserve loaded a checkpoint whenever the duty moved between the other two
- [reshard-has-no-limit](reshard-has-no-limit.md): `reshard` took any number
- [restart-called-unsteady](restart-called-unsteady.md): A newcomer was told that its clock was unsteady after a restart
- [restart-enrols-revoked-uuid](restart-enrols-revoked-uuid.md): A restart of `up` enrolled a revoked UUID again
- [restart-merges-repeats](restart-merges-repeats.md): After an ingest node restarts, `export` can merge two receptions of the same bytes
- [restart-opens-false-gap](restart-opens-false-gap.md): A rolling restart opened a false gap over receivers with an empty sky
- [restart-refuses-feeders](restart-refuses-feeders.md): An ingest node that restarted with no majority took no feeders
- [restarts-fail-status](restarts-fail-status.md): In a large network, receivers that restarted made `status` fail
- [rested-copy-outstays-second](rested-copy-outstays-second.md): In a large cluster, a copy could be only in memory for 1.16 s
- [restore-drops-hubs](restore-drops-hubs.md): `restore` dropped every hub
- [restore-forgets-withdrawn-uuids](restore-forgets-withdrawn-uuids.md): After a restore, a hub's list could bring back a revoked UUID
- [restore-ignored-on-used-disks](restore-ignored-on-used-disks.md): A restored cluster that was given the old one's disks discarded the backup
- [restore-repeats-webhooks](restore-repeats-webhooks.md): After a restore, delivered alerts came under another `webhook-id`
- [restore-shows-admin-audit](restore-shows-admin-audit.md): After a restore, operators could read the administrator's audit records
- [restore-skips-alerts](restore-skips-alerts.md): After a restore, resuming by `seq` skipped alerts
- [restored-gap-understates](restored-gap-understates.md): A gap that was restored in stages ended as a small one
- [restored-sample-differs](restored-sample-differs.md): After a restore, `replay --sample` drew verdicts whose input was thinned
- [resumed-spoof-off-the-map](resumed-spoof-off-the-map.md): A spoof that outlived its event was off the daily map
- [retention-breaks-new-replays](retention-breaks-new-replays.md): After a long stop, retention deleted the input of new verdicts
- [retention-deletes-from-backup](retention-deletes-from-backup.md): Refreshing a backup let the retention delete what it held
- [retention-drops-jammed-track](retention-drops-jammed-track.md): The retention deleted an open incident's track while the aircraft had no fix
- [retry-keeps-old-site](retry-keeps-old-site.md): A corrected second try at joining kept the first site
- [returning-centre-deposes-busy-lanes](returning-centre-deposes-busy-lanes.md): A data centre's return deposed the lanes that had kept four replicas
- [reused-id-reads-predecessor](reused-id-reads-predecessor.md): A new operator with a revoked one's id read its alerts and notes
- [reused-name-holds-balance](reused-name-holds-balance.md): A machine added under a removed machine's name was no storage member for five minutes
- [revised-alert-loses-callsign](revised-alert-loses-callsign.md): An alert that followed a revision could have no callsign, though the aircraft had one
- [revision-postdates-copy](revision-postdates-copy.md): A revision named copies that had arrived before its `time`
- [revocation-drops-unread](revocation-drops-unread.md): A revocation drops what a paused node has not yet read
- [revoked-feeder-judged-after-cut](revoked-feeder-judged-after-cut.md): What a revoked feeder sent to a cut-off data centre was judged
- [revoked-receiver-recorded-after-pause](revoked-receiver-recorded-after-pause.md): An ingest node that was paused took frames from revoked receivers
- [revoked-token-works-after-freeze](revoked-token-works-after-freeze.md): A gateway that was paused served a revoked token
- [revoked-token-works-when-cut-off](revoked-token-works-when-cut-off.md): A gateway that was cut off served a revoked token
- [rollback-leaves-spells](rollback-leaves-spells.md): Going back to the last release left spells open for ever
- [rotate-from-copy-strands](rotate-from-copy-strands.md): `credentials rotate` in a copy of a folder stopped half way, with every old key working
- [rotation-keeps-slipped-authority](rotation-keeps-slipped-authority.md): An authority or password that was slipped in during a rotation outlived it
- [rotation-shows-partial](rotation-shows-partial.md): Rotating the credentials showed `partial` for a few seconds
- [rounded-sites](rounded-sites.md): Sites rounded to two decimals opened incidents on honest aircraft
- [route-clear-where-others-were-struck](route-clear-where-others-were-struck.md): A route was `clear` where another operator's aircraft had just been jammed
- [route-clear-where-struck](route-clear-where-struck.md): A route was `clear` at the place where an aircraft had just been jammed
- [route-narrows-in-the-north](route-narrows-in-the-north.md): Routes and circles were too narrow in the north
- [row-number-names-operator](row-number-names-operator.md): A region with no `id` property took its row's number
- [safe-blames-earlier-release](safe-blames-earlier-release.md): On one server, `machines safe` blamed an earlier release
- [same-spot-spoof-unalerted](same-spot-spoof-unalerted.md): A hidden spoof got no alert if it claimed the same spot as another
- [sample-mistakes-engine](sample-mistakes-engine.md): After an upgrade was undone and done again, `replay --sample` drew verdicts that it could not compute
- [sampled-verdicts-unreceived](sampled-verdicts-unreceived.md): A test found 278 of 1,000 replayed verdicts unreceived
- [saved-site-says-not-connected](saved-site-says-not-connected.md): Saving a site said that the receiver was not connected
- [sbs-blanks-honest-aircraft](sbs-blanks-honest-aircraft.md): True positions, sent to a hub, froze honest aircraft on its map
- [scrape-token-in-log](scrape-token-in-log.md): A scrape token with a Windows line ending was written to the supervisor's log
- [search-gives-false-all-clear](search-gives-false-all-clear.md): Searches found nothing where something had happened
- [search-says-none](search-says-none.md): Search said "none" when it could not know
- [search-windows-changed](search-windows-changed.md): Searches by `since` and `until` changed their meaning in 0.6, with no upgrade step
- [second-finish-empties-segment](second-finish-empties-segment.md): A second attempt to finish a segment replaced it with an empty one
- [second-jammer-is-silent](second-jammer-is-silent.md): A second jammer was hidden by the first one's mark
- [second-lap-unjudged](second-lap-unjudged.md): Bytes that came round again got no verdict, though a counter showed both sendings
- [second-look-ends-live-spell](second-look-ends-live-spell.md): A past spoof that a second look found ended the spell of the present one
- [second-look-trickles](second-look-trickles.md): A regional spoof that a backlog hid was alerted at a few aircraft a second
- [second-looks-lapse](second-looks-lapse.md): A second look that waited for a day was dropped in silence
- [second-passing-error-drops-spool](second-passing-error-drops-spool.md): A second passing error still cost `skywatch feed` a file of its spool
- [second-path-copy-judged-again](second-path-copy-judged-again.md): A second connection's copy of a closed message took a second verdict
- [second-rejoin-leaves-replica-deaf](second-rejoin-leaves-replica-deaf.md): A server that joined its lanes in two steps heard no leader in some
- [second-remove-hangs](second-remove-hangs.md): A second `machines remove` hung for good
- [sent-on-feeder-loses](sent-on-feeder-loses.md): A feeder that a node sends on loses frames, with no crash
- [shadows-favour-far-claim](shadows-favour-far-claim.md): With no clocks, lasting shadows made a claim 109 km out clean
- [shards-swap-writers](shards-swap-writers.md): In a repair, shards swapped their writers again and again, and each swap made them later
- [shared-address-called-wild](shared-address-called-wild.md): Honest aircraft that share an address were convicted of hopping
- [shared-address-hides-spoof](shared-address-hides-spoof.md): A spoof on an address that two others share was missed
- [shared-delay-splits-dates](shared-delay-splits-dates.md): A delay that all counters shared gave one sending two times
- [shared-uuid-takes-turns](shared-uuid-takes-turns.md): Two stations with one UUID took turns, and were never quarantined
- [short-export-misses-named-id](short-export-misses-named-id.md): A short period's export could lack an id that a verdict names, or repeat its neighbour's row
- [short-gap-opens-jamming](short-gap-opens-jamming.md): A gap of 3 s in a region's feeds opened a jamming event
- [short-spoof-has-no-callsign](short-spoof-has-no-callsign.md): A short spoof's spell had no callsign
- [shown-order-ignored](shown-order-ignored.md): A message took a `seq` after a later one, though a counter that heard both had shown their order
- [shrink-strands-archive](shrink-strands-archive.md): Removals that overlapped stopped all three archivers of a segment before it was copied
- [side-job-ends-scorer](side-job-ends-scorer.md): An error in a metric, in tracing or in training ended a shard's writer
- [side-job-stops-alerts](side-job-stops-alerts.md): An error beside the alerts ended the dispatcher, or dropped a spell in silence
- [sifted-backlog-invents-spells](sifted-backlog-invents-spells.md): A sifted backlog joined or invented spells of no fix
- [signal-fractions-become-unknown](signal-fractions-become-unknown.md): Signal levels from 0 to 1 were read as unknown
- [signed-out-falls-silent](signed-out-falls-silent.md): A console that was signed out fell silent
- [silence-counts-as-recovery](silence-counts-as-recovery.md): Victims that were next heard sound, far away, ended their event
- [silence-opens-area-event](silence-opens-area-event.md): Unrelated spoofs become an event when their region's feeds fall silent
- [silent-receivers-hide-gap](silent-receivers-hide-gap.md): Receivers that fell silent but stayed connected hid much of their gap
- [since-skips-verdicts](since-skips-verdicts.md): `export verdicts --since` could leave out the period's first verdicts
- [six-tabs-starve-console](six-tabs-starve-console.md): Six tabs of the console show no new incident once the other gateway dies
- [skipped-shards-claim-old-engine](skipped-shards-claim-old-engine.md): After two quick reshards, `replay --sample` spoke of a release that never ran
- [slack-added-in-event-is-silent](slack-added-in-event-is-silent.md): An address that was added during an event was never paged
- [slow-backlog-called-misdated](slow-backlog-called-misdated.md): A look left out the true backlog of a spoof that one prompt receiver had heard in part
- [slow-clock-sets-time](slow-clock-sets-time.md): One slow clock became cluster time, if the third machine started later
- [slow-dns-strands-streams](slow-dns-strands-streams.md): While the first name server was dead, the client's streams reached no gateway
- [slow-drag-bends-clocks](slow-drag-bends-clocks.md): Clocks followed a slow drag-off of a holding stack, which stayed clean 6 km out
- [slow-drain](slow-drain.md): A backlog drained at one fixed rate
- [slow-feed-second-seq](slow-feed-second-seq.md): A feed that is steadily seconds behind gave messages a second `seq`
- [slow-feeds-level-themselves](slow-feeds-level-themselves.md): Slow feeds that were tied only to each other passed for prompt
- [slow-feeds-lose-seq](slow-feeds-lose-seq.md): Feeds that were steadily 1.7 s behind the others made 1% of messages late
- [slow-gateway-keeps-ending-streams](slow-gateway-keeps-ending-streams.md): A gateway on a slow machine ended its streams every five seconds
- [slow-group-says-sent](slow-group-says-sent.md): At a cold start, a slow group's first zeros can give a late `sent`
- [slow-host-keeps-its-work](slow-host-keeps-its-work.md): A starved machine kept its lanes, its clients and its duties
- [slow-line-backlog-unjudged](slow-line-backlog-unjudged.md): A backlog from a slow line was taken for a flood
- [slow-link-says-live](slow-link-says-live.md): On a slow line, old verdicts came with `delayed: false`
- [slow-second-connection-quarantines](slow-second-connection-quarantines.md): A connection that stayed 12 s behind was taken for a second station
- [slow-store-never-takes](slow-store-never-takes.md): A slow store could never take a large file
- [slow-twin-backdates](slow-twin-backdates.md): A slow second connection with no counter backdated its receiver's prompt copies
- [slow-twin-judged-again](slow-twin-judged-again.md): The slower connection of a receiver with no counter got repeated bytes judged twice
- [slow-twin-of-backlog-doubled](slow-twin-of-backlog-doubled.md): A slower path's copies of a paused node's backlog were exported twice
- [slow-upgrade-judges-twice](slow-upgrade-judges-twice.md): An upgrade that took over ten minutes gave the last messages a second verdict
- [slow-uplink-misdates-spool](slow-uplink-misdates-spool.md): A spool that drained over a slow uplink was misdated
- [slow-upload-never-retried](slow-upload-never-retried.md): One passing fault of an object store ended a backup
- [slower-path-misorders](slower-path-misorders.md): A slower second path puts messages against both orders
- [small-spoof-cleared-and-reopened](small-spoof-cleared-and-reopened.md): A steady 720 m spoof was cleared, and opened again
- [small-untruths](small-untruths.md): Small false statements in the console
- [sparse-copies-left-out](sparse-copies-left-out.md): On sparse real feeds, a verdict leaves out copies of its own message
- [spoof-ends-at-arrival](spoof-ends-at-arrival.md): A spoof that waited in queues was said to have lasted until one of its messages arrived
- [spoof-in-spools-unseen](spoof-in-spools-unseen.md): A spoof that came in one spool after another opened no incident
- [spoof-unseats-sound-sites](spoof-unseats-sound-sites.md): A spoof gets sound sites near their mirror images set aside
- [spoofed-neighbours-convict-honest](spoofed-neighbours-convict-honest.md): On a thin coast, spoofed aircraft got their honest neighbours incidents
- [spoofed-start-hides-drag](spoofed-start-hides-drag.md): Spoofed aircraft at a start left good clocks ten times coarser for minutes
- [spoofed-start-never-alerted](spoofed-start-never-alerted.md): If most aircraft had offsets of their own when clocks were learned, none was alerted
- [spoofed-then-jammed-misplaced](spoofed-then-jammed-misplaced.md): A spoofed aircraft that lost its fix was placed up to 138 km out, with a radius under 1 km
- [spoofed-twice-silent](spoofed-twice-silent.md): An aircraft spoofed to one place a second time got no verdicts
- [spoofer-called-jamming](spoofer-called-jamming.md): One aircraft's own fault turns a spoofer's event into `jamming`
- [spoofing-outlasts-spoofer](spoofing-outlasts-spoofer.md): A victim that stayed wrong kept its event open, and widened its NOTAM
- [spool-late-under-on-time](spool-late-under-on-time.md): After an outage, no status covered what `skywatch feed` still held
- [stale-census](stale-census.md): An aircraft that came back was counted where it had been lost
- [stale-folder-balance](stale-folder-balance.md): From a folder that was not served, `machines balance` moved nothing
- [stale-mark-after-cut](stale-mark-after-cut.md): After a cut, a gateway showed a mark that had been replaced
- [stale-now](stale-now.md): "Now" showed a minute-old offset beside `clean`
- [stale-timing-false-clean](stale-timing-false-clean.md): A frozen claim stayed clean beyond its resolution when its timing was interrupted
- [stall-drops-new-feeders](stall-drops-new-feeders.md): A node that stalled while feeders were naming themselves closed them unread
- [stall-ends-area-event](stall-ends-area-event.md): A stall ended an area event whose attack went on
- [stall-hides-area-event](stall-hides-area-event.md): An attack inside a stall was never posted as an area event
- [stalled-copy-is-behind-for-ever](stalled-copy-is-behind-for-ever.md): A replica that had everything was called behind for ever
- [stalled-laps-unjudged](stalled-laps-unjudged.md): Laps of a looping claim get no verdict, if they wait at a paused ingest node
- [starved-clock-understates](starved-clock-understates.md): Clocks that learn from few aircraft can be further apart than they state
- [starved-feeders-misdate](starved-feeders-misdate.md): When every feeder falls far behind, messages and alerts are dated late
- [starved-survivor](starved-survivor.md): Beside a lost data centre, one starved ingest node made everybody `delayed`
- [status-passes-mid-removal](status-passes-mid-removal.md): `status` passed halfway through an interrupted `machines remove`
- [status-says-on-time](status-says-on-time.md): A cut from a few feeders, or a long one, showed in no status
- [step-in-stall-says-sent](step-in-stall-says-sent.md): A counter that steps during a stall can give a wrong time with the basis `sent`
- [stepped-clock-cuts-machine-off](stepped-clock-cuts-machine-off.md): A clock stepped back to before `init` cut its machine off
- [stepped-counters-misdate-everyone](stepped-counters-misdate-everyone.md): Counters that step back alike get every verdict dated early
- [steps-in-queues-convict](steps-in-queues-convict.md): Counters that all step back in a queue can get an honest aircraft an incident
- [stop-kills-draining-ingest](stop-kills-draining-ingest.md): An orderly stop killed an ingest node that was still reading
- [stopped-in-turn-waits](stopped-in-turn-waits.md): Three machines were stopped in turn, and two of them could not start without the third
- [stopped-track-looks-current](stopped-track-looks-current.md): A jammed aircraft's last tracked place was drawn as current
- [store-backup-never-mends](store-backup-never-mends.md): One flipped bit in a store's backup failed every later `backup`
- [store-drops-session-token](store-drops-session-token.md): A temporary key was refused as unknown
- [store-error-hides-cause](store-error-hides-cause.md): A store with an untrusted certificate gave only "error sending request"
- [store-move-strands-newest](store-move-strands-newest.md): `object-store` took a new address that lacked the newest segment
- [store-needs-bulk-delete](store-needs-bulk-delete.md): A store with no bulk delete failed every backup but the first
- [store-never-scrubbed](store-never-scrubbed.md): Nothing read a durable store's only copy again
- [stray-stamps-lose-clocks](stray-stamps-lose-clocks.md): One early timestamp cost a receiver its clock
- [stray-timestamp-misdates-capture](stray-timestamp-misdates-capture.md): One wrong timestamp misdates minutes of a merged capture
- [strayed-clocks-refute-altitude](strayed-clocks-refute-altitude.md): With no calibrator, strayed clocks convicted an honest altitude
- [streams-pause](streams-pause.md): Streams hang behind two proxies, and pause on a slow link
- [stuck-altitude-misplaces-track](stuck-altitude-misplaces-track.md): A stuck altitude put a track 30 km out, with a radius of 0.4 km
- [stuck-counter-export-drops](stuck-counter-export-drops.md): `export` dropped repeats from a receiver whose counter is stuck
- [stuck-victims-unpaged](stuck-victims-unpaged.md): Victims that stayed spoofed had no page once their event had ended
- [swap-doubles-ingest](swap-doubles-ingest.md): Exchanging a machine left two ingest nodes on one
- [taken-back-says-on-time](taken-back-says-on-time.md): Statuses said on time before a machine that was taken back had written its log
- [takeover-waits-for-dispatcher](takeover-waits-for-dispatcher.md): With a fleet of callsigns, a scorer's takeover waited for the dispatcher's whole state
- [thin-return-is-late](thin-return-is-late.md): When a thinly heard spoof ended, prompt messages got late verdicts
- [thin-survey-convicts](thin-survey-convicts.md): In a thin network whose sites are kilometres out, the survey was late or too sure
- [thin-traffic-hides-lost-sign](thin-traffic-hides-lost-sign.md): Without counters, a list that lacked its minus signs convicted thin traffic
- [thinned-backup-never-mends](thinned-backup-never-mends.md): One bad bit in a backup's thinned segment was never mended
- [third-secret-drops-first](third-secret-drops-first.md): Two `webhooks add` in a day ended the handler's secret at once
- [three-forgers-frame](three-forgers-frame.md): Three forgers framed an aircraft that more honest receivers heard
- [times-from-zero-crash](times-from-zero-crash.md): A recording that counted from 0 crashed `score`
- [token-in-gateway-log](token-in-gateway-log.md): A token was written to the gateway's log
- [torn-cache-crash-loop](torn-cache-crash-loop.md): An empty file in the compile cache crashed a node for ever
- [town-clean-130-km-out](town-clean-130-km-out.md): Aircraft 130 km out were clean to 13 km, where all receivers stood in one town
- [track-on-wrong-side](track-on-wrong-side.md): A low aircraft with three hearers was tracked 30 km out, with a radius of 2 km
- [traffic-forgets-at-reshard](traffic-forgets-at-reshard.md): `/v1/traffic` left aircraft out after a reshard
- [traffic-requests-starve-streams](traffic-requests-starve-streams.md): One operator's burst of requests made another's stream silent and late
- [trim-forgets-acks](trim-forgets-acks.md): A stream that resumed by its acks could start again from alert 1
- [trimmed-alert-renews](trimmed-alert-renews.md): An upgrade after a long stop could undo an acknowledgement
- [true-position-is-last-hop](true-position-is-last-hop.md): When a spoof moved to a new false place, the alert gave the last one as the truth
- [true-position-is-mirror](true-position-is-mirror.md): On a straight coast, an alert could put the aircraft at its mirror image, with a radius of 2 km
- [true-position-is-stale](true-position-is-stale.md): The true position was of 2.5 s before its verdict
- [true-position-outside-radius](true-position-outside-radius.md): Half of the alerts put the aircraft outside their 95% radius, if the claim flew the other way
- [trust-outlives-its-start](trust-outlives-its-start.md): `--trust-disk` let a later, old disk past the gate
- [twin-clocks-hide-spoof](twin-clocks-hide-spoof.md): Two clocks that stood together overruled the crowd
- [twin-fits-old-track](twin-fits-old-track.md): One pair of clocks took a second aircraft on an address for a jump
- [two-bad-fixes-convict](two-bad-fixes-convict.md): Two bad fixes in one stall opened an incident
- [two-connections-lose](two-connections-lose.md): Two connections could lose receptions
- [two-empty-disks-elect-a-leader](two-empty-disks-elect-a-leader.md): Two emptied servers of three could elect an empty leader, and the cluster then stayed down
- [two-exports-hang](two-exports-hang.md): Of two exports of a stopped folder, one hung for good
- [two-feeders-hide-spoof](two-feeders-hide-spoof.md): Feeders that report false positions can hide a thinly heard jump
- [two-filters-hide-spoof](two-filters-hide-spoof.md): Two filters together hid a confirmed spoof
- [two-redials-exported-twice](two-redials-exported-twice.md): Two connections with no counter that redialled in turn were exported twice
- [two-reshards-livelock](two-reshards-livelock.md): Two reshards close together stopped all verdicts for good
- [two-rotations-shut-out](two-rotations-shut-out.md): Two rotations that overlapped shut a machine out
- [two-silent-nodes-only-partial](two-silent-nodes-only-partial.md): With ingest nodes behind in two data centres, the status was only `partial`
- [two-stalls-undate-feeds](two-stalls-undate-feeds.md): After two stalls close together, feeds with no counter counted as a backlog for good
- [two-streams-say-live](two-streams-say-live.md): A client that follows both streams says "live" while its alerts are stalled
- [two-transmitters-out-of-order](two-transmitters-out-of-order.md): Two transmitters in formation on one address were numbered out of order
- [type-code-clears-incident](type-code-clears-incident.md): A few frames of type code 18 cleared a 5 km incident
- [undated-backlog-takes-seq](undated-backlog-takes-seq.md): An undated backlog's old message took the next seq
- [undone-revocation-empties-export](undone-revocation-empties-export.md): After a revocation was undone, the operator's exports of its past were empty
- [uneven-connections-double](uneven-connections-double.md): With no counter, a slower second connection doubled the receptions of repeated bytes
- [unheard-jam-is-ended](unheard-jam-is-ended.md): A jam whose receivers dropped out was declared ended
- [unheard-reads-as-clear](unheard-reads-as-clear.md): Places and times in which nothing was heard read as clear
- [unit-from-home-cannot-start](unit-from-home-cannot-start.md): The systemd unit could not start an installation in a home folder
- [unknown-uuid-refused-unproved](unknown-uuid-refused-unproved.md): A node with no majority refused a newly enrolled feeder unread
- [unreached-id-blocks-others](unreached-id-blocks-others.md): One operator's unreached id stopped others from resuming
- [unreached-id-gives-silence](unreached-id-gives-silence.md): An unreached event id gave no verdicts, and said that all was on time
- [unreached-seq-skips-alerts](unreached-seq-skips-alerts.md): An unreached `seq` was accepted during a storage fault
- [unsafe-file-system](unsafe-file-system.md): `serve` began its data on file systems that can lose confirmed writes
- [unseen-step-passes-for-proof](unseen-step-passes-for-proof.md): Counters that step unseen in a queue can give a false `sent`
- [unstarted-machines-block-reboot](unstarted-machines-block-reboot.md): Machines that had been added, and had never run, kept a single server from restarting
- [until-drops-verdicts](until-drops-verdicts.md): `--until` at a segment's edge dropped a tick
- [unwritable-log-ends-restarts](unwritable-log-ends-restarts.md): Once the supervisor could not write its log, dead nodes stayed dead
- [up-starts-failed-restore](up-starts-failed-restore.md): `up` started the folder of a `restore` that did not finish
- [upgrade-check-excuses](upgrade-check-excuses.md): The upgrade check excused silence, second verdicts and order
- [upgrade-keeps-authority-key](upgrade-keeps-authority-key.md): A removed machine's certificate outlived an upgrade
- [upgrade-leaves-incident-open](upgrade-leaves-incident-open.md): After an upgrade, an incident that was clearing stayed open
- [upgrade-mixes-formats](upgrade-mixes-formats.md): Formats changed after 2335af33 with no new edition or engine
- [upgrade-unplaces-jammed](upgrade-unplaces-jammed.md): A change of engine forgot when and where each fix was lost
- [uptime-taken-for-queue](uptime-taken-for-queue.md): A receiver that restarted as it redialled had its verdicts dated days early
- [verdict-names-other-message](verdict-names-other-message.md): A frozen aircraft's verdict named copies of other sendings
- [version-0-intent-read-as-nacp](version-0-intent-read-as-nacp.md): A version 0 transponder's type code 29 was read as a NACp
- [views-trust-damaged-copy](views-trust-damaged-copy.md): `views` took a damaged copy of a segment, and silently lacked its rows
- [volunteers-record-erased](volunteers-record-erased.md): A volunteer's page lost its record, or showed what no longer held
- [waiting-copy-lost](waiting-copy-lost.md): A crash can cost more than the last second of what one connection alone brought
- [watch-skips-alerts-on-reconnect](watch-skips-alerts-on-reconnect.md): `watch` lost alerts if it reconnected before its first
- [weak-transmitter-convicted](weak-transmitter-convicted.md): Without clocks, an honest aircraft with a weak transmitter got an incident
- [webhook-added-again-posts-past](webhook-added-again-posts-past.md): A webhook that was removed and added again got the time between
- [webhook-added-before-resume](webhook-added-before-resume.md): A webhook added to a restored cluster missed the alerts before `webhooks resume`
- [webhook-added-skips-alerts](webhook-added-skips-alerts.md): Alerts made after `webhooks add` were never posted
- [webhook-address-rewritten](webhook-address-rewritten.md): Webhooks were posted to another spelling of their address
- [webhook-failover-repeats-burst](webhook-failover-repeats-burst.md): A failover could post 500 alerts again
- [webhook-long-header-blocks](webhook-long-header-blocks.md): A 200 with a long header was not a delivery
- [webhook-removed-still-posted](webhook-removed-still-posted.md): A removed webhook was posted later alerts
- [whole-second-times-hide-jumps](whole-second-times-hide-jumps.md): With no counters, times in whole seconds hid jumps
- [wide-box-inside-out](wide-box-inside-out.md): A box from -120° to 120° was read as the Pacific
- [wide-jam-told-twice](wide-jam-told-twice.md): One jammer over thin traffic was told as two events
- [wobbling-repeats-unjudged](wobbling-repeats-unjudged.md): With no counters, bytes that come back with others in between are short of a verdict
- [writers-depose-each-other](writers-depose-each-other.md): Two nodes deposed each other for ever over one long piece of work
- [wrong-height-nothing-to-fix](wrong-height-nothing-to-fix.md): A height that was kilometres out got "There is nothing to fix"
- [wrong-heights-convict](wrong-heights-convict.md): In a high city, receivers listed at the wrong height opened incidents on honest aircraft
- [wrong-site-on-a-chain](wrong-site-on-a-chain.md): On a chain of receivers, one site that is 3 km or more out can open an incident
- [young-zeros-judge-twice](young-zeros-judge-twice.md): At `growth`, two slow feeds gave a message a second `seq`
