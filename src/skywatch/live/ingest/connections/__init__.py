"""Accepting feeders' connections, and reading their sockets."""
