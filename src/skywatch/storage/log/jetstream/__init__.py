"""Lanes and the bus on NATS JetStream, as every process reaches them."""
