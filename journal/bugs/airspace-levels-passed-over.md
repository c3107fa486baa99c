# Sectors from public files were loaded with every level

**Cured.** Suspected by an independent test of a tower's work, and shown by loading four public collections.

| collection | before | now |
| --- | --- | --- |
| V-LARA's reserved areas, 18 files | 14 loaded, and all 2,086 areas lost their levels with no message | They have their levels. The four files with a nameless area are still refused. |
| EUROCONTROL's FIRs and UIRs, 4 files | Refused for want of an `id` | 417 load, 277 with levels |
| SimAware's approach areas, 1,410 files | Refused, as each is one Feature | All load |
| VATSpy's boundaries | 1,240 load | The same |

**Cause.** Only `lower_fl` and `upper_fl` were read, and any other property was passed over.

**Cure.** Names that say "flight level" are read. One that could be in feet or metres, such as `upperLimit`, is refused.

**Test.** The two on levels in tests/live/airspace/test_real_world.py.
