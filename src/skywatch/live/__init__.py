"""The live path: from a feeder's socket to an operator's client."""
