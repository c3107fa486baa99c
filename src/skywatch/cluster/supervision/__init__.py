"""The foreground process of `up` and `serve`, which starts nodes and says how they are."""
