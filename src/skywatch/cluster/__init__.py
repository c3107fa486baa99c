"""What every node shares: the configuration, the registry, cluster time and the runtime."""
