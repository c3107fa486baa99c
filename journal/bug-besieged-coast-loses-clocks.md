# A thin coast loses its clocks while every aircraft is spoofed

Open. Known from the project's own simulations.

With every claim false, a message says something about the clocks only if four receivers heard it. Eight receivers along 1,200 km have few such messages. In two of three
worlds the median true radius grew from 5 km to over 250 km within six minutes. Incidents stay open, and the radius is honest: it held 99% of the time in `siege`, which has 14 receivers.

[Sieges](sieges.md) has what was tried. Fitting each track's position and velocity along with the clocks is the next thing, and was not built.

Test: tests/core/engine/test_sieges.py. It is expected to fail.
