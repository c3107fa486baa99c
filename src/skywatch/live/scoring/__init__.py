"""The shell that runs the engine in a cluster: ticks, checkpoints, models and replay."""
