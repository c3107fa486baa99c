"""The pure engine: receptions, a model and the time in; verdicts and incidents out."""
