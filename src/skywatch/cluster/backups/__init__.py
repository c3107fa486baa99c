"""A backup's folder, and making a new cluster from one. `history/backups` fills it."""
