# Aircraft that never regain their fix stretch a NOTAM

Found by an independent test of reports. Three of a 35 km jam's eleven aircraft flew off with no fix. After eight minutes the NOTAM's radius was 52 NM, against 18 when they regained it at the edge.

**Cause.** A report's `area` holds 95% of its flights' first and last positions, as documented. A last position with no fix is taken for a jammed one.

**Fix.** It is left out if an aircraft that the event spared was nearer to it than the struck circle is. Leaving out all that lie far from that circle would shrink the NOTAM of a wide jam over one airway, which is the worse error.
Where nothing else flies, the two look alike, and the wider area stands.

**Test.** `test_aircraft_that_fly_off_with_no_fix_count_unless_others_there_have_one` in tests/live/gateway/test_reports.py.
