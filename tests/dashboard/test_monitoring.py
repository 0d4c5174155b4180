"""The overview and the metrics on a running cluster."""

import json
import re
import signal
import ssl
import subprocess
import sys
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.verify.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(4, 1)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 4)
        client.wait_for_pilot("tomo", timeout_s=60)
        client.request_urgent(["sleep", "600"], nodes=1, deadline_s=60, walltime_s=600)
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
    rules = (Path(__file__).parents[2] / "deploy" / "prometheus-alerts.yml").read_text()
    assert set(re.findall(r"nodelease_\w+", rules)) <= {sample.name for sample in samples}


def test_status_watch_repeats_until_interrupted(cluster):
    command = [sys.executable, "-m", "nodelease", "status", "--watch", "--config", cluster.client_config_path]

    def restore_sigint():  # A shell ignores it in background jobs.
        signal.signal(signal.SIGINT, signal.SIG_DFL)

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, preexec_fn=restore_sigint) as process:
        lines = (line for line in process.stdout if line.startswith(("leader", "tomo")))
        assert all(text in next(lines) for text in ("scheduler", "running") * 2)
        process.send_signal(signal.SIGINT)
        assert process.wait(30) == 0
