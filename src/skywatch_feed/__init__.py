"""`skywatch feed`: forwards a decoder's frames, and keeps them until they are recorded.

It is also installed alone, on volunteers' small computers, so it imports nothing from `skywatch`.
"""
