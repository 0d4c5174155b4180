"""Every documented promise, checked against a record of clients and commands under concurrent faults."""

import contextlib
import json
import os
import pickle
import random
import threading
import traceback
from collections import Counter

import pytest

from nodelease import Client
from nodelease.local import configuration
from nodelease.protocol.errors import NotFoundError
from nodelease.verify.waiting import start_thread
from tests.fault_harness.faults import FAULTY_NODE_COUNT, save_old_disks
from tests.fault_harness.promises import (
    checks,
    cluster_users,
    corruptions,
    delayed_calls,
    injection,
    stale_reads,
    supervision_checks,
    supervision_users,
    time_checks,
    world_checks,
    world_users,
)
from tests.fault_harness.promises.interfaces import INTERFACES
from tests.fault_harness.promises.record import HOOK_OWNER, Record, retry_call
from tests.fault_harness.promises.task_users import PilotProfile, TaskUser

# The seed fixes the workloads' draws and the order of the faults, but not the timing of the processes.
SEED = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))
PROFILES = [
    PilotProfile("burst", 12, "sdk", 0.02, 100, notice_s=0.0, has_result_directory=False),
    PilotProfile("graph", 6, "async", 0.4, 30, notice_s=0.3, has_result_directory=True),
    PilotProfile("slow", 3, "cli", 2.0, 10, notice_s=1.5, has_result_directory=True),
]
WORKER_PILOT, FUNCTION_PILOT = "workers", "functions"
# A request is feasible: each interface has one open at a time, no pilot has a minimum, loans and jobs never
# exceed the two jobs' sizes, and only the nodes of the latest two faults and one drained node can be
# out of service.
NODE_COUNT = (
    sum(cluster_users.MAX_REQUEST_NODE_COUNTS.values())
    + cluster_users.BLOCKER_NODE_COUNT
    + cluster_users.BIG_JOB_NODE_COUNT
    + stale_reads.CLAIMED_NODE_COUNT
    + supervision_users.NODE_COUNT
    + world_users.NODE_COUNT
    + 2 * FAULTY_NODE_COUNT
    + 2
)
DRAIN_TIMEOUT_S = 180.0
OUTPUT_DISK_MB = 128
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
    update_site_config = configuration.update_site_config

    def extend_site(state, **sections):
        update_site_config(state, **sections)
        mount_tmpfs(state.path / "output", OUTPUT_DISK_MB)
        with state.site_config_path.open("a") as file:
            file.write(hook if record.has_hook else "")

    monkeypatch.setattr(configuration, "update_site_config", extend_site)


def start_users(cluster, record, task_users, is_finished, is_healed):
    """Return the threads of the injectors, which end at `is_healed`, and those of the users."""
    config_path, seeds = cluster.client_config_path, random.Random(SEED)

    def start(function, *arguments):
        return start_thread(lambda: function(*arguments))

    def start_seeded(function, *arguments, event=is_finished):
        return start(function, *arguments, random.Random(seeds.random()), event)

    injectors = [
        start_seeded(injection.inject_node_faults, cluster, record, event=is_healed),
        start_seeded(injection.interrupt_pilots, cluster, record, task_users, event=is_healed),
        start_seeded(injection.fill_output_disk, cluster, record, event=is_healed),
    ]
    users = [
        start(cluster_users.submit_jobs, config_path, record, is_finished),
        start(cluster_users.follow_events, config_path, record, is_finished),
        start(cluster_users.observe_cluster, config_path, record, is_finished),
        start(stale_reads.query_deposed_leaders, config_path, record, is_finished),
        start(stale_reads.query_replaced_pilots, config_path, record, is_finished),
        start_seeded(cluster_users.run_expiring_pilots, config_path, record),
        start_seeded(supervision_users.supervise_requests, cluster, record),
        start_seeded(world_users.run_worlds, cluster, record),
        start_seeded(delayed_calls.send_delayed_calls, config_path, record),
        start_seeded(cluster_users.run_worker_pool, config_path, record, WORKER_PILOT),
        start_seeded(cluster_users.call_functions, config_path, record, FUNCTION_PILOT),
    ]
    users += [start_seeded(cluster_users.send_urgent_requests, config_path, record, i) for i in INTERFACES]
    for user in task_users:
        users += [start_seeded(user.submit_batches), start_seeded(user.maintain_queue)]
        users.append(start(user.follow_results, is_finished))
    return injectors, users


def read_final_state(client, record, task_users):
    for user in task_users:
        pilot = user.profile.name
        retry_call(client.wait_for_tasks, pilot, timeout_s=DRAIN_TIMEOUT_S)
        while user.read_results(client):
            pass
    for pilot in client.list_pilots():
        client.stop_pilot(pilot.name)
    for pilot, queue in record.queues.items():
        client.wait_for_pilot_end(pilot, timeout_s=DRAIN_TIMEOUT_S)
        queue.final_tasks = client.list_tasks(pilot)
    for call in record.urgent_calls:
        with contextlib.suppress(NotFoundError):
            call.final_answer = client.get_urgent(call.id)
    cluster_users.read_events(client, record.archived_events)
    record.load_executions()
    first_executions = {(e.node, e.epoch): e for e in reversed(record.executions)}
    for execution in first_executions.values():
        history = client.get_node_history(execution.node, at=execution.start_time)
        record.node_histories.append((execution, history))


