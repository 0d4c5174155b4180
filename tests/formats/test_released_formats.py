"""What each release stored opens whole. create_fixture.py makes the archive of a release."""

import json
import re
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest

from nodelease import Client, ConflictError
from nodelease.config import load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.local.configuration import create_cluster_certificates
from nodelease.local.state_directory import StateDirectory
from nodelease.local.topology import create_topology
from nodelease.pilot.core import SKIPPED_IDS_PER_GENERATION
from nodelease.protocol.errors import ExpiredError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.store import backup
from nodelease.store.process import create_membership_flags, get_peer_urls
from tests.formats.create_fixture import (
    HELD_JOB_OPTIONS,
    LOCATION,
    QUEUED_JOB_OPTIONS,
    SAMPLE_TASKS,
    TIMEOUT_S,
    read_state,
)

ARCHIVE_PATHS = sorted(Path(__file__).parent.glob("*.tar.xz"))
UPGRADE_PATHS = [path for path in ARCHIVE_PATHS if path.name >= "0.4.0"]


@pytest.fixture
def stored_directory(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # It needs Python 3.11.4.
        archive.extractall(tmp_path / "stored")
    replace_addresses(StateDirectory(tmp_path / "stored"))
    return tmp_path / "stored"


def replace_addresses(state):
    """Otherwise all copies of one archive on this machine would have the same addresses."""
    stored = state.read_manifest().topology
    topology = create_topology(stored.node_count, stored.slots, stored.replicas)
    replacements = {
        f'"{stored.subnet_address}"': f'"{topology.subnet_address}"',
        f'"port":{stored.port}': f'"port":{topology.port}',
    }
    for old, new in zip(stored.list_daemons(), topology.list_daemons(), strict=True):
        replacements |= {old.address: new.address, old.second_address: new.second_address}
    pattern = re.compile("|".join(map(re.escape, replacements)))
    for path in (state.manifest_path, state.site_config_path, state.client_config_path):
        path.write_text(pattern.sub(lambda match: replacements[match[0]], path.read_text()))


def select_known_fields(actual, expected):
    """Return `actual` without the fields that were added after `expected` was written."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_known_fields(actual[key], expected[key]) for key in actual if key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_known_fields, actual, expected))
    return actual


def remove_times(value):
    """Wall times are computed from cluster time at each call, and a restore moves them."""
    if isinstance(value, dict):
        return {
            key: item is None if key.endswith("time") else remove_times(item) for key, item in value.items()
        }
    return list(map(remove_times, value)) if isinstance(value, list) else value


def unpack_store(state, backup_path):
    """Create the data directory that the release had, without the new generation of a restore."""
    config, data_directory = load_site_config(state.site_config_path), state.data_directory / "store1"
    flags = create_membership_flags(config.store[0], data_directory, get_peer_urls(config))
    backup._unpack_snapshot(backup_path, flags)


@pytest.fixture
def client(stored_directory, patch_daemons, is_restored):
    """Resume the stored cluster, in another directory and with new certificates."""
    state = StateDirectory(stored_directory)
    create_cluster_certificates(state, state.read_manifest().topology.list_daemons())
    client_config = state.client_config_path.read_text()
    state.client_config_path.write_text(re.sub(r'".*/tls/', '"tls/', client_config))
    if is_restored:
        restore = ["store", "restore", stored_directory / "store.db", "--generation", "1", "--name", "store1"]
        restore += ["--data-dir", state.data_directory / "store1"]
        for directory in (state.output_directory, state.archive_directory):
            directory.mkdir(exist_ok=True)
        for arguments in (["site", "mark-directories"], restore):
            command = [sys.executable, "-m", "nodelease", *arguments, "--config", state.site_config_path]
            subprocess.run(command, check=True)
    else:
        unpack_store(state, stored_directory / "store.db")
    # On any date, the cluster resumes an hour after the backup, within the walltimes of its pilots.
    error_s = (stored_directory / "store.db").stat().st_mtime + 3600 - time.time()
    patch_daemons(f"reboot_schedulers_with_wall_clock_error({error_s})")
    with LocalCluster.create(stored_directory), Client(state.client_config_path) as client:
        yield client


@pytest.mark.parametrize(
    ("archive_path", "is_restored"),
    [*((path, True) for path in ARCHIVE_PATHS), *((path, False) for path in UPGRADE_PATHS)],
    ids=[*(path.name for path in ARCHIVE_PATHS), *(f"upgrade-{path.name}" for path in UPGRADE_PATHS)],
)
def test_stored_cluster_resumes(stored_directory, client, is_restored):
    expected = remove_times(json.loads((stored_directory / "expected.json").read_text()))
    actual = remove_times(json.loads(json.dumps(read_state(client))))
    if is_restored:  # That starts generation 1, which repeats no cursor and no task id.
        expected["results"]["next_cursor"] += 1 << GENERATION_SHIFT
        expected["waiting_job_state"] = "failed"  # It may have run since the backup.
        if "queued_jobs" in expected:
            jobs = map(client.get_job, expected["queued_jobs"])
            actual["queued_jobs"] = {
                job.id: [job.priority, job.ranks_per_node, job.is_once]
                for job in jobs
                if job.state == "failed"
            }
    if is_restored and "purged_id_ranges" in expected["results"]:
        id_ranges = expected["results"]["purged_id_ranges"]
        last_id = max([expected["tasks"][-1]["id"], *(last for _, last in id_ranges)])
        id_ranges.append([last_id + 1, last_id + SKIPPED_IDS_PER_GENERATION])
    assert select_known_fields(actual, expected) == expected

    if "reservations" in expected:  # From release 0.4.0 on.
        assert client.submit_job(["true"], **QUEUED_JOB_OPTIONS, **LOCATION).is_replay
        with pytest.raises(ConflictError):
            client.submit_job(["true"], **QUEUED_JOB_OPTIONS | {"restarts": 1}, **LOCATION)
        with pytest.raises(ExpiredError, match="refused"):
            client.get_urgent("expired0")
    if "accounts" in expected:  # From release 0.6.0 on.
        assert all(expected[name] for name in ("charges", "maintenance", "revocations", "audit", "held_jobs"))
        assert client.submit_job(["true"], **HELD_JOB_OPTIONS, **LOCATION).is_replay
        assert client.get_job("held").state == ("failed" if is_restored else "queued")
        assert client.get_job("interrupted").state == "interrupted"
        assert client.get_urgent("scan").preempted_jobs == ["preempted"]
    assert client.submit_tasks("sample", SAMPLE_TASKS, key="samples", **LOCATION).is_duplicate
    with pytest.raises(ConflictError):
        client.submit_tasks("sample", SAMPLE_TASKS[1:], key="samples", **LOCATION)
    assert client.wait_for_tasks("spooled", timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    assert client.read_task_logs("spooled", 1) == b"first attempt 1\n"
    assert client.get_pilot("spooled").state == "running"
    client.start_pilot("sample", 1, priority=1)
    client.wait_for_tasks("sample", timeout_s=TIMEOUT_S)
    assert client.read_task_logs("sample", 7) == b"queued\n"
