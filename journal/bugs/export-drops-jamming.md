# An export that was scored showed no jamming

Cured. Found by an independent test of the console and commands. `export receptions` left out the frames of aircraft with no fix unless it was given `--all-frames`, so `score` found no jamming in it. Neither command said so.

| option | outcome |
| --- | --- |
| Make `--all-frames` the default | Each row of an export is promised to be a reception with an id, and programs count on that. |
| A column that lists the other frames beside the nearest reception | One file, but a long jam would put a million frames in one cell, and a selection may have no reception at all. |
| Only warn | The answer is still wrong. |
| **A second file beside the export, which `score` reads by itself** | Kept. |

Its name ends in `.others`, so that no pattern for Parquet or CSV files takes it for an export. `score` looks for it only beside a file with an export's columns, and warns if it is missing.

Tests: tests/offline/test_other_frames.py, and `test_an_export_keeps_callsigns_when_it_is_scored`.
