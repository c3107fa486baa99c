# A draft NOTAM named another state's FIR, or left out one of its own

**Cured.** Found by an independent test of a tower's work. Kaliningrad's also covered Minsk, and Delhi's left out Mumbai. A FIR that was loaded by the name Oslo was given the code OSLO.

**Cause.** The first two letters of a code were taken for its state, and any four letters for a code.

**Cure.** A FIR's state is that of most aerodromes whose codes share its first three letters, or else two. A name is taken for a code only within 5° of such an aerodrome.
We first asked that of every id, but then one whose shape lay elsewhere lost its code, though the administrator had given it.
A table of exceptions would need keeping up, and a property in the file would be missing from every public one.

**On real data.** Of the 416 four-letter ids in VATSpy's public file of boundaries, 414 got a state. Russia's ten pairs of letters, China's ten and India's four each came out as one state, and UM and UT as two.
None of the 30 names there that look like codes was taken for one. Territories count as states of their own.

**Test.** The first two in tests/live/airspace/test_real_world.py.
