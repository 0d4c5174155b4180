"""Fixtures of the checks on a real Slurm."""

import contextlib
import os

import pytest

from tests.cluster.conftest import patch_daemons  # noqa: F401
from tests.slurm.private_slurm import BASE_PORT
from tests.slurm.slurm_site import start_slurm_site
from tests.slurm.support import (
    NODE_COUNT,
)

# It fits in a holder. The first task of a slot takes a random part of it, and should outlast the test.
LONG_TASK_DURATION_S = 14_000
POOL = {"poll_interval_s": 1, "plan_interval_s": 2, "idle_timeout_s": 3}
SCHEDULER_LINE = "SchedulerParameters={},sched_interval=1,batch_sched_delay=0,bf_interval=1,bf_resolution=2"
PASS_SPACING = "sched_min_interval=200000"


@pytest.fixture(scope="session")
def base_port():
    """The workers of pytest-xdist share one network namespace."""
    return BASE_PORT + 100 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))


@pytest.fixture
def start_site(base_port):
    with contextlib.ExitStack() as stack:

        def start(
            *config_lines,
            task_duration_s=LONG_TASK_DURATION_S,
            starts_bridge=True,
            pass_spacing=PASS_SPACING,
            replicas=1,
            reclaim_grace_s=5,
            files=None,
            **pool,
        ):
            site = stack.enter_context(
                start_slurm_site(
                    NODE_COUNT,
                    2,
                    POOL | pool,
                    [SCHEDULER_LINE.format(pass_spacing), *config_lines],
                    base_port,
                    {
                        "replicas": replicas,
                        "policy": {"reclaim_grace_s": reclaim_grace_s, "urgent_headroom_nodes": 0},
                    },
                    files=files or {},
                    task_duration_s=task_duration_s,
                )
            )
            stack.callback(print_logs, site)
            if starts_bridge:
                site.start_bridge()
            return site

        yield start


def print_logs(site):
    holder_paths = sorted((site.cluster.state_directory / "output" / "holders").glob("*"))
    bridge_paths = [site.bridge_log_path] if site.bridge else []  # A skipped test starts no bridge.
    for path in (*bridge_paths, *holder_paths, site.slurm.controller_log_path):
        print(f"--- {path.name}", *path.read_text().splitlines()[-20:], sep="\n")
