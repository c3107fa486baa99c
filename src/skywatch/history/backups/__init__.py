"""Making a backup, and taking from it what a new cluster needs."""
