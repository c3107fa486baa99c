"""Other people's data as recordings."""
