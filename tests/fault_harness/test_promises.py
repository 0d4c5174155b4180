"""Every documented promise, checked against a record of clients and commands under concurrent faults."""

import json
import os
import pickle
import random
import tempfile
import time
from functools import partial
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.directory_markers import write_site_id
from nodelease.local import configuration
from tests.fault_harness.faults import FAULTS, save_old_disks
from tests.fault_harness.promises import (
    checks,
    cluster_users,
    contended_load,
    corruptions,
    injection,
    mixed_load,
)
from tests.fault_harness.promises.record import HOOK_OWNER, Record
from tests.fault_harness.promises.recording import ThreadGroup, read_final_state, read_node_histories

# The seed fixes the workloads' draws and the order of the faults, but not the timing of the processes.
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))
CI_SEED, CI_FAULT_COUNT = 7, 12
UNTIMED_CHECKS = [
    f"check_{name}"
    for name in (
        *("one_owner", "hooks", "one_attempt", "task_accounting", "one_result", "true_result"),
        *("attempt_counts", "dependencies", "result_directories", "workers", "function_values"),
        *("final_answers", "killed_ranks", "world_sizes", "step_users", "step_epochs"),
        *("call_order", "direct_answers", "client_answers"),
    )
]
OUTPUT_DISK_MB = 128
CONTENDED_FAULT_COUNT, FAULT_FREE_DURATION_S = 2, 30.0
# Each scheduler starts under a new kernel boot id, as on a machine of its own.
REBOOT_PATCH = """import pathlib, sys
if any(argument.startswith("scheduler") for argument in sys.orig_argv):
    reboot_schedulers_with_wall_clock_error(float(pathlib.Path({path!r}).read_text()))
"""


def configure_site(monkeypatch, mount_tmpfs, record):
    """Give the next local cluster a small output disk, and maybe a hook that fails half of its runs."""
    environment = ("env", f"NODELEASE_OWNER={HOOK_OWNER}", "NODELEASE_EPOCH=0")
    command = json.dumps([*environment, *record.create_command(HOOK_OWNER, "hook", 0.02, "flaky")])
    hook = f'\n[[hook]]\nname = "flaky"\ncommand = {command}\ntimeout_s = 2\nretry_interval_s = 0.1\n'
    add_node_defaults = configuration.add_node_defaults

    def extend_site(state):
        add_node_defaults(state)
        mount_tmpfs(state.path / "output", OUTPUT_DISK_MB)
        write_site_id([state.output_directory, state.archive_directory])
        with state.site_config_path.open("a") as file:
            file.write(hook if record.has_hook else "")

    monkeypatch.setattr(configuration, "add_node_defaults", extend_site)


def create_record(directory, has_hook):
    record = Record(directory / "record", has_hook)
    (record.directory / "nodes").mkdir(parents=True)
    record.shared_directory.mkdir()
    return record


def check_record(cluster, record, task_users, load, corrupted_checks):
    with Client(cluster.client_config_path) as client:
        read_final_state(client, record, task_users)
        if load is mixed_load:
            observers = ThreadGroup(record, random.Random(SEED))
            cluster_users.run_until_loan_ends(client, record, observers, cluster.client_config_path)
        record.load_executions()
        read_node_histories(client, record)
    (record_path := record.directory / "record.pickle").write_bytes(pickle.dumps(record))

    print(coverage := load.count_coverage(record, cluster.state_directory / "archive"))
    assert not checks.report_violations(record, load.CHECKS)
    assert all(coverage.values()), coverage
    assert corruptions.list_undetected(record_path, corrupted_checks) == []


