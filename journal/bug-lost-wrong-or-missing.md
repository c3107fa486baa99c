# `lost` came for an aircraft that was heard, and late verdicts left out its incident

Found by the fault rig. Only numbered messages counted as hearing an aircraft, and a late
verdict named an incident only if it was `suspect`.

A late message now counts unless it is outvoted, so a liar still keeps no aircraft alive. A late verdict that lies on its aircraft's path names
the open incident, if that covers its time. Off the path it does not, since alerts follow every verdict that names them.

The fault rig's rare missing `lost` after a backlog's verdict was not reproduced, and nothing was changed for it.

Tests: tests/core/engine/test_late.py.
