# A logout deleted a running server's proof

Cured. Found by reading Skywatch against systemd's documents.

**How it would show.** logind empties an ordinary user's `/dev/shm` when their last login ends. The next crash or reboot, with another machine down, would wait at the gate.

**Cause.** The proof was made only at a start.

**Fix.** The supervisor writes its last look again if the file is gone and the same server process still lives, since no other start can have come between. The unit asks for a system user, which covers the time that the server is down.

**Test.** The last of tests/storage/log/test_witness.py.
