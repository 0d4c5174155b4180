"""`nodelease slurm exec` in a stub of an allocation. check_exec.py runs it in a real Slurm."""

import math
import os
import signal
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from nodelease.config import Timeouts, load_site_config
from nodelease.integrations.slurm import cluster, lease, node
from nodelease.integrations.slurm.cluster import JobCluster
from nodelease.integrations.slurm.state import JobStateDirectory
from nodelease.verify.waiting import wait_until

# At SIGTERM it records the state of its task, as a server that the task needs would see it.
SERVER_PROGRAM = """
import os, pathlib, signal, time
from nodelease import Client, TaskSpec
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
with Client() as client:
    client.start_pilot("tomo", nodes=1)
    client.wait_for_pilot("tomo", node_count=1, timeout_s=120)
    client.submit_tasks("tomo", [TaskSpec(command=("sh", "-c", "touch started; exec sleep 3600"))])
    while not os.path.exists("started"):
        time.sleep(0.05)
    os.kill(os.getppid(), signal.SIGTERM)
    signal.sigwait([signal.SIGTERM])
    pathlib.Path("state").write_text(client.get_task("tomo", 1).state)
"""
# The scheduler ends as at the expiry of its lease, and its restart takes 4 s.
SLOW_RESTART_PROGRAM = """
import os, pathlib, select, signal, threading
from nodelease import Client
from nodelease.linux import list_children, open_pidfd, read_proc_file
pid = next(pid for pid in list_children(os.getppid()) if b"=scheduler" in read_proc_file(f"{pid}/cmdline"))
pidfd = open_pidfd(list_children(pid)[0])
os.kill(pid, signal.SIGKILL)
select.select([pidfd], [], [])
threading.Timer(4, pathlib.Path("restart").touch).start()
with Client(timeout_s=120) as client:
    assert len(client.list_nodes()) == 1
"""


class StubAllocation:
    """It has one node, which is this host."""

    def __init__(self, job_id="2"):
        self.job_id, self.node_count = job_id, 1
        self.remaining_s, self.former_phase = math.inf, "ended"

    def read_remaining_time_s(self):
        return self.remaining_s

    def read_job_phase(self, job_id):
        return self.former_phase

    def create_launch_commands(self, argv):
        return [[*argv, "0", "host", "1"]]


class VirtualTime:
    def __init__(self):
        self.now_s, self.handle_sleep = 0.0, lambda: None

    def monotonic(self):
        return self.now_s

    def sleep(self, duration_s):
        self.now_s += duration_s
        self.handle_sleep()


class DaemonStart(Exception):
    """Ends `run_command` where it would start the daemons."""


@pytest.fixture(autouse=True)
def restore_signal_handlers():
    handlers = {name: signal.getsignal(name) for name in (signal.SIGTERM, signal.SIGINT, signal.SIGCONT)}
    yield
    for name, handler in handlers.items():
        signal.signal(name, handler)


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(cluster, "time", clock := VirtualTime())
    monkeypatch.setattr(JobCluster, "_start_daemons", MagicMock(side_effect=DaemonStart))
    return clock


def run_until_daemon_start(allocation, path):
    with pytest.raises(DaemonStart):
        JobCluster(allocation, path, 60, print).run_command(["true"])


