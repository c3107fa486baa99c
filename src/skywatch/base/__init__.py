"""What every stage shares: errors, compilation, stored arrays, exact geometry and plumbing."""
