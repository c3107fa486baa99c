# A draft NOTAM named another state's FIR, or left out one of its own

**Cured.** Found by an independent test of a tower's work. Kaliningrad's also covered Minsk, and Delhi's left out Mumbai. A FIR that was loaded by the name Oslo was given the code OSLO.

**Cause.** The first two letters of a code were taken for its state, and any four letters for a code.

**Cure.** A FIR's state is that of the aerodromes in it whose codes begin as its own does, or else of those within 5°. With none, the letters are no code.
A table of exceptions would need keeping up, and a property in the file would be missing from every public one.

**On real data.** Of the 416 four-letter ids in VATSpy's public file of boundaries, 414 got a state. Russia's ten pairs of letters, China's ten and India's four each came out as one state, and UM and UT as two.
None of the 30 names there that look like codes was taken for one. Territories count as states of their own.

**Test.** The first two in tests/live/airspace/test_real_world.py.
