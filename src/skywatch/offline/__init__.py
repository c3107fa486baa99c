"""`skywatch score`: the whole pipeline over recordings, in one process."""
