"""The replicated logs, the archive behind them, and what is read back from both."""
