"""The page in a browser, on running clusters."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

import pytest
from playwright.sync_api import expect

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.tasks import TaskSpec
from nodelease.verify.waiting import start_thread, wait_until
from tests.dashboard.support import find_row, find_value, sign_in

MARKUP = "<img src=x id=injected>"
SLEEP = ["sleep", "600"]
POLICY = {"urgent_headroom_nodes": 0}
TIMEOUT_S = 60


@pytest.fixture(scope="module")
def cluster(browser, tmp_path_factory):
    with LocalCluster.create(tmp_path_factory.mktemp("cluster"), 3, 2, 1, policy=POLICY) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    """Teardown frees the nodes for the next test."""
    with Client(cluster.client_config_path) as client:
        yield client
        for job in client.list_jobs():
            client.cancel_job(job.id)
        for request in client.list_urgent():
            client.release_urgent(request.id)
        for pilot in client.list_pilots():
            client.stop_pilot(pilot.name)
            client.cancel_tasks(pilot.name)


@pytest.fixture
def open_page(browser, create_page):
    def open_page(cluster, token=None):
        config = load_client_config(cluster.client_config_path)
        page = create_page(browser, ignore_https_errors=True)
        sign_in(page, config.endpoints[0], token or config.token)
        return page

    return open_page


def start_busy_pilot(client, name, node_count, task_count):
    client.start_pilot(name, node_count)
    client.submit_tasks(name, [SLEEP] * task_count)
    wait_until(
        lambda: client.get_pilot(name).task_counts.get("running") == 2 * node_count, TIMEOUT_S, "full slots"
    )


def test_request_shows_its_victims_its_measured_loss_and_the_return(cluster, client, open_page):
    submitted_at_s = time.monotonic()
    start_busy_pilot(client, "victim", 3, 20)
    running_at_s = time.monotonic()
    page = open_page(cluster)
    options = {"id": "withdrawn", "nodes": 3, "start_after_s": 900, "deadline_s": 1000, "walltime_s": 60}
    answer = start_thread(lambda: client.request_urgent(SLEEP, **options))
    expect(find_row(page, "requests", "withdrawn")).to_contain_text("starting")
    client.release_urgent("withdrawn")
    answer.result(TIMEOUT_S)
    expect(find_row(page, "requests", "withdrawn")).to_contain_text(re.compile(r"cancelled.*M0 slot-s"))

    min_loss_slot_s = 4 * (time.monotonic() - running_at_s - 1)
    command = ["sh", "-c", 'echo "$0"; sleep 600', MARKUP]
    request = client.request_urgent(command, id="scan", nodes=2, deadline_s=60, grace_s=0, walltime_s=600)
    wait_until(lambda: client.get_urgent("scan").is_loss_complete, TIMEOUT_S, "the measured loss")
    [(victim, loss_slot_s)] = client.get_urgent("scan").lost_slot_s.items()
    assert victim == "victim"
    assert max(0, min_loss_slot_s) < loss_slot_s < 4 * (time.monotonic() - submitted_at_s)
    assert loss_slot_s == pytest.approx(client.get_pilot("victim").killed_slot_s, abs=0.01)

    page.get_by_role("link", name="scan", exact=True).click()
    expect(find_row(page, "victims", "pilot:victim")).to_contain_text(re.compile(r"2[\d.]+ slot-s"))
    expect(find_row(page, "ranks", "1")).to_contain_text(f"{request.nodes[1]}running")
    expect(page.locator("pre")).to_have_text(MARKUP)
    expect(find_value(page, "Command")).to_contain_text(MARKUP)
    assert page.query_selector("#injected") is None
    client.release_urgent("scan")
    expect(page.locator("#returns")).to_contain_text("pilot:victim")

    page.locator("#ranks").get_by_role("link", name=request.nodes[0]).click()
    expect(page.locator("#ownerships")).to_contain_text("reclaimed: for urgent:scan")


def test_open_items_stay_behind_newer_ones(cluster, client, open_page):
    client.request_urgent(SLEEP, id="holder", nodes=3, deadline_s=60, walltime_s=600)
    client.submit_job(SLEEP, id="waiting", nodes=1, walltime_s=60)
    for index in range(25):
        client.cancel_job(client.submit_job(SLEEP, id=f"job{index}", nodes=1, walltime_s=60).id)
        request = client.request_urgent(SLEEP, id=f"refused{index}", nodes=4, deadline_s=60, walltime_s=60)
    page = open_page(cluster)
    expect(find_row(page, "requests", request.id)).to_contain_text(request.reason[:50])
    expect(find_row(page, "requests", "holder")).to_contain_text("running")
    expect(find_row(page, "jobs", "waiting")).to_contain_text("queued")

    page.get_by_role("searchbox").fill("refused0")
    page.get_by_role("searchbox").press("Enter")
    page.get_by_role("link", name="Urgent request refused0").click()
    expect(find_value(page, "Reason")).to_have_text(client.get_urgent("refused0").reason)


def test_backlog_of_a_stopped_pilot_has_a_row_and_a_reason(cluster, client, open_page):
    client.start_pilot("stopped", 1)
    client.submit_tasks("stopped", [["sh", "-c", "echo no such sample >&2; exit 3"]])
    client.wait_for_tasks("stopped", timeout_s=TIMEOUT_S)
    client.submit_tasks("stopped", [SLEEP] * 17)
    client.stop_pilot("stopped")
    client.wait_for_pilot_end("stopped", timeout_s=TIMEOUT_S)
    page = open_page(cluster)
    expect(find_value(page, "Queued tasks")).to_have_text("17")
    expect(find_row(page, "pilots", "stopped").locator("td").nth(4)).to_have_text("17")

    page.get_by_role("link", name="stopped", exact=True).click()
    expect(find_value(page, "Reason")).to_contain_text("its tasks wait for a new pilot")
    page.locator("#tasks").get_by_role("link", name="1", exact=True).click()
    expect(find_value(page, "Reason")).to_contain_text("exit code 3")
    expect(page.locator("pre")).to_have_text("no such sample")


def test_drained_node_shows_its_reason(cluster, client, open_page):
    name = client.list_nodes()[0].name
    client.drain_nodes([name], reason=MARKUP)
    page = open_page(cluster)
    page.locator("#legend").get_by_role("link", name="drained").click()
    expect(page.locator("#nodes tbody tr")).to_have_text([name + MARKUP])
    page.get_by_role("link", name=name).click()
    expect(find_value(page, "Reason")).to_have_text(MARKUP)
    client.resume_nodes([name])
    expect(find_value(page, "State")).to_have_text("free")


def test_pilot_shows_why_its_tasks_wait_and_what_they_used(cluster, client, open_page):
    client.start_pilot("sized", 1)
    allocate = (sys.executable, "-S", "-c", "b'x' * (200 << 20)")
    tasks = [TaskSpec(command=allocate, name=MARKUP), TaskSpec(command=("sleep", "600"), key="first")]
    client.submit_tasks("sized", [*tasks, TaskSpec(command=("true",), after=("first",))])
    page = open_page(cluster)
    page.get_by_role("link", name="sized", exact=True).click()
    expect(find_value(page, "Reason")).to_contain_text("dependenc")
    page.get_by_role("link", name="succeeded 1").click()
    row_pattern = re.compile(rf"{MARKUP}succeeded.*:\d\d:.*s2[0-4]\d MB")
    expect(find_row(page, "tasks", "1")).to_contain_text(row_pattern)


def test_job_shows_where_steps_run(cluster, client, open_page, tmp_path):
    script = f"until [ -e {tmp_path}/stop ]; do sleep 0.1; done"
    client.submit_job(SLEEP, id="stepped", nodes=2, walltime_s=600)
    page = open_page(cluster)
    page.get_by_role("link", name="stepped", exact=True).click()
    expect(find_row(page, "ranks", "1")).to_contain_text("running0")
    access = client.get_job_access("stepped")
    step = start_thread(lambda: client.run_step(access, ["sh", "-c", script], node=access.nodes[1]))
    expect(find_row(page, "ranks", "1")).to_contain_text("running1")
    expect(find_value(page, "Running steps")).to_have_text("on 1 of 2 nodes")
    (tmp_path / "stop").touch()
    assert step.result(TIMEOUT_S).exit_code == 0
    expect(find_row(page, "ranks", "1")).to_contain_text("running0")


def test_reservation_is_listed(cluster, client, open_page):
    client.create_reservation(
        "beamtime", user="nobody", nodes=2, start_time=time.time() + 2 * 86400 + 1800, duration_s="8h"
    )
    row = find_row(open_page(cluster), "reservations", "beamtime")
    expect(row).to_contain_text(re.compile(r"nobodypending0 of 2.*\(in 2d\).*\(in 2d8h\)"))
    client.delete_reservation("beamtime")
    expect(row).to_have_count(0)


@pytest.mark.parametrize("role", ["user", "urgent"])
def test_user_sees_only_own_work(cluster, client, open_page, role):
    token, _ = client.create_token("nobody", role)
    config = load_client_config(cluster.client_config_path)
    config_path = cluster.state_directory / f"{role}.toml"
    config_path.write_text(cluster.client_config_path.read_text().replace(config.token, token))
    client.submit_job(SLEEP, id=f"other-{role}", nodes=3, walltime_s=600)
    with Client(config_path) as user_client:
        user_client.submit_job(SLEEP, id=f"own-{role}", nodes=1, walltime_s=60)
    expect(find_row(open_page(cluster), "jobs", f"other-{role}")).to_be_visible()
    page = open_page(cluster, token)
    expect(find_row(page, "jobs", f"own-{role}")).to_be_visible()
    expect(find_row(page, "jobs", f"other-{role}")).to_have_count(0)
    page.goto(f"{config.endpoints[0]}/#/jobs/other-{role}")
    expect(page.locator("#page")).to_contain_text("does not exist")
    page.goto(f"{config.endpoints[0]}/#/jobs/other-{role}@")
    expect(page.locator("#page")).to_contain_text("belongs to")


def test_dead_service_hosts_are_a_warning(start_cluster, open_page):
    cluster = start_cluster(1, 2, replicas=1, policy=POLICY)
    with Client(cluster.client_config_path) as client:
        start_busy_pilot(client, "tomo", 1, 2)
    page = open_page(cluster)
    expect(find_value(page, "Running tasks")).to_have_text("2")
    expect(page.locator("#alerts")).to_be_empty()
    for process in cluster.list_processes():
        if process.name.startswith("service"):
            os.kill(process.pid, signal.SIGKILL)
    expect(page.locator("#alerts")).to_contain_text("no service host is connected")
    expect(find_row(page, "pilots", "tomo")).to_contain_text(re.compile("no process.*unknown"))
    expect(find_value(page, "Running tasks")).to_have_text("0")


@pytest.mark.skipif(shutil.which("certutil") is None, reason="needs certutil; .ci/run installs it")
def test_browser_that_trusts_the_authority_outlives_its_replica(
    launch_browser, browser, create_page, start_cluster, tmp_path
):
    cluster = start_cluster(1, 1, replicas=3)
    config = load_client_config(cluster.client_config_path)
    with pytest.raises(Exception, match="ERR_CERT_AUTHORITY_INVALID"):
        create_page(browser).goto(config.endpoints[0])
    environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path)}
    command = [sys.executable, "-m", "nodelease", "dashboard", "--config", cluster.client_config_path]
    instructions = subprocess.check_output(command, env=environment, text=True)
    [import_command] = re.findall("Chrome on Linux: (.*)", instructions)
    subprocess.run(import_command, shell=True, env=environment, stdin=subprocess.DEVNULL, check=True)
    page = create_page(launch_browser(env=environment))
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    replicas = [process for process in cluster.list_processes() if process.role == "scheduler"]
    [(index, leader)] = [(index, replica) for index, replica in enumerate(replicas) if replica.is_leader]
    sign_in(page, config.endpoints[index], config.token)
    expect(page.locator("#identity")).to_contain_text(f"leader {leader.name}")

    os.kill(leader.pid, signal.SIGKILL)
    expect(page.locator("#identity")).to_contain_text(re.compile(f"leader (?!{leader.name})"))
    expect(page.locator("#alerts .error")).to_have_count(0)
    page.get_by_role("link", name="Events").click()
    expect(page.get_by_role("heading", name="Events")).to_be_visible()

    for replica in replicas:
        if replica is not leader:
            os.kill(replica.pid, signal.SIGKILL)
    expect(page.locator("#alerts .error")).to_contain_text("does not answer")
    expect(page.locator("#alerts a")).to_have_text(sorted(set(config.endpoints) - {config.endpoints[index]}))
    assert all(url.startswith(tuple(config.endpoints)) for url in urls)
