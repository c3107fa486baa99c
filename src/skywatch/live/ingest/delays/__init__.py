"""The signs that frames are overdue, and still on their way to this node."""
