"""What every stage shares: errors, compilation, stored arrays and exact geometry."""
