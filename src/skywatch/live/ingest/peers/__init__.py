"""What ingest nodes tell one another."""
