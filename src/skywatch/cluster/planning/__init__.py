"""Laying a cluster out on machines, and writing the folder that each runs from."""
