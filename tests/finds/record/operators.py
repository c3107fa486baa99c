"""The operators' other requests, and their check: operators.py FOLDER.

While `at_work` is entered, each operator has a flaky webhook, a program that resumes by its acks,
and a console that polls. On leaving, every gateway's history and the archive's files are read.
"""

import contextlib
import http.client
import http.server
import itertools
import json
import random
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import duckdb
from check import Record
from harness import REGIONS, Cluster

Note = Callable[..., None]
_ERRORS = (OSError, http.client.HTTPException)


def ask(
    cluster: Cluster, operator: str, gateway: int, path: str, body: Any = None, timeout_s: float = 3
) -> tuple[int, Any]:
    """The status is 0 if there was no answer."""
    headers = {"Authorization": f"Bearer {cluster.token(operator)}"}
    with (
        contextlib.suppress(*_ERRORS),
        contextlib.closing(cluster.connect(gateway, timeout_s)) as link,
    ):
        link.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        data = (reply := link.getresponse()).read()
        return reply.status, json.loads(data) if reply.status == 200 else data.decode()
    return 0, None


def alerts(
    cluster: Cluster, operator: str, gateway: int, last_id: str, seconds: float
) -> list[Any]:
    headers = {"Authorization": f"Bearer {cluster.token(operator)}"}
    found, until = [], time.time() + seconds
    with contextlib.suppress(*_ERRORS), contextlib.closing(cluster.connect(gateway, 1.5)) as link:
        link.request("GET", "/v1/alerts", None, headers | {"Last-Event-ID": last_id})
        for line in link.getresponse():
            if line.startswith(b"data: ") and line.endswith(b"\n"):
                found.append(json.loads(line[6:]))
            elif time.time() > until:
                break
    return found


def _endpoint(host: str, note: Note) -> http.server.HTTPServer:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = 500 if random.random() < 0.03 else 204
            note("post", self.path[1:], id=self.headers["webhook-id"], status=status, **body)
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: Any) -> None:
            pass

    return http.server.ThreadingHTTPServer((host, 0), Handler)


def _acknowledge(cluster: Cluster, operator: str, note: Note) -> None:
    if found := alerts(cluster, operator, random.randrange(6), "", 0.3):
        note("resumed", operator, seq=found[0]["seq"])
        seq = random.choice(found[:6])["seq"]
        status, _ = ask(cluster, operator, random.randrange(6), "/v1/alerts/ack", {"seq": seq})
        note("ack", operator, seq=seq, status=status)


def _poll(cluster: Cluster, operator: str, note: Note) -> None:
    gateway = random.randrange(6)
    for route in ("traffic", "incidents", "area-events"):
        asked, (status, answer) = time.time(), ask(cluster, operator, gateway, f"/v1/{route}")
        if status == 200 and route == "traffic":
            answer["verdicts"] = [each["id"] for each in answer["verdicts"]]
        elif status == 200 and route == "incidents":
            answer["incidents"] = {each["incident"]: each["state"] for each in answer["incidents"]}
        note(route, operator, asked=asked, gateway=gateway, status=status, answer=answer)
    time.sleep(1)


def _roam(cluster: Cluster, operator: str, note: Note, last_ids: dict[str, str]) -> bool:
    """Take a few events of the verdict stream from any gateway. True if it had caught up."""
    headers = {"Authorization": f"Bearer {cluster.token(operator)}"}
    headers |= {"Last-Event-ID": last_ids[operator]} if operator in last_ids else {}
    left, fields = random.choice([1, 2, 3, 5, 10, 30, 100]), dict[str, str]()
    gateway = random.randrange(6)
    with contextlib.suppress(*_ERRORS), contextlib.closing(cluster.connect(gateway, 1.5)) as link:
        link.request("GET", "/v1/verdicts", None, headers)
        note("roam", operator, status=(reply := link.getresponse()).status)
        while left and (line := reply.readline()).endswith(b"\n"):
            if line.strip():
                name, _, fields[name] = line.decode().rstrip().partition(": ")
                continue
            last_ids[operator], data, left = fields["id"], json.loads(fields["data"]), left - 1
            if fields["event"] != "status":
                note("roamed", operator, got=[x if isinstance(x, str) else x["id"] for x in data])
            elif not data["delayed"]:
                left = min(left, 2)
        return not left and fields["event"] == "status" and not data["delayed"]
    return False


def _look_back(cluster: Cluster, operator: str, gateway: int, note: Note) -> None:
    note("all alerts", operator, alerts=alerts(cluster, operator, gateway, "0", 1.5))
    for route, key in (("incidents", "incident"), ("area-events", "area_event")):
        since, found = 0, {}
        while since is not None:
            status, page = ask(cluster, operator, gateway, f"/v1/{route}?limit=7&since={since!r}")
            note("page", operator, status=status)
            if status != 200:
                break
            since = page["next"]
            found |= {each[key]: each["state"] for each in page[route.replace("-", "_")]}
        note(f"all {route}", operator, found=found)


