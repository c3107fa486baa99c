"""An area event's report: what goes into it, and its forms."""
