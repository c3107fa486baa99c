"""What a run leaves in its folder. The checker reads nothing else.

| file                   | holds                                                           |
| ---------------------- | --------------------------------------------------------------- |
| `faults.jsonl`         | a `Fault` a line                                                |
| `messages.parquet`     | the truth about every message transmitted                       |
| `sent-*.parquet`       | every reception that a feeder wrote, with when and to which     |
| `connections-*.jsonl`  | the feeders' connections                                        |
| `verdicts-*.jsonl.zst` | one client's `verdicts` events, with the time that each arrived |
| `late-*.jsonl.zst`     | the same for its `late` events                                  |
| `status-*.jsonl.zst`   | for its `status` events                                         |
| `lost-*.jsonl.zst`     | for its `lost` events                                           |
| `tracks-*.jsonl.zst`   | for its `tracks` events                                         |
| `alerts-*.jsonl.zst`   | and for its alerts                                              |
| `pauses-*.jsonl.zst`   | each time that an open stream gave no sign of life for a second |
| `visits-*.jsonl.zst`   | each of its requests for a stream, and how long that lasted     |
| `refusals-*.jsonl.zst` | answers to it that were neither 200 nor 503                     |
| `resumed.jsonl`        | how soon alert streams that began at an old cursor were served  |
| `tokens.json`          | each operator's token                                           |
| `hooked.json`          | the operators that have a webhook                               |
| `hooks.json`           | the address and the secret of each                              |
| `posts.jsonl`          | each request to one                                             |
| `memory.jsonl`         | the size of each local node, once a second                      |
| `export-*.parquet`     | what `skywatch export receptions` gave at the end               |
| `archived.parquet`     | the ids in each local archiver's files, and when each was saved |
| `replay.json`          | a list of `Replay`                                              |

The checker adds `scratch/`, which may be a link to another disk, and `broken/`, with the rows that
break each promise. If any does, the export and the truth are put there too, so that folder is
enough for `skywatch score broken/recording.parquet --receivers broken/receivers.csv`.
"""

import msgspec

FLOOD = "flood"
"""The fault, and its receiver, that overload the cluster. Nothing is promised about its frames."""
FLOOD_ADDRESSES = range(0xFFFF00, 0x1000000)
MOVED = {"feed": "feed-addresses.txt", "api": "api-addresses.txt"}
"""Where feeders and clients find the addresses that `status` lists, once machines have changed."""


class Fault(msgspec.Struct):
    """Times are Unix seconds, on the clock of the machine that ran the feeders and clients."""

    name: str
    began: float
    ended: float = 0.0  # when the last repair was made
    crashed: list[tuple[str, float]] = []  # feed addresses, and when each stopped for good
    outage: tuple[float, float] | None = None  # while there was no majority
    mute: bool = False  # no gateway was left to tell of the outage
    hushed: list[str] = []  # URLs of gateways that were frozen, or cut off from their clients
    cut_off: list[str] = []  # URLs of gateways that were cut from their peers throughout
    sick: list[str] = []  # feed addresses of the ingest nodes that were harmed in any way
    absent: list[tuple[float, float]] = []  # while an ingest node was down, frozen or cut off
    several: bool = False  # more than one machine, or data centre, was harmed at a time
    datacenter: bool = False  # a whole one was lost, or the fault is held to the same figures
    ingest_only: bool = False  # no other role was harmed
    harmless: bool = False  # it excuses no lateness
    called_ready: bool = False  # `status` exited 0 while a node was down
    recovered: bool = True  # `status` exited 0 afterwards, with no help
    ready: float | None = None  # when it did


class Replay(msgspec.Struct):
    what: str
    asked: int
    code: int
    errors: str
    verdicts: list[msgspec.Raw]


def append(path, value):
    with path.open("ab") as file:
        file.write(msgspec.json.encode(value) + b"\n")


def read_faults(path):
    return msgspec.json.Decoder(Fault).decode_lines(path.read_bytes()) if path.exists() else []