@contextlib.contextmanager
def at_work(cluster: Cluster) -> Iterator[None]:
    notes, done = list[dict[str, Any]](), threading.Event()

    def note(kind: str, operator: str, **fields: Any) -> None:
        notes.append({"kind": kind, "operator": operator, "at": time.time()} | fields)

    def repeat(job: Callable[[Cluster, str, Note], None], operator: str) -> None:
        while not done.wait(0.05):
            job(cluster, operator, note)

    def roam(operator: str) -> None:
        last_ids: dict[str, str] = {}
        while not (_roam(cluster, operator, note, last_ids) and done.is_set()):
            if random.random() < 0.01:
                done.wait(random.choice([2, 5, 15, 40]))

    endpoint = _endpoint(cluster.outside, note)
    threading.Thread(target=endpoint.serve_forever, daemon=True).start()
    for operator in REGIONS:
        cluster.token(operator)
        url = f"http://{cluster.outside}:{endpoint.server_port}/{operator}"
        cluster.must("webhooks", "add", operator, url, "--area-events")
    for arguments in itertools.product((_acknowledge, _poll), REGIONS):
        threading.Thread(target=repeat, args=arguments, daemon=True).start()
    roamers = [threading.Thread(target=roam, args=(each,), daemon=True) for each in REGIONS]
    for roamer in roamers:
        roamer.start()
    try:
        yield
        done.set()
        for roamer in roamers:
            roamer.join(20)
        for operator, gateway in itertools.product(REGIONS, range(len(cluster.api))):
            _look_back(cluster, operator, gateway, note)
        for kind in ("alerts", "area-events"):
            cluster.must("export", kind, "--out", cluster.folder / f"{kind}.parquet")
    finally:
        done.set()
        endpoint.shutdown()
        (cluster.folder / "operators.json").write_text(json.dumps(notes))


# ---------------------------------------------------------------- the check

Notes = dict[str, list[dict[str, Any]]]  # one operator's, by kind
Broken = Iterator[tuple[str, Any]]


def _check_webhooks(notes: Notes, truth: list[Any]) -> Broken:
    accepted, bodies = defaultdict[str, list[Any]](list), dict[str, Any]()
    for post in notes["post"]:
        if bodies.setdefault(post["id"], post["data"]) != post["data"]:
            yield "C9 one webhook-id with two bodies", post["id"]
        own = accepted[post["type"].partition(".")[0]]
        if post["data"]["seq"] > len(own) + 1:
            yield "C9 posted out of order", post["id"]
        elif post["data"]["seq"] > len(own) and post["status"] == 204:
            own.append(post["data"])
    if accepted["incident"] != truth[: len(accepted["incident"])]:
        yield "C9 posts differ from the stream", None
    ended = max(each["at"] for each in notes["traffic"])
    for alert in truth[len(accepted["incident"]) :]:
        if alert["issued"] < ended - 15:
            yield "C9 never posted", alert["seq"]
    states, last = defaultdict[str, list[str]](list), dict[str, Any]()
    for event in accepted["area_event"]:
        states[event["area_event"]].append(event["state"])
        last[event["area_event"]] = event
    for name, told in states.items():
        if told not in (["opened"], ["opened", "ended"]):
            yield "C12 not opened once, then ended once", (name, told)
    latest = {alert["incident"]: alert for alert in truth}
    for name in {alert["area_event"] for alert in latest.values()} - {None}:
        members = [alert for alert in latest.values() if alert["area_event"] == name]
        if name not in states:
            yield "C12 an event that was never posted", name
        elif last[name]["state"] == "ended" and not last[name]["merged_into"]:
            if any(each["spoofed_until"] > last[name]["issued"] for each in members):
                yield "A13 an ended event has an aircraft that is suspect", name
            if len(members) > last[name]["incident_count"]:
                yield "A14 an event counts too few incidents", name


def _check_acks(notes: Notes) -> Broken:
    sure = tried = 0
    for each in sorted(notes["resumed"] + notes["ack"], key=lambda each: each["at"]):
        if each["kind"] == "ack":
            tried = max(tried, each["seq"])
            sure = max(sure, each["seq"] if each["status"] == 200 else 0)
        elif not sure < each["seq"] <= tried + 1:
            yield "A4 did not resume after the last ack", (each["seq"], sure, tried)


def _check_history(notes: Notes, truth: list[Any]) -> Broken:
    for kind, own in notes.items():
        for each in own:
            if each.get("status", 0) not in (0, 200, 204, 503) and kind != "post":
                yield "C6 an unexpected status", (kind, each["status"], each.get("answer"))
    for each in notes["all alerts"]:
        if each["alerts"] != truth[: len(each["alerts"])]:
            yield "A1 gateways differ", None
    states = {alert["incident"]: alert["state"] for alert in truth}
    for each in notes["all incidents"]:
        if each["found"] != states:
            yield (
                "A11 history differs from the alerts",
                set(each["found"].items()) ^ {*states.items()},
            )


