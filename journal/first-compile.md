# The first compile

The first `score` or `up` after installing compiles the engine. On four cores that took 74 to 81 s, and the aim is 40. No compiled file is shipped, since the code is made for the processor that runs it.

We had called the profile flat. That was true of Numba's passes, but not of the functions: timing each by itself showed 7 s in `roster._clear`, which has four lines.
