"""On a line that is too slow for the verdict stream, old verdicts come with `delayed: false`.

`watch --verdicts` says nothing either. The control's lines carry twice the stream's rate.
"""

import json
import time

from harness import CONTROL, Cluster, Stream, box, main, require, wait_until
from link import Link

SLOW_S = 60


def check() -> list[str]:
    with Cluster.up([box("op")], duration_s=150, aircraft=50, attacks_per_minute=0) as cluster:
        token, links = cluster.token("op"), [Link(cluster.api[0]), Link(cluster.api[0])]
        cluster.feed()
        stream = Stream(links[0].url + "/v1/verdicts", token)
        cluster.spawn("watch", "--verdicts", "--api", links[1].url, "--token", token, out="watch")
        wait_until(stream.verdicts, 60, "verdicts")
        time.sleep(10)
        before = links[0].carried
        time.sleep(10)
        rate = (links[0].carried - before) / 10
        for link in links:
            link.bytes_per_s = rate * (2 if CONTROL else 0.5)
        print(f"The stream is {rate / 1e3:.0f} kB/s; the lines carry {link.bytes_per_s / 1e3:.0f}.")

        errors, printed = cluster.root / "watch.err", cluster.root / "watch"
        told, began, unwarned_s = len(errors.read_text()), time.time(), 0.0
        while time.time() < began + SLOW_S:
            time.sleep(1)
            newest = max(json.loads(v)["time"] for v in printed.read_text().split("\n")[-50:-1])
            if "Delayed" not in errors.read_text()[told:].strip().rpartition("\n")[2]:
                unwarned_s = max(unwarned_s, time.time() - newest)
        require(not stream.ended, "the stream ended")

        statuses = [event for event in stream.of("status") if event.at > began]
        false = [e for e in statuses if not e.data["delayed"] and e.at - e.data["time"] > 5]
        broken = []
        if false:
            worst = max(false, key=lambda event: event.at - event.data["time"])
            broken.append(
                f"{len(false)} of {len(statuses)} statuses said `delayed: false` while the client "
                f"was over 5 s behind; at {worst.at - worst.data['time']:.0f} s, {worst.data}"
            )
        if unwarned_s > 7:
            broken.append(f"`watch` was {unwarned_s:.0f} s behind, and had reported no trouble")
        return broken


main(check)
