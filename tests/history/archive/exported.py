import numpy as np

from skywatch.history.archive.heard import NO_ID


def frames_of(recording):
    """Those that are receptions."""
    frames = np.concatenate([piece.frames for piece in recording.pieces()])
    return frames[frames["id"] != NO_ID]
