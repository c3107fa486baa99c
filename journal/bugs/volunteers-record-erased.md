# A volunteer's page lost its record, or showed what no longer held

**Cured,** but a restart of the cluster still begins the count again, and the page says since when. Found by an independent test of the pages, in a browser.

| how it showed | cause | cure |
| --- | --- | --- |
| A change of 1 m in height erased the map, and "13 incidents" became 7. | Both are kept by row, and a move makes a new one. | Counts add up over the owner's rows. The map takes what is not yet learned again from earlier rows within 10 km. |
| A stopped feeder hid the count. | The calibrator was asked only of a connected one. | It is always asked. |
| A busy receiver's list of catches was empty for ever. | The newest ten were kept, and those under half an hour old are hidden. | Ten hidden ones are kept beside ten that may be shown. So a very busy one is shown a sample. |
| A replaced or revoked UUID stood under "Save it". | The tab never asked again. | It asks with that UUID. It hides a refused one and does not delete it, as it may be the only copy. |
| "What it hears" never changed. | It was read once. | It is read each minute, and after a move. |
| A swapped site cost a proven receiver a day's probation. | Nothing asked first. | A move of over 10 km is confirmed. |

**Tests.** tests/core/learning/test_figures.py, and the last four in tests/live/console/test_volunteers.py.
