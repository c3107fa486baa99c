# The documented `restore` failed for want of a key that `backup` never wrote

An independent test of the manual's examples found it.

**Cause.** `backup` writes a key only when it has something to seal, and `restore --key` demanded that the file exist.

**Fix.** `restore` asks for the file only when something is sealed, and then names the cause.
