"""The immutable model that verdicts are judged against."""
