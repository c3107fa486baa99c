"""`skywatch feed`: forwards a decoder's frames, and keeps them until they are recorded."""
