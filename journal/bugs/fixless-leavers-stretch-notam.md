# Aircraft that never regain their fix stretch a NOTAM

Found by an independent test of reports. Three of a 35 km jam's eleven aircraft flew off with no fix. After eight minutes the NOTAM's radius was 52 NM, against 18 when they regained it at the edge.

**Cause.** A report's `area` holds 95% of its flights' first and last positions, as documented. A last position with no fix is taken for a jammed one.

**Fix.** It is left out if an aircraft that the event spared was nearer to it than the struck circle is. Leaving out all that lie far from that circle would shrink the NOTAM of a wide jam over one airway, which is the worse error.
Where nothing else flies, the two look alike, and the wider area stands.

**Test.** `test_a_victim_that_stays_wrong_neither_keeps_its_event_open_nor_widens_it` in tests/live/gateway/test_reports.py.

[Events were rebuilt on spells](../spells-and-events.md), and a report's area is now only where aircraft were struck. That test is in tests/live/delivery/test_sources.py.
