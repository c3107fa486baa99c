"""Just after a reshard, `/v1/traffic` leaves out aircraft whose verdicts stand, and is not delayed.

Aircraft go out of hearing one after another. `--control` leaves out the reshard.
"""

import json
import time

from harness import Cluster, Operator, Run, Sky, beast_connection, in_background, main, sites

AIRCRAFT, EVERY_S, SECONDS = 70, 0.5, 40


def test(run: Run) -> None:
    cluster = Cluster(run, listed := sites(3))
    operator, token = Operator(cluster), cluster.command("token", "atc").strip()
    link, sky = beast_connection(run, cluster.feed[0], listed[0].uuid), Sky(AIRCRAFT)

    def play() -> None:
        since = sky.start
        while since < sky.start + SECONDS:
            time.sleep(0.1)
            messages = sky.between(since, since := time.time())
            gone = (since - sky.start - 5) / EVERY_S
            link.sendall(sky.as_beast(m for m in messages if m.frame[3] >= gone))

    playing = in_background(play)
    time.sleep(12)
    if not run.control:
        in_background(cluster.command, "reshard", 3)
    wrong, answers = [], 0
    while playing.is_alive():
        time.sleep(0.25)
        answer = json.load(cluster.get("/v1/traffic", token))
        now = answer["time"]
        standing = {v["aircraft"] for v in operator.verdicts if now - 9 < v["time"] < now - 4}
        missing = standing - {verdict["aircraft"] for verdict in answer["verdicts"]}
        answers += 1
        if missing and not answer["delayed"]:
            wrong.append(len(missing))
    run.check(
        not wrong,
        "/v1/traffic has each aircraft with a verdict under 10 s old, or says that it is delayed",
        f"{len(wrong)} of {answers} answers lacked up to {max(wrong, default=0)} aircraft",
    )


main(test)
