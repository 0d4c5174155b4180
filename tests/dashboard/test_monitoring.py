"""The overview and the metrics on a running cluster."""

import json
import os
import re
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request
import webbrowser
from collections import Counter
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from nodelease import Client
from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.protocol.version import VERSION
from nodelease.verify.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(4, 1)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 4)
        client.wait_for_pilot("tomo", timeout_s=60)
        client.request_urgent(["sleep", "600"], id="scan", nodes=1, deadline_s=60, walltime_s=600)
        cluster.tokens = {role: client.create_token("nobody", role)[0] for role in ("viewer", "user")}
    cluster.endpoints = tomllib.loads(cluster.client_config_path.read_text())["endpoints"]
    return cluster


def read_url(cluster, url, role="viewer"):
    """Return the status and the body."""
    tls_directory = load_site_config(cluster.site_config_path).tls_directory
    context = ssl.create_default_context(cafile=Path(tls_directory, "ca.pem"))
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    headers = {"Authorization": f"Bearer {cluster.tokens[role]}"} if role else {}
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def wait_for_body(cluster, url):
    return wait_until(lambda: (answer := read_url(cluster, url))[0] == 200 and answer[1], 60, url)


def test_every_replica_serves_the_overview_and_the_metrics(cluster):
    samples = []
    for endpoint in cluster.endpoints:
        assert read_url(cluster, f"{endpoint}/", role=None)[0] == 200
        assert read_url(cluster, f"{endpoint}/v1/overview", role=None)[0] == 401
        assert read_url(cluster, f"{endpoint}/metrics", role=None)[0] == 401
        assert read_url(cluster, f"{endpoint}/v1/overview", role="user")[0] == 200
        assert read_url(cluster, f"{endpoint}/dashboard/v1/status", role=None)[0] == 401
        overview = json.loads(wait_for_body(cluster, f"{endpoint}/v1/overview"))
        assert [owner for _, _, owner, _ in overview["nodes"]].count("pilot:tomo") == 3
        families = text_string_to_metric_families(wait_for_body(cluster, f"{endpoint}/metrics"))
        samples += [sample for family in families for sample in family.samples]

    assert [s.value for s in samples if s.name == "nodelease_urgent_available_nodes"] == [3]


def read_metrics(cluster):
    """Return the sum over the replicas of each sample, by its name and its labels' values."""
    values = Counter()
    for endpoint in cluster.endpoints:
        for family in text_string_to_metric_families(wait_for_body(cluster, f"{endpoint}/metrics")):
            for sample in family.samples:
                values[sample.name, *sample.labels.values()] += sample.value
    return values


def test_metrics_count_each_answer_once_and_report_a_dead_store_member(cluster):
    with Client(cluster.client_config_path) as client:
        for _ in range(2):  # The second is a retry.
            refusal = client.request_urgent(["true"], id="large", nodes=5, deadline_s=60, walltime_s=60)
        assert refusal.status == "refused"
        # The grant is answered after a second even if no node has reported its start.
        wait_until(lambda: "started" in client.get_urgent("scan").timeline, 60, "the start of the command")
        [start_latency_s] = [r.timeline["started"] for r in client.list_urgent() if r.status == "granted"]
        members = [process for process in cluster.list_processes() if process.role == "store"]
        member = next(process for process in members if not process.is_leader)
        os.kill(member.pid, signal.SIGKILL)
        expected_values = {
            ("nodelease_urgent_refusals_total",): 1,
            ("nodelease_urgent_start_latency_seconds_count",): 1,
            ("nodelease_urgent_start_latency_seconds_sum",): start_latency_s,
            **{("nodelease_store_member_up", m.name): 0 if m is member else 3 for m in members},
        }
        wait_until(lambda: expected_values.items() <= read_metrics(cluster).items(), 60, "the metrics")
        assert f"store member {member.name} is down" in client.get_status().warnings[0]
    metrics = read_metrics(cluster)
    expiry_time = metrics["nodelease_certificate_expiry_timestamp_seconds", "scheduler/scheduler1.pem"]
    assert 790 < (expiry_time - time.time()) / 86400 < 825
    rules = (Path(__file__).parents[2] / "deploy" / "prometheus-alerts.yml").read_text()
    text = "".join(wait_for_body(cluster, f"{endpoint}/metrics") for endpoint in cluster.endpoints)
    assert set(re.findall(r"nodelease_\w+", rules)) <= set(re.findall(r"# TYPE (\w+)", text))


def test_commands_show_a_node_the_dashboard_and_an_expiring_token(cluster, capfd, monkeypatch, tmp_path):
    def run(*arguments, config_path=cluster.client_config_path):
        assert run_command([*arguments, "--config", str(config_path)]) == 0
        return capfd.readouterr().out

    [node] = json.loads(run("node", "list", "--json", "--owner", "urgent:scan"))
    assert node["version"] == VERSION
    assert re.search(r"SLOTS +GPUS +MEMORY +VERSION", run("node", "list"))
    assert re.search(
        r"owner: +urgent:scan\n.*pilot:tomo.*for urgent:scan", run("node", "show", node["name"]), re.S
    )

    opened_urls = []
    monkeypatch.setenv("DISPLAY", ":0")
    monkeypatch.setattr(webbrowser, "open", opened_urls.append)
    text = run("dashboard")
    assert f"The dashboard is at {opened_urls[0]}" in text and "ca.pem" in text
    assert read_url(cluster, opened_urls[0], role=None)[0] == 200

    secret = json.loads(run("token", "create", "nobody", "--lifetime", "3d", "--json"))["token"]
    config_path = tmp_path / "user.toml"
    config_path.write_text(
        re.sub('token = ".*"', f'token = "{secret}"', cluster.client_config_path.read_text())
    )
    assert "warning: your token expires on" in run("status", config_path=config_path)
    assert "warning" not in run("status")


def test_status_watch_repeats_until_interrupted(cluster):
    command = [sys.executable, "-m", "nodelease", "status", "--watch", "--config", cluster.client_config_path]

    def restore_sigint():  # A shell ignores it in background jobs.
        signal.signal(signal.SIGINT, signal.SIG_DFL)

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, preexec_fn=restore_sigint) as process:
        lines = (line for line in process.stdout if line.startswith(("leader", "tomo")))
        assert all(text in next(lines) for text in ("scheduler", "running") * 2)
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == 0
