"""Every kind of user at once, on a cluster in which each of their ordinary requests is feasible."""

from collections import Counter

from nodelease import Client
from tests.fault_harness.faults import FAULTY_NODE_COUNT
from tests.fault_harness.promises import (
    checks,
    cluster_users,
    delayed_calls,
    stale_reads,
    supervision_checks,
    supervision_users,
    time_checks,
    world_checks,
    world_users,
)
from tests.fault_harness.promises.interfaces import INTERFACES
from tests.fault_harness.promises.task_users import PilotProfile, TaskUser

CHECKS = checks.CHECKS
POLICY = {"urgent_headroom_nodes": 0, "reclaim_grace_s": 1, "history_event_count": 100}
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


def start_pilots(config_path, record):
    task_users = [TaskUser(config_path, record, profile) for profile in PROFILES]
    with Client(config_path) as client:
        for user in task_users:
            user.start_pilot(client)
        client.start_pilot(
            WORKER_PILOT, 2, max_nodes=cluster_users.MAX_WORKER_COUNT, notice_s=cluster_users.LONG_NOTICE_S
        )
        client.start_pilot(FUNCTION_PILOT, 1, max_nodes=2)
    return task_users


def start_users(threads, config_path, record, task_users, kill_containment=None):
    """`kill_containment(node)` makes a node lose its rank. Only nodes on this machine permit that."""
    threads.start(cluster_users.submit_jobs, config_path, record)
    threads.start(cluster_users.follow_events, config_path, record)
    threads.start(cluster_users.observe_cluster, config_path, record)
    threads.start(stale_reads.query_deposed_leaders, config_path, record)
    threads.start(stale_reads.query_replaced_pilots, config_path, record)
    threads.start_seeded(cluster_users.run_expiring_pilots, config_path, record)
    threads.start_seeded(supervision_users.supervise_requests, config_path, record, kill_containment)
    threads.start_seeded(world_users.run_worlds, config_path, record, kill_containment)
    threads.start_seeded(delayed_calls.send_delayed_calls, config_path, record)
    threads.start_seeded(cluster_users.run_worker_pool, config_path, record, WORKER_PILOT)
    threads.start_seeded(cluster_users.call_functions, config_path, record, FUNCTION_PILOT)
    for interface_name in INTERFACES:
        threads.start_seeded(cluster_users.send_urgent_requests, config_path, record, interface_name)
    for user in task_users:
        user.start_threads(threads)


def count_coverage(record, archive_directory):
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
        "segments": len(list(archive_directory.glob("*.segment*"))),
        "event_files": len(list(archive_directory.glob("events/*"))),
        "faults": len(record.faults),
        **Counter(call.answer.status for call in record.urgent_calls),
    }
