"""What an ingest node and the scorers agree on."""
