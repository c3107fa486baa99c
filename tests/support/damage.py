"""The ways in which a disk spoils one file."""


def flip_a_bit(path):
    data = bytearray(path.read_bytes() or b"\0")
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def empty(path):
    path.write_bytes(b"")


def fill_with_ones(path):
    path.write_bytes(b"\xff" * path.stat().st_size)


def make_unreadable(path):
    """It opens, but every read fails with EIO: address 0 is never mapped."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


DAMAGES = (flip_a_bit, empty, fill_with_ones, make_unreadable)
