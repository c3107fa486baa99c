"""What runs where, and the machinery that starts, watches and administers it."""
