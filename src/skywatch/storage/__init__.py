"""The replicated logs, on which everything else keeps its state."""
