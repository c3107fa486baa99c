"""The past: the archive behind the logs, replaying from both, and backing them up."""
