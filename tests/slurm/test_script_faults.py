"""Urgent scripts with a wrong wall clock, beyond their walltime, or with a hung `output_directory`."""

import os
import pwd
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest

from nodelease.config import Pool
from nodelease.directory_markers import write_site_id
from nodelease.integrations.slurm import commands, scripts
from nodelease.protocol.clock import read_clock_s, read_kernel_boot_id
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.pool import StartLimit


@pytest.fixture(autouse=True)
def mark_output_directory(tmp_path):
    write_site_id([tmp_path])


def run_wrapper(directory, text, *, start_limits=None, wall_clock_offset_s=0, walltime_s=600):
    """Return the script's output and its state. Slurm's commands are looked for in `directory` first."""
    directories = scripts.ScriptDirectories(directory / "scripts")
    state_directory = directories.create_directory("scan.5", pwd.getpwuid(os.geteuid()))
    directories.permit_start("scan.5", start_limits)
    script, path = scripts.BatchScript("scan.sh", f"#!/bin/sh\n{text}\n".encode()), directory / "slurm_script"
    with mock.patch.dict(os.environ, PATH=str(directory)):
        wrapper = script.create_wrapper(
            state_directory, time.time() + wall_clock_offset_s + 600, [], {}, walltime_s
        )
    path.write_bytes(wrapper)
    path.chmod(0o700)
    environment = os.environ | {"SLURMD_NODENAME": "n1", "SLURM_JOB_ID": "9"}
    output = subprocess.run([path], stdout=subprocess.PIPE, text=True, env=environment, cwd=directory).stdout
    return output, directories.read_states()["scan.5"]


@pytest.mark.parametrize("wall_clock_offset_s", [3600, -3600])
@pytest.mark.parametrize(
    ("node", "boot_id", "remaining_s", "is_started"),
    [
        ("n1", None, 600, True),
        ("n1", None, -1, False),
        ("n1", "earlier", 600, False),
        ("n2", None, 600, False),
    ],
    ids=["in_time", "late", "rebooted", "unknown_clock"],
)
def test_no_wall_clock_decides_on_a_start(
    tmp_path, wall_clock_offset_s, node, boot_id, remaining_s, is_started
):
    limits = {node: StartLimit(boot_id or read_kernel_boot_id(), read_clock_s() + remaining_s)}
    output, _ = run_wrapper(
        tmp_path, "echo started", start_limits=limits, wall_clock_offset_s=wall_clock_offset_s
    )
    assert output == ("started\n" if is_started else "")


@pytest.mark.parametrize(
    ("times", "expected"),
    [
        ("RunTime=00:00:09 TimeLimit=00:01:00", ("", "timed_out")),
        ("RunTime=00:00:09 TimeLimit=00:02:00", ("finished\n", "succeeded")),
        ("RunTime=00:00:09 TimeLimit=UNLIMITED", ("finished\n", "succeeded")),
        ("RunTime=00:00:00 TimeLimit=00:01:00", ("finished\n", "succeeded")),
        ("", ("finished\n", "succeeded")),
    ],
    ids=["due", "extended", "unlimited", "suspended", "controller_is_down"],
)
def test_script_is_killed_at_its_walltime(tmp_path, times, expected):
    """A script that is spared ends after the wrapper's query. The other one waits for its SIGKILL."""
    commands_by_name = {
        "scontrol": f"echo '   {times}'; touch queried",
        "squeue": "echo 9.batch; echo 9.0",
        "scancel": "echo $* > cancelled",
    }
    for name, text in commands_by_name.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    is_due = expected[1] == "timed_out"
    text = (
        "exec sleep 60" if is_due else "until [ -e queried ]; do sleep 0.05; done; sleep 0.3; echo finished"
    )
    assert run_wrapper(tmp_path, text, walltime_s=1.5) == expected
    assert not is_due or (tmp_path / "cancelled").read_text() == "--signal=KILL 9.0\n"


@pytest.mark.parametrize(
    "timeout_s", [scripts.COMMAND_TIMEOUT_S - 1, pytest.param(2, marks=pytest.mark.release)]
)
def test_hung_output_directory_does_not_block_the_listing_of_jobs(tmp_path, monkeypatch, timeout_s):
    pool = Pool(partition="pool", max_nodes=1, urgent_partition="urgent")
    system = commands.SlurmSystem(pool, tmp_path / "site.toml", tmp_path)
    has_recovered = threading.Event()
    monkeypatch.setattr(commands, "_read_job_rows", lambda *_: [])
    monkeypatch.setattr(scripts, "_list_names", lambda _: has_recovered.wait() and [])
    with ThreadPoolExecutor() as executor:
        listing = executor.submit(system.list_jobs, {})
        has_returned = bool(wait([listing], timeout=timeout_s).done)
        has_recovered.set()
    listing.result()
    assert has_returned


def test_file_system_that_is_only_slow_is_read_after_one_timeout(tmp_path, monkeypatch):
    directories = scripts.ScriptDirectories(tmp_path / "scripts")
    has_recovered = threading.Event()
    monkeypatch.setattr(scripts, "_list_names", lambda _: has_recovered.wait() and (time.sleep(1.1) or []))
    with pytest.raises(UnavailableError, match="does not answer"):
        directories.read_states()
    has_recovered.set()
    directories.refuse_start("scan.5")  # It waits for that read.
    assert directories.read_states() == {}
