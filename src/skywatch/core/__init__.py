"""The pure core, with no sockets, disks or clocks: frames to verdicts, and traffic to models."""
