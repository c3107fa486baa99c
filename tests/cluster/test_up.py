"""`up`, `status`, `start` and the administrator's commands, on real processes."""

import json
import shutil
import signal
import socket
import urllib.error
import urllib.request
from pathlib import Path

import psutil
import pytest

from skywatch.cluster.config import CONFIG_FILE, LOCK_FILE, Role, load_config
from skywatch.cluster.supervision.control import ask
from tests.support.cluster import (
    Cluster,
    is_gone,
    skywatch,
    uuid_of,
    wait_until,
    write_inputs,
    write_operators,
    write_receivers,
)

pytestmark = pytest.mark.cluster
LOWEST_PRIORITY = 19


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("up")
    with Cluster.up(folder / "cluster", *write_inputs(folder), "--no-restart") as cluster:
        yield cluster


@pytest.fixture
def cluster(running):
    running.wait_ready()
    return running


def answer_to(url, token):
    request = urllib.request.Request(
        f"{url}/v1/alerts", headers={"Authorization": f"Bearer {token}"}
    )
    try:
        with urllib.request.urlopen(request, timeout=30) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def may_feed(address, receiver):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=2) as feed:
        feed.sendall(b"\x1a\xe4" + uuid_of(receiver).encode())
        try:
            while feed.recv(100):
                pass
        except TimeoutError:
            return True
        except ConnectionError:
            pass
    return False


def test_status_lists_every_process(cluster):
    nodes = cluster.status(watchers=True)["nodes"]
    assert {node["role"] for node in nodes} == {*Role, "watcher"}
    assert len({node["machine"] for node in nodes}) == 3
    children = psutil.Process(cluster.process.pid).children(recursive=True)
    assert sorted(node["pid"] for node in nodes) == sorted(child.pid for child in children)
    folders = [Path(node["data_dir"]) for node in nodes if node["data_dir"]]
    assert len(set(folders)) == len(folders)
    assert all(each.is_dir() and each.is_relative_to(cluster.folder) for each in folders)
    assert "Ready" in cluster.run("status").stdout


