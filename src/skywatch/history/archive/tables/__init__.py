"""What the archive stores, as Parquet tables and back. Nothing here reads a disk or a log."""
