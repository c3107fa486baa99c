# Forgers can unseat a neighbour's proven site

**Open.** It needs a spoof that matches the forgery. Found by the [random attacks on the survey](../site-survey.md#a-misfit-is-no-move), in 3 of 79 worlds with forgers.

In one, two of twelve receivers time every message as from 600 m away. One of them and an honest neighbour are both in trouble, so both are let loose, and the fit parts the difference between them. The honest site ends 714 m out.
In the other two, a quarter or more of the receivers creep away while the aircraft over them are dragged the opposite way, and honest sites end up to 1.1 km out.

**Cause.** The second forger's clock was quiet, so its site was held and counted as a witness, though the fit pulled it 238 m off.

| tried | the honest site |
| --- | --- |
| Hold each loose site in turn, and end only the proofs that no fit can keep. | Still unseated within a minute, and 461 m out |
| **Let loose every proven site that the fit leads off too, and fit again.** | Keeps its proof and its place |

In ten worlds where three antennas really move, they are found just as soon. The cost is one more fit.

## With a spoof to match

Seven of 80 worlds with creeping forgers and a matching drag still unseated 13 sites. Among the forgers, those are the receptions of an honest antenna that creeps the other way.
But at the edge of their party, clocks are noisy against their neighbours, though they suit the fit. That was so in all seven worlds, and in one of 27 where antennas really moved.
So no proof now ends while another proven clock has over 120 m of noise, and half as much again as in the fit. A clock that is simply rough is as rough in both.

That left two sites in two worlds. In 60 worlds where antennas move, half with doubled noise, they stayed in use for just as long. The share of copies that agree with the fit told nothing: it was 97% or more in both kinds.

**Cost.** Such a clock can put off the finding of a neighbour that has really moved.

**Strain.** In both worlds of 60 that still unseated a site, the fit strained another proven one, which it held in place, by 99 and 235 m. Where antennas really moved, in 40 worlds, that was at most 21 m.
So no proof now ends while such a site is strained by over 60 m. That cures those two.

**What is left.** On 100 fresh worlds, 6 unseated a site before, and 3 still do. The fit strains no other site in them.

Tests: `test_two_forgers_do_not_unseat_a_site_that_rests_on_them` in tests/core/learning/clocks/test_sites.py, and the next, of which one case is expected to fail.
