"""The entries of the logs, which pass between roles and must open in every later release."""
