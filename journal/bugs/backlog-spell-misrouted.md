# A jam in a backlog was listed for operators who were never sent its aircraft

An independent test of the clients found it. Eight aircraft were jammed over 80 km inside one region while their feeds had stalled. The next region's operator, which had only some of their hearers, got all eight spells, with their places.

**Cause.** Each connection's run went to the operators of the aircraft's last fix, and to those of that one receiver's site. A spell united them all. A live listing goes by the middle of the hearers.

**Fix.** A run goes by the last fix alone, if there is one (`Regions.route`).

**What is left.** An aircraft that has never been placed still goes to the operators of all its hearers.

**Test.** `test_a_backlog_gives_no_spell_to_an_operator_who_has_only_some_of_its_hearers` in tests/live/delivery/test_backlogs.py.