def test_a_watcher_that_is_frozen_is_shown_and_one_that_is_killed_is_replaced(cluster):
    def pids():
        nodes = cluster.status(watchers=True)["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["role"] == "watcher"}

    for name, pid in (before := pids()).items():
        (process := psutil.Process(pid)).suspend()
        assert f"{name}: frozen" in cluster.status()["problems"]
        process.kill()
        cluster.start(name)
    wait_until(lambda: len({*pids().values()} - {*before.values()}) == len(before) > 1)
    cluster.wait_ready()


def test_background_work_gives_way_to_the_verdicts_path(cluster):
    niceness = {node["role"]: psutil.Process(node["pid"]).nice() for node in cluster.nodes()}
    live = max(niceness[role] for role in (Role.STORAGE, Role.INGEST, Role.SCORER, Role.GATEWAY))
    assert live < min(niceness[Role.LEARNER], niceness[Role.ARCHIVER]) or live == LOWEST_PRIORITY


def test_a_frozen_node_or_supervisor_is_not_ready_but_is_listed(cluster):
    (pid,) = cluster.signal(signal.SIGSTOP, "learner-b")
    done = cluster.run("status", "--json", check=False)
    assert (done.returncode, "learner-b: frozen" in done.stdout) == (1, True)
    cluster.process.send_signal(signal.SIGSTOP)
    status = cluster.status()
    cluster.process.send_signal(signal.SIGCONT)
    cluster.signal(signal.SIGCONT, "learner-b")
    assert not status["ready"]
    assert {node["name"]: node["pid"] for node in status["nodes"]}["learner-b"] == pid


def test_a_machine_stays_down_until_started_and_needs_none_of_its_files(cluster):
    token, nodes = cluster.token(), cluster.nodes(machine="m1")
    names = [node["name"] for node in nodes]
    cluster.kill(*names)
    for node in nodes:
        if node["data_dir"]:
            shutil.rmtree(node["data_dir"])
    status = cluster.status()
    assert not status["ready"]
    assert [node["name"] for node in status["nodes"] if node["pid"] is None] == names
    cluster.start(*names)
    assert {answer_to(url, token) for url in cluster.wait_ready()["api"]} == {200}


def test_operators_and_tokens_come_and_go_without_a_restart(cluster, tmp_path):
    pids, urls = [node["pid"] for node in cluster.nodes()], cluster.status()["api"]
    assert "no operator with the id 'new'" in cluster.run("token", "new", check=False).stderr
    cluster.run("operators", "add", write_operators(tmp_path / "more.geojson", ["new"]))
    first, second = cluster.token("new"), cluster.token("new")
    assert {answer_to(url, second) for url in urls} == {200}
    cluster.run("tokens", "revoke", first)
    wait_until(lambda: {answer_to(url, first) for url in urls} == {401})
    assert answer_to(urls[0], second) == 200
    cluster.run("operators", "revoke", "new")
    wait_until(lambda: {answer_to(url, second) for url in urls} == {401})
    assert [node["pid"] for node in cluster.nodes()] == pids


def test_receivers_come_and_go_without_a_restart(cluster, tmp_path):
    feed = cluster.status()["feed"][0]
    assert not may_feed(feed, "late")
    cluster.run("receivers", "add", write_receivers(tmp_path / "more.csv", ["late"]))
    wait_until(lambda: may_feed(feed, "late"))
    cluster.run("receivers", "revoke", "late")
    wait_until(lambda: not may_feed(feed, "late"))


def test_the_list_and_the_metrics_say_which_receivers_are_used(cluster):
    listed = " ".join(cluster.run("receivers", "list").stdout.split())
    assert "r0 yes no It is not connected." in listed
    config, counted = load_config(cluster.folder), b'state="disconnected",used="no"} 3.0'
    wait_until(lambda: counted in ask(config, "GET", "/metrics", 30))


def test_no_secret_reaches_a_file_or_the_metrics(cluster):
    token, status = cluster.token(), cluster.status()
    assert answer_to(status["api"][0], token) == 200
    assert may_feed(status["feed"][0], "r0")
    machine = load_config(cluster.folder).own_machine
    with urllib.request.urlopen(f"http://{machine.address(machine.port)}/metrics") as response:
        metrics = response.read()
    assert b"skywatch_ready " in metrics
    assert b'process_cpu_seconds_total{node="ingest-0"}' in metrics
    files = [path.read_bytes() for path in cluster.folder.rglob("*") if path.is_file()]
    for secret in (token, uuid_of("r0")):
        assert not any(secret.encode() in content for content in (metrics, *files))


def stop_with(cluster, number):
    nodes = cluster.nodes()
    cluster.signal(signal.SIGSTOP, "learner-b")
    code = cluster.stop(number)
    wait_until(lambda: all(is_gone(node["pid"]) for node in nodes))
    assert [node["pid"] for node in cluster.nodes()] == [None] * len(nodes)
    return code


def test_no_process_outlives_up_and_it_carries_on_afterwards(cluster):
    before, token = cluster.status(), cluster.token()
    stop_with(cluster, signal.SIGKILL)
    cluster.launch()
    after = cluster.wait_ready()
    assert (after["feed"], after["api"]) == (before["feed"], before["api"])
    assert answer_to(after["api"][0], token) == 200
    assert stop_with(cluster, signal.SIGINT) == 0


def test_up_names_the_receivers_that_a_shorter_file_revokes(running):
    running.stop()
    write_receivers(running.folder.parent / "receivers.csv", ["r0"])
    running.launch()
    running.wait_ready()
    (line,) = {line for line in running.log_text().splitlines() if "revoking" in line}
    assert "revoking 2 receivers" in line and "r1 r2" in line


def test_status_of_a_folder_with_no_cluster_is_still_json(tmp_path):
    done = skywatch("status", "--json", "--dir", tmp_path, check=False)
    assert done.returncode == 1
    assert '"nodes":[]' in done.stdout


def test_a_command_for_a_stopped_copy_does_not_change_the_original(cluster, tmp_path):
    (tmp_path / "run").mkdir()
    for name in (CONFIG_FILE, LOCK_FILE):
        shutil.copy(cluster.folder / name, tmp_path / name)
    refused = skywatch("retention", "--days", 1, "--dir", tmp_path, check=False)
    assert refused.returncode and "a copy of it runs" in refused.stderr
    assert skywatch("status", "--dir", tmp_path, check=False).returncode
    assert "Everything is kept" in cluster.run("retention").stdout


def test_the_list_of_receivers_is_filtered_and_given_as_json(cluster):
    lines = cluster.run("receivers", "list", "r[01]", "--used", "no", "--json").stdout.splitlines()
    assert [json.loads(line)["id"] for line in lines] == ["r0", "r1"]
    assert not cluster.run("receivers", "list", "--state", "calibrated", "--json").stdout


def test_the_audit_log_names_who_made_and_revoked_a_token_and_holds_no_secret(cluster, monkeypatch):
    monkeypatch.setenv("SKYWATCH_ACTOR", "on-call")
    operator = cluster.run("operators", "list").stdout.splitlines()[1].split()[0]
    terms = "--name", "=wall", "--role", "read", "--expires", "90d"
    token = cluster.run("token", operator, *terms).stdout.strip()
    listed = json.loads(cluster.run("tokens", "list", "--json").stdout.splitlines()[-1])
    assert (listed["name"], listed["roles"]) == ("=wall", ["read"])
    cluster.run("tokens", "revoke", token)
    lines = cluster.run("audit", "--actor", "on-call@", "--format", "json").stdout.splitlines()
    told = [(record["action"], record["subjects"]) for record in map(json.loads, lines)]
    assert told == [("token.made", [listed["id"]]), ("token.revoked", [listed["id"]])]
    table = cluster.run("audit", "--format", "csv").stdout
    assert "receiver.added" in table
    assert "\"'=wall, read" in table
    assert token not in table


def test_a_newcomer_that_is_not_connected_is_listed_as_on_probation(cluster):
    code = cluster.run("joining", "invite").stdout.strip()
    url, site = f"{cluster.status()['api'][0]}/v1/join", b'{"lat": 60, "lon": 25, "alt_m": 30}'
    request = urllib.request.Request(url, site, {"Authorization": f"Bearer {code}"})
    with urllib.request.urlopen(request, timeout=30) as response:
        name = json.load(response)["id"]
    listing = "receivers", "list", "--state", "probation", "--json"
    listed = json.loads(cluster.run(*listing).stdout)
    assert (listed["id"], listed["state"], listed["on_probation"]) == (name, "disconnected", True)
    cluster.run("receivers", "revoke", name)
    assert not cluster.run(*listing).stdout
