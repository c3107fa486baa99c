"""Measures a live cluster from outside: simulated feeders in, real operator clients out."""
