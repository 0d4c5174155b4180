"""Urgent scripts with a wrong wall clock, or a hung `output_directory`."""

import os
import pwd
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from nodelease.config import Pool
from nodelease.directory_markers import write_site_id
from nodelease.integrations.slurm import commands, scripts
from nodelease.protocol.errors import UnavailableError


@pytest.fixture(autouse=True)
def mark_output_directory(tmp_path):
    write_site_id([tmp_path])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wrapper compares two wall clocks")
def test_script_does_not_start_late_if_the_clock_of_a_failed_bridge_was_ahead(tmp_path):
    directories = scripts.ScriptDirectories(tmp_path / "scripts")
    directory = directories.create_directory("scan.5", pwd.getpwuid(os.geteuid()))
    directories.permit_start("scan.5")
    deadline_time, bridge_clock_offset_s = time.time() - 10, 3600
    script, path = scripts.BatchScript("scan.sh", b"#!/bin/sh\necho started\n"), tmp_path / "slurm_script"
    path.write_bytes(script.create_wrapper(directory, deadline_time + bridge_clock_offset_s, [], {}))
    path.chmod(0o700)
    assert subprocess.run([path], capture_output=True).stdout == b""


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
