"""The past: stored models, the archive behind the logs, replays and backups."""