def count_coverage(cluster, record):
    queues = record.queues.values()
    results = [seen for queue in queues for seen, *_ in queue.results.values()]
    notice_counts = Counter(kind for _, kind, _ in time_checks.list_due_signals(record))
    delayed_counts = Counter(copy.verb for copy in record.delayed_copies)
    return {
        "tasks": sum(len(queue.accepted) for queue in queues),
        "purged_tasks": sum(len(queue.purged_ids) for queue in queues),
        "signalled_attempts": sum("signal" in e.times for e in record.executions),
        "attempts_on_loans": len(time_checks.list_judged_loans(record)),
        **{f"{kind}_notices": notice_counts[kind] for kind in ("walltime", "loan")},
        **{f"delayed_{verb}_calls": delayed_counts[verb] for verb in delayed_calls.ORDERED_VERBS},
        "superseded_copies": sum(copy.http_status == 409 for copy in record.delayed_copies),
        "incomplete_outputs": sum(
            checks.is_output_incomplete(seen.result.task) for seen in results if seen.result
        ),
        "direct_answers": sum(answer.is_expected for answer in record.direct_answers),
        "answers_of_former_servers": sum(answer.is_former_server for answer in record.direct_answers),
        "jobs": len(record.ended_jobs),
        "extensions": sum(bool(c.answer) for c, _ in supervision_checks.iterate_calls(record, "extend")),
        "restarts": sum(
            c.ended_answer.restart_count for c, _ in supervision_checks.iterate_calls(record, None)
        ),
        **{
            f"judged_{s}s": len(supervision_checks.list_judged_failures(record, s))
            for s in ("failure", "return", "world_failure")
        },
        "judged_world_losses": len(world_checks.list_judged_losses(record)),
        "steps": len(world_checks.list_steps(record)),
        **{
            f"rejected_{label}s": sum(
                label in call.rejected_labels for call, _ in supervision_checks.iterate_calls(record, "steps")
            )
            for label in (world_users.LATE_STEP_LABEL, world_users.FOREIGN_STEP_LABEL)
        },
        "function_calls": len(record.function_attempts),
        "workers": len(record.worker_exit_times),
        "ownerships": len(record.node_histories),
        "segments": len(list(cluster.state_directory.glob("archive/*.segment*"))),
        "event_files": len(list(cluster.state_directory.glob("archive/events/*"))),
        "faults": len(record.faults),
        **Counter(call.answer.status for call in record.urgent_calls),
    }


@pytest.mark.timeout(1800)
def test_promises_hold_under_concurrent_faults(
    mount_tmpfs, patch_daemons, start_routed_cluster, tmp_path, monkeypatch
):
    print(f"FAULT_SEED={SEED}")
    policy = {"urgent_headroom_nodes": 0, "reclaim_grace_s": 1, "history_event_count": 100}
    record = Record(tmp_path / "record", has_hook=SEED % 2 == 1)
    (record.directory / "nodes").mkdir(parents=True)
    configure_site(monkeypatch, mount_tmpfs, record)
    record.wall_clock_error_path.write_text("0")
    patch_daemons(REBOOT_PATCH.format(path=str(record.wall_clock_error_path)))
    cluster = start_routed_cluster(NODE_COUNT, 2, policy=policy)
    client = Client(cluster.client_config_path)
    task_users = [TaskUser(cluster.client_config_path, record, profile) for profile in PROFILES]
    for user in task_users:
        user.start_pilot(client)
    client.start_pilot(
        WORKER_PILOT, 2, max_nodes=cluster_users.MAX_WORKER_COUNT, notice_s=cluster_users.LONG_NOTICE_S
    )
    client.start_pilot(FUNCTION_PILOT, 1, max_nodes=2)
    save_old_disks(cluster)

    is_finished, is_healed = threading.Event(), threading.Event()
    injectors, users = start_users(cluster, record, task_users, is_finished, is_healed)
    try:
        injection.inject_control_faults(cluster, record, random.Random(SEED))
    finally:
        is_healed.set()
        errors = [thread.exception() for thread in injectors]
        is_finished.set()
        errors += [thread.exception(DRAIN_TIMEOUT_S) for thread in users]
        for error in filter(None, errors):
            record.wrong_answers.append(f"a client or an injector has failed with {error!r}")
            traceback.print_exception(error)
    read_final_state(client, record, task_users)
    (record_path := record.directory / "record.pickle").write_bytes(pickle.dumps(record))

    print(coverage := count_coverage(cluster, record))
    violations = checks.find_violations(record)
    for name, messages in violations.items():
        print(f"{name}: {len(messages)} violations", *messages[:5], sep="\n  ")
    assert not list(violations)
    assert all(coverage.values()), coverage
    assert corruptions.list_undetected(record_path) == []
