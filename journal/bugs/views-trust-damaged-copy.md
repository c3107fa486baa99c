# `views` took a damaged copy of a segment, and silently lacked its rows

**Cured.** Found by an independent test of upkeep: 14,523 verdicts of 23,402, though two other machines had the file.

**Cause.** It took the last copy by name, and listed whatever files were there. DuckDB also read its paths as patterns, and a folder such as `id=7` as a column.

**Cure.** It takes a copy whose files have the manifest's names and sizes, or refuses. Checking each SHA-256 would read the whole archive before the first query. Paths are escaped.

**Test.** `test_the_views_take_a_whole_copy_of_each_segment_whatever_its_folder_is_called` in tests/history/archive/test_archive.py.
