# Forgers can unseat a neighbour's proven site

Open. Found by the [random attacks on the survey](../site-survey.md#a-misfit-is-no-move), in 3 of 79 worlds with forgers.

In one, two of twelve receivers time every message as from 600 m away. One of them and an honest neighbour are both in trouble, so both are let loose, and the fit parts the difference between them. The honest site ends 714 m out.
In the other two, a quarter or more of the receivers creep away while the aircraft over them are dragged the opposite way, and honest sites end up to 1.1 km out.

Not tried: to hold each loose site in turn, and end only the proofs that no fit can keep.

Test: `test_two_forgers_do_not_unseat_a_site_that_rests_on_them` in tests/core/learning/clocks/test_sites.py, expected to fail.
