# Reading a wide region

An edge from 120° to -70° may be 190° of Europe or 170° of the Pacific. RFC 7946 says the first, and people who type a box mean the
second. We had let the winding decide, as the RFC's right-hand rule would. But shapefiles wind the other way, so their wide regions
were read inside out, with no error.

| option | outcome |
| --- | --- |
| Always as written | Breaks the commonest hand-made case, 170° to -170°. |
| Always the short way | Turns a world box from -179° to 179° into a sliver. |
| The winding of the file's other rings | Wrong for a file that is pasted together from two sources, and no help for one region. |
| Refuse what is in doubt | Safe, but refuses files that are valid and worked. |
| **By shape alone** | Kept: the short way if the edge is then at most 90°, or the ring lies in the Pacific, unless that leaves a sliver. |

Eleven boxes are tested in both windings. That still read a box such as -120° to 120° against the RFC, so what is plausible both ways is
[now refused](bugs/wide-box-inside-out.md).

## Memory

Every process holds the registry, and held each vertex as a list of two floats. It now keeps the stored bytes, and only a scorer on duty
makes shapes of them. The stored format did not change. Ten regions of 50,000 vertices added 1,619 MiB to an `up` cluster of 22 processes,
and now add 448 MiB (one run each). About half of that is the bytes, at 19 a vertex in each process.

## How a long edge is read

An edge that spans more than 180° as written is read
as written where the short way round would leave only a sliver, as with a box from -179° to 179°, or
[a strip taller than any airspace](bugs/pacific-region-inverted.md). It is read the short way if the
ring would otherwise cross itself, or if that makes it at most 30° long, or at most 90° in a ring that
then winds anticlockwise. What is left could mean either, as a box from -120° to 120° does, and is
refused: give each long edge a vertex in its middle.
