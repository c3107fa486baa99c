"""Moves the logs to Parquet files on several machines, and reads the past from both."""