def _check_polls(notes: Notes, truth: list[Any], record: Record, operator: str) -> Broken:
    """An answer that is not `delayed` must have all that was issued 4 s before."""
    start = record.facts["start"]
    for poll in notes["incidents"]:
        if poll["status"] == 200 and not poll["answer"]["delayed"]:
            owed = {a["incident"] for a in truth if a["issued"] < poll["asked"] - 4}
            if operator == "all" and (missing := owed - {*poll["answer"]["incidents"]}):
                yield "A11 an incident is not listed", (round(poll["asked"] - start, 1), missing)
    for poll in notes["traffic"] * (operator == "all"):
        if poll["status"] == 200 and not (poll["answer"]["delayed"] or poll["answer"]["partial"]):
            asked, answered = poll["asked"] - start, poll["at"] - start
            owed = record.rows(f"""
                select distinct aircraft from stored where seq is not null and not outvoted
                and lat is not null and time > {answered} - 9.5 and issued < {asked} - 2.5""")
            shown = {each[:6] for each in poll["answer"]["verdicts"]}
            if missing := {each["aircraft"] for each in owed} - shown:
                yield "C3 traffic lacks aircraft", (round(asked, 1), len(missing), len(shown))


def _check_roaming(notes: Notes, record: Record, operator: str) -> Broken:
    """It must get what a steady client got, each aircraft's in the same order."""
    client = record.one(f"select min(client) from got where operator = '{operator}'")
    steady = record.rows(f"""
        select id, n, i from got where client = '{client}'
        union all select aircraft, n, 0 from lost where client = '{client}' order by n, i""")
    sequences = defaultdict[str, tuple[list[str], list[str]]](lambda: ([], []))
    roamed = [each for note in notes["roamed"] for each in note["got"]]
    for side, ids in enumerate(([each["id"] for each in steady], roamed)):
        for each in ids:
            sequences[each[:6] + " late" * ("late" in each)][side].append(each)
    for name, (expected, got) in sequences.items():
        if client and expected != got:
            yield "C1 a roaming client got another stream", (name, len(expected), len(got))


def _check_archive(folder: Path) -> Broken:
    """The documented views of each archiver's files, against the exports."""
    for segments in folder.glob("cluster/**/archiver-*/segments"):
        if not any(segments.glob("*/????????/verdicts-*.parquet")):
            continue
        db = duckdb.connect(config={"threads": 2})
        db.execute(f"""
            create view r as from '{segments}/*/????????/receptions-*.parquet';
            create view v as from '{segments}/*/????????/verdicts-*.parquet';
            create view receptions as select r.* exclude (own_frame),
              coalesce(r.own_frame, v.frame) as frame from r left join v using (message);
            create view verdicts as select v.* replace (coalesce(v.receptions, used.ids, []) as receptions)
              from v left join (select message, list(id order by id) as ids from r where used
                                group by message) used using (message);
            create view exported as from '{folder}/exported.parquet';
            create view stored as from '{folder}/stored.parquet'""")
        queries = {
            "S8 a reception twice": "select id from receptions group by 1 having count(*) > 1",
            "S8 a verdict twice": "select id from verdicts group by 1 having count(*) > 1",
            "S8 a reception with no frame": "select id from receptions where frame is null",
            "S8 a reception differs": """select id from receptions a join exported b using (id)
                where a.frame != b.frame or a.signal != b.signal or a.receiver != b.receiver""",
            "S8 a verdict differs": """select id from verdicts a left join stored b using (id)
                where list_sort(a.receptions) is distinct from list_sort(b.receptions)
                or a.verdict != b.verdict or lower(hex(a.frame)) != b.frame""",
            "S6 a reception is not archived": """select id from exported anti join receptions using (id)
                where server_time < (select max(server_time) from exported) - 150""",
        }
        for name, query in queries.items():
            yield from (
                (name, (segments.parent.name, *row)) for row in db.execute(query).fetchall()
            )


def _check(record: Record) -> Broken:
    everyone = defaultdict[str, Notes](lambda: defaultdict(list))
    for each in json.loads((record.folder / "operators.json").read_text()):
        everyone[each["operator"]][each["kind"]].append(each)
    for operator, notes in everyone.items():
        truth = max((each["alerts"] for each in notes["all alerts"]), key=len)
        print(operator, len(truth), "alerts;", {kind: len(own) for kind, own in notes.items()})
        checks = itertools.chain(
            _check_webhooks(notes, truth),
            _check_acks(notes),
            _check_roaming(notes, record, operator),
            _check_history(notes, truth),
            _check_polls(notes, truth, record, operator),
        )
        yield from ((name, (operator, what)) for name, what in checks)
        query = (
            f"select count(*) from '{record.folder}/alerts.parquet' where '{operator}' in operators"
        )
        if (exported := record.one(query)) != len(truth):
            yield "S11 the export's alerts differ", (operator, exported, len(truth))
    yield from _check_archive(record.folder)


def report(record: Record, show: int = 3) -> int:
    broken = defaultdict[str, list[Any]](list)
    for name, what in _check(record):
        broken[name].append(what)
    for name, found in broken.items():
        print(f"{name}: expected 0, got {len(found)}", *found[:show], sep="\n    ")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(report(Record(Path(sys.argv[1]))))
