"""A cluster and a simulated region on one machine, to watch."""
