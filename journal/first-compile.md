# The first compile

The first `score` or `up` after installing compiles the engine. On four cores that took 74 to 81 s, and the aim is 40. No compiled file is shipped, since the code is made for the processor that runs it.

We had called the profile flat. That was true of Numba's passes, but not of the functions: timing each by itself showed 7 s in `roster._clear`, which has four lines.

## What each change gains

These are seconds to compile `visit` and the tracker on one core of a busy AMD EPYC. Its speed moved by a third between runs, so each total is scaled to 10 s of type inference, which none of the changes touches.
Runs of the same code then still differ by 4 s.

| change, by itself | seconds |
| --- | --- |
| none | 76, 85 |
| A record is copied with `memmove`. Numba loads it as one value of thousands of bytes, and LLVM took those one by one. | 66 |
| Each part is linked once, into its kernel, and not into every caller on the way up. | 69 |
| LLVM's passes are not set up for functions that are only declared. | 75 |
| The engine's tuples of arrays are passed as one pointer (`base/bundles.py`). | 75 |
| all but the last | 64 |
| all four (09cade12) | 59, 60, 63 |

The tuples were our first guess, as a call passes 300 words, and they gained least: about a twentieth, which is near the noise. Their first version leaked the arrays of a tuple inside another, which its test caught.
The verdicts' digest in `benchmarks/scorer.py` is the same after all four, and so is the engine's speed as far as three noisy runs can show.

Two more were tried and left out. A lower level for the first pass over each function gained 1 s. Replacing that pass by three small ones, and dropping three of Numba's passes, gave 58 against 64,
but changes the code that LLVM sees, and we did not time the engine with it.

Loading a cached function imports every module that its code came from. One of Numba's imports SciPy's linear algebra, which cost `export` and `replay` 0.25 s. That module is now left out of the list.

## What is left

The first `score` of a short recording took 56 s on three busy cores, and 133 s of processor time. So four cores cannot do it in under 33 s, and the job that compiles `visit` takes 47 to 49 s by itself.
Four fifths of that is spent on its 600 functions one at a time, mostly in Numba's own Python, where no line has 2%.

To share `visit` among processes, they would have to exchange compiled parts. We did not build that: Numba's names for functions and records hold counters of their process, so parts from two processes could be linked to the wrong code.
