"""One machine's nats-server: the gate that it starts through, and its keeper."""
