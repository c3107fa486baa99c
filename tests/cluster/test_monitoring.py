"""A real Prometheus scrapes a cluster as the manual says, and fires the rules that we ship."""

import contextlib
import json
import re
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from skywatch.base.children import dying_with_parent
from tests.cluster.test_machines import Fleet, get, operator_context
from tests.support.cluster import skywatch, uuid_of, wait_until, write_inputs

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")
DEPLOY = Path(__file__).parents[2] / "src/skywatch/deploy"
RULES = str(DEPLOY / "prometheus-rules.yml")


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    receivers, operators = write_inputs(folder := tmp_path_factory.mktemp("monitored"))
    with contextlib.ExitStack() as stack:
        fleet = Fleet(folder, stack)
        hosts = [f"{fleet.address(f'm{n}', n)}@dc{n}" for n in (1, 2, 3)]
        inputs = "--receivers", receivers, "--operators", operators
        skywatch("init", *hosts, "--out", folder, *inputs)
        for name in ("m1", "m2", "m3"):
            fleet.serve(name)
        fleet.running["m1"].wait_ready()
        yield fleet


@pytest.mark.cluster
def test_probes_are_open_and_the_newest_token_can_only_scrape(fleet):
    def allowed(token):
        def is_allowed(path):
            with contextlib.suppress(urllib.error.HTTPError):
                return get(f"https://127.0.0.2:{fleet.port}/{path}", operator_context(fleet), token)

        paths = "live ready health metrics clocks layout machine cluster summary"
        return " ".join(filter(is_allowed, paths.split()))

    assert allowed("") == "live ready"
    old, new = (fleet.running["m1"].run("tokens", "scrape").stdout.strip() for _ in range(2))
    assert "metrics" in allowed(new) and "metrics" not in allowed(old)
    wait_until(lambda: allowed(new) == "live ready health metrics")  # 503 while a layout is new
    assert allowed(old) == allowed(fleet.running["m1"].token()) == "live ready"


@contextlib.contextmanager
def prometheus(fleet, folder):
    """Gives a function that runs a query."""
    (folder / "token").write_text(fleet.running["m1"].run("tokens", "scrape").stdout)
    job = {
        "job_name": "skywatch",
        "scrape_interval": "5s",
        "scheme": "https",
        "tls_config": {"ca_file": str(fleet.folder / "m1/tls/ca.pem")},
        "bearer_token_file": "token",
        "static_configs": [{"targets": [f"127.0.0.{n}:{fleet.port}" for n in (1, 2, 3)]}],
    }
    settings = {"rule_files": [RULES], "scrape_configs": [job]}
    (folder / "prometheus.yml").write_text(json.dumps(settings))
    address = f"127.0.0.9:{fleet.port}"

    def query(text):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(text)}"
        with contextlib.suppress(OSError), urllib.request.urlopen(url) as answer:
            return json.load(answer)["data"]["result"]

    command = ["prometheus", f"--web.listen-address={address}"]
    command += ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with subprocess.Popen(command, cwd=folder, preexec_fn=dying_with_parent()) as server:
        try:
            yield query
        finally:
            server.kill()


@pytest.mark.cluster
def test_the_rules_fire_for_lost_receivers_a_lost_data_centre_and_late_verdicts(fleet, tmp_path):
    def firing():
        labels = (each["metric"] for each in query('ALERTS{alertstate="firing"}'))
        return {each["alertname"] + each.get("datacenter", "") for each in labels}

    with prometheus(fleet, tmp_path) as query:
        host, _, port = fleet.running["m1"].status()["feed"][0].partition(":")
        with socket.create_connection((host, port)) as feeder:
            feeder.sendall(b"\x1a\xe4" + uuid_of("r0").encode())
            wait_until(lambda: query("skywatch:receivers_connected == 1"), 120)
            assert not firing() - {"SkywatchDiskFilling"}
        for panel in json.loads((DEPLOY / "grafana-dashboard.json").read_text())["panels"]:
            assert query(re.sub(r"\$\w+", "1m", panel["targets"][0]["expr"])) is not None
        fleet.running["m1"].stop(signal.SIGKILL)
        wait_until(lambda: firing() >= {"SkywatchReceiversLost", "SkywatchDatacenterLostdc1"}, 120)
        assert "SkywatchVerdictsLate" not in firing()
        for metric in "skywatch_receivers", "skywatch_gateway_lag_seconds":
            wait_until(lambda m=metric: query(f"count(count by (node) ({m})) == 2"), 120)
        unsure = fleet.running["m2"].run("tokens", "scrape", check=False)
        assert unsure.returncode and "the old one may work on m1 " in unsure.stderr
        (tmp_path / "token").write_text(unsure.stdout)
        fleet.running["m3"].stop(signal.SIGKILL)
        wait_until(lambda: firing() >= {"SkywatchVerdictsLate", "SkywatchAlertsStalled"}, 120)
        assert "the storage servers have no leader" in fleet.running["m2"].status()["problems"]


SOUND = {
    "skywatch_ready": "1 1 1 1",
    'skywatch_scorer_lag_seconds{node="scorer-0a"}': "1 1 1 1",
    'skywatch_gateway_lag_seconds{node="gateway-1"}': "1 1 1 1",
    'skywatch_receivers{node="gateway-0",state="calibrated"}': "20 stale",
    'skywatch_receivers{node="gateway-1",state="calibrated"}': "20 20 20 20",
}


@pytest.mark.parametrize(
    ("alert", "series", "values"),
    [
        ("DiskFilling", 'disk_days_until_full{instance="m1"}', "9 8 6 5"),
        ("VerdictsLate", 'gateway_lag_seconds{node="gateway-1"}', "1 1 30 90"),
        ("AlertsStalled", 'alerts_stalled{node="gateway-1"}', "0 0 1 1"),
        ("EngineBug", 'broken_ticks_total{node="scorer-0a"}', "0 0 1 1"),
        ("AreaEventsBug", 'area_event_failures_total{node="dispatcher-a"}', "0 0 1 1"),
        ("Unmeasured", 'gateway_lag_seconds{node="gateway-1"}', "1 1 stale"),
        ("Unmeasured", 'scorer_lag_seconds{node="scorer-0a"}', "1 1 stale"),
        ("ReceiversLost", 'receivers{node="gateway-1",state="calibrated"}', "20 20 5 5"),
    ],
)
def test_a_rule_fires_alone_on_made_up_series(tmp_path, alert, series, values):
    made_up = SOUND | {f"skywatch_{series}": values}
    fired = [{"labels": f'{{alertname="Skywatch{alert}"}}', "value": 1}]
    checks = [
        {"expr": "count by (alertname) (ALERTS)", "eval_time": at, "exp_samples": samples}
        for at, samples in (("110s", []), ("3m", fired))
    ]
    inputs = [{"series": name, "values": each} for name, each in made_up.items()]
    case = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [RULES], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