@pytest.mark.slow
@pytest.mark.cores(2)
def test_tasks_are_queued_again_before_the_command_gets_its_signal(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = JobCluster(StubAllocation(), tmp_path / "cluster", 480, print)
    assert job.run_command([sys.executable, "-c", SERVER_PROGRAM]) == 128 + signal.SIGTERM
    assert (tmp_path / "state").read_text() == "queued"


@pytest.mark.slow
@pytest.mark.cores(2)
def test_new_client_of_the_command_waits_for_the_restart_of_the_scheduler(tmp_path, monkeypatch):
    def restart_late(job, name, restart=JobCluster._restart_expired_daemon):
        wait_until((tmp_path / "restart").exists, 120, "the restart file")
        return restart(job, name)

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(JobCluster, "_restart_expired_daemon", restart_late)
    job = JobCluster(StubAllocation(), tmp_path / "cluster", 480, print)
    assert job.run_command([sys.executable, "-c", SLOW_RESTART_PROGRAM]) == 0


def test_long_notice_leaves_time_for_the_other_steps_of_the_shutdown(tmp_path, clock, monkeypatch):
    client = MagicMock()
    client.__enter__.return_value = client
    client.list_nodes.return_value = [SimpleNamespace(name="node0001", state="owned", owner="pilot:a")]
    client.list_pilots.return_value = [
        SimpleNamespace(name="a", state="running", spec=MagicMock(notice_s=15))
    ]
    monkeypatch.setattr(cluster, "Client", lambda *_, **__: client)
    job = JobCluster(StubAllocation(), tmp_path, 20, print)
    assert not job._repeat_shutdown_step(cluster._reclaim_tasks)
    assert client.drain_nodes.call_args.kwargs["grace_s"] == 8
    job._stop_work()
    assert client.stop_pilot.called and clock.now_s < 15


def test_suspension_moves_the_shutdown(tmp_path, clock):
    def suspend_job():
        clock.now_s += 65
        os.kill(os.getpid(), signal.SIGCONT)
        allocation.former_phase, clock.handle_sleep = "ended", lambda: None

    allocation = StubAllocation()
    allocation.remaining_s, allocation.former_phase, clock.handle_sleep = 120, "completing", suspend_job
    with JobStateDirectory(tmp_path).claim(StubAllocation("1"), None):
        pass
    JobStateDirectory(tmp_path).lease_path.touch()
    run_until_daemon_start(allocation, tmp_path)


def test_successor_waits_for_a_completing_job_without_revoking_its_lease(tmp_path, clock):
    def end_former_job():
        assert former_state.lease_path.exists()
        if clock.now_s >= 8:
            claim.__exit__(None, None, None)
            clock.handle_sleep = lambda: None

    former_state, allocation = JobStateDirectory(tmp_path), StubAllocation()
    (claim := former_state.claim(StubAllocation("1"), None)).__enter__()
    allocation.former_phase, clock.handle_sleep = "completing", end_former_job
    run_until_daemon_start(allocation, tmp_path)
    assert 8 <= clock.now_s < lease.LEASE_S


@pytest.mark.parametrize("survivor", ["daemons", "agent"])
def test_successor_waits_for_the_leases_of_a_job_that_was_cut_off(tmp_path, clock, monkeypatch, survivor):
    def start_successor(*_):
        if survivor == "agent":
            former_state.lease_path.unlink()  # The job's first node has stopped in order.
        run_until_daemon_start(StubAllocation(), tmp_path)

    former_state, timeouts = JobStateDirectory(tmp_path), Timeouts()
    with former_state.claim(StubAllocation("1"), None):
        pass
    former_state.lease_path.touch()
    if survivor == "agent":
        monkeypatch.setattr(node, "supervise_agent", start_successor)
        node.run_node(former_state, former_state.lease_path, 1, "host", 1)
    else:
        start_successor()
    assert clock.now_s >= lease.LEASE_S + timeouts.node_lease_s + timeouts.lease_margin_s
    assert not lease.renew_lease(former_state.lease_path)


def test_daemon_is_killed_when_its_lease_is_revoked(tmp_path):
    (lease_path := tmp_path / "lease").touch()
    command = [sys.executable, "-m", lease.__name__, lease_path, "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        lease_path.unlink()
        assert process.wait(60) == -signal.SIGKILL
        assert process.stdout.read() == b""  # The daemon has closed it.


def test_each_job_writes_its_start_time_into_the_policy(tmp_path):
    state, start_times = JobStateDirectory(tmp_path), []
    for _ in range(2):
        state.write_configuration(1)
        start_times.append(load_site_config(state.site_config_path).policy.allocation_start_time)
    assert 0 < start_times[0] < start_times[1]
