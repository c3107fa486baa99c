# A period left out the frames of jammed aircraft

Found by an independent test of exports.

**Cause.** A part's `times` covered receptions, verdicts and tracks, but not frames with no position. Parts were skipped by them all the same.

**Cure.** The times cover every frame, and `times_have_others` says so. An earlier release's part is not skipped by its times when such frames are wanted. Its blocks are searched 600 s further.

**Test.** `test_other_frames_count_in_a_parts_times_and_an_older_part_is_not_skipped_by_its_own`, in `tests/history/archive/test_selecting.py`.