@pytest.fixture
def run_mixed_load(mount_tmpfs, patch_daemons, start_routed_cluster, tmp_path, monkeypatch):
    """Return `run(seed, control_faults) -> (cluster, record, task_users)`."""

    def run(seed, control_faults):
        print(f"FAULT_SEED={seed}")
        record = create_record(tmp_path, has_hook=seed % 2 == 1)
        configure_site(monkeypatch, mount_tmpfs, record)
        record.wall_clock_error_path.write_text("0")
        patch_daemons(REBOOT_PATCH.format(path=str(record.wall_clock_error_path)))
        cluster = start_routed_cluster(mixed_load.NODE_COUNT, 2, policy=mixed_load.POLICY)
        config_path, seeds = cluster.client_config_path, random.Random(seed)
        task_users = mixed_load.start_pilots(config_path, record)
        save_old_disks(cluster)

        with ThreadGroup(record, seeds) as users, ThreadGroup(record, seeds) as injectors:
            injectors.start_seeded(injection.inject_node_faults, cluster, record)
            injectors.start_seeded(injection.interrupt_pilots, cluster, record, task_users)
            injectors.start_seeded(injection.fill_output_disk, cluster, record)
            kill_containment = partial(injection.kill_containment, cluster, record)
            mixed_load.start_users(users, config_path, record, task_users, kill_containment)
            injection.inject_control_faults(cluster, record, random.Random(seed), control_faults)
        return cluster, record, task_users

    return run


@pytest.mark.cores(12)
@pytest.mark.timeout(1800)
def test_promises_hold_under_concurrent_faults(run_mixed_load):
    cluster, record, task_users = run_mixed_load(SEED, injection.CONTROL_FAULTS)
    check_record(cluster, record, task_users, mixed_load, mixed_load.CHECKS)


@pytest.mark.slow
@pytest.mark.cores(8)
@pytest.mark.timeout(900)
def test_promises_of_order_hold_under_concurrent_faults(run_mixed_load):
    """The same load with a fixed seed and fewer faults, and the checks that compare no duration."""
    control_faults = random.Random(CI_SEED).sample(sorted(set(injection.CONTROL_FAULTS)), CI_FAULT_COUNT)
    cluster, record, task_users = run_mixed_load(CI_SEED, control_faults)
    with Client(cluster.client_config_path) as client:
        read_final_state(client, record, task_users)
    record.load_executions()

    print(coverage := mixed_load.count_coverage(record, cluster.state_directory / "archive"))
    assert not checks.report_violations(record, {name: checks.CHECKS[name] for name in UNTIMED_CHECKS})
    for name in ("tasks", "signalled_attempts", "granted", "function_calls", "delayed_resize_calls"):
        assert coverage.get(name), name


@pytest.fixture
def public_directory():
    """Unlike `tmp_path`, the commands of other users can reach it."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)


@pytest.mark.cores(8)
@pytest.mark.timeout(900)
def test_contended_load_kills_no_task_for_nobody(public_directory, start_routed_cluster):
    """Only a kill long after a fault is judged, so the faults are far apart."""
    print(f"FAULT_SEED={SEED}")
    record, generator = create_record(public_directory, has_hook=False), random.Random(SEED)
    cluster = start_routed_cluster(contended_load.NODE_COUNT, 2, policy=contended_load.POLICY)
    for node in cluster.list_hosts("node"):
        (path := record.directory / "nodes" / node).touch()
        path.chmod(0o666)  # For the user of the reservation.
    task_users = contended_load.start_pilots(cluster.client_config_path, record)
    save_old_disks(cluster)
    single_faults = [fault for fault in FAULTS if fault in injection.CONTROL_FAULTS]

    with ThreadGroup(record, generator) as users:
        contended_load.start_users(users, cluster.client_config_path, record, task_users)
        time.sleep(FAULT_FREE_DURATION_S)
        for fault in generator.sample(single_faults, CONTENDED_FAULT_COUNT):
            injection.inject_control_faults(cluster, record, generator, [fault])
            time.sleep(contended_load.RECOVERY_S + FAULT_FREE_DURATION_S)
    own_checks = {name: check for name, check in contended_load.CHECKS.items() if name not in checks.CHECKS}
    check_record(cluster, record, task_users, contended_load, own_checks)
