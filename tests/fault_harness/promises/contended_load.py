"""Requests that compete for every node of a cluster with heavy tasks, and the checks of who gets them.

In each round, a filler request takes every node that it can, and keeps them. The user of a reservation then
asks for its nodes. Two rivals wait for the filler's nodes, which suffice for only one of them, and the later
one has the higher priority. Every request is feasible, and nothing else takes a node from a pilot.
"""

import contextlib
import itertools
import time
from collections import Counter

from nodelease import Client
from nodelease.protocol.errors import NotFoundError
from nodelease.verify.waiting import start_thread, wait_until
from tests.fault_harness.promises import checks, cluster_users
from tests.fault_harness.promises.cluster_users import FEASIBLE_DEADLINE_S
from tests.fault_harness.promises.interfaces import create_user_client
from tests.fault_harness.promises.queries import group_by
from tests.fault_harness.promises.record import (
    OUTAGE_TIMEOUT_S,
    ContendedRound,
    SupervisedCall,
    UrgentCall,
    retry_call,
)
from tests.fault_harness.promises.supervision_users import ENDLESS_S
from tests.fault_harness.promises.task_users import PilotProfile, TaskUser

POLICY = {}
PROFILES = [
    PilotProfile("light", 26, "sdk", 1.5, 60, 0.0, has_result_directory=False, extra_node_count=0),
    PilotProfile("graph", 14, "async", 3.0, 30, 1.5, has_result_directory=True, extra_node_count=0),
    PilotProfile("heavy", 8, "sdk", 4.0, 20, 0.3, False, extra_node_count=0, is_heavy=True),
]
NODE_COUNT = sum(profile.node_count for profile in PROFILES)
RESERVED_USER, RESERVED_NODE_COUNT = "nobody", 5
UNRESERVED_NODE_COUNT = NODE_COUNT - RESERVED_NODE_COUNT
RIVAL_NODE_COUNT = UNRESERVED_NODE_COUNT // 2 + 1
RIVAL_DEADLINE_S = 120.0
RECOVERY_S = 15.0  # From the end of a fault until no decision that it caused kills a task.


def start_pilots(config_path, record):
    task_users = [TaskUser(config_path, record, profile) for profile in PROFILES]
    with Client(config_path) as client:
        for user in task_users:
            user.start_pilot(client)
        client.create_reservation(
            "beamtime", user=RESERVED_USER, nodes=RESERVED_NODE_COUNT, start_time=time.time(), duration_s="2h"
        )
    return task_users


def start_users(threads, config_path, record, task_users):
    threads.start(cluster_users.follow_events, config_path, record)
    threads.start_seeded(_run_rounds, config_path, record)
    for user in task_users:
        user.start_threads(threads)


def _run_rounds(config_path, record, generator, is_finished):
    client, reserved_client = (
        Client(config_path),
        create_user_client(config_path, record, RESERVED_USER, "urgent"),
    )

    def send_request(client, request_id, node_count, deadline_s, **options):
        record.urgent_calls.append(call := UrgentCall(request_id, node_count, deadline_s, True, time.time()))
        command = record.create_command(f"urgent:{request_id}", request_id, 0.5)
        options |= {"nodes": node_count, "deadline_s": deadline_s, "walltime_s": 30, "working_directory": "/"}
        call.answer = client.request_urgent(command, id=request_id, **options)
        call.answered_time = time.time()
        call.ended_answer = retry_call(client.wait_for_urgent, request_id, timeout_s=OUTAGE_TIMEOUT_S)
        return call

    def get_status(request_id):
        with contextlib.suppress(NotFoundError):
            return retry_call(client.get_urgent, request_id).status
        return None

    def start_rival(request_id, priority):
        arguments = (client, request_id, RIVAL_NODE_COUNT, RIVAL_DEADLINE_S)
        thread = start_thread(lambda: send_request(*arguments, priority=priority, grace_s=1))
        wait_until(lambda: thread.done() or get_status(request_id), OUTAGE_TIMEOUT_S, request_id)
        return thread

    for index in itertools.count():
        if is_finished.wait(generator.uniform(2, 6)):  # The pilots regrow and start tasks.
            return
        send_request(client, f"single{index}", generator.randint(1, 12), FEASIBLE_DEADLINE_S, grace_s=0)
        record.supervised_calls.append(filler := SupervisedCall(f"filler{index}", "filler"))
        grant = client.request_urgent(
            record.create_command(f"urgent:{filler.id}", filler.id, ENDLESS_S, "leaves_daemon"),
            id=filler.id,
            nodes=NODE_COUNT,
            min_nodes=1,
            deadline_s=FEASIBLE_DEADLINE_S,
            walltime_s=600,
            grace_s=generator.choice((0, 2)),
        )
        record.contended_rounds.append(current := ContendedRound(filler, grant))
        send_request(reserved_client, f"reserved{index}", RESERVED_NODE_COUNT, FEASIBLE_DEADLINE_S, grace_s=1)
        low_thread, high_thread = start_rival(f"low{index}", 1), start_rival(f"high{index}", 2)
        current.were_both_pending = get_status(f"low{index}") == "pending"
        filler.answer, filler.answered_time = retry_call(client.release_urgent, filler.id), time.time()
        current.low_call, current.high_call = low_thread.result(), high_thread.result()
        filler.ended_answer = retry_call(client.wait_for_urgent, filler.id, timeout_s=OUTAGE_TIMEOUT_S)
        filler.ended_time = time.time()


def _has_recent_fault(record, start_time, end_time):
    return any(f.start_time <= end_time and start_time <= f.end_time + RECOVERY_S for f in record.faults)


def check_reserved_nodes(record):
    """No other user gets them. `check_urgent_answers` requires the grant to the user of the reservation."""
    for each in record.contended_rounds:
        if len(each.filler_grant.nodes) > UNRESERVED_NODE_COUNT:
            yield f"{each.filler_grant} has reserved nodes"


def check_partial_grants(record):
    """A grant states its count, starts on its nodes only, and has every node that it can without a fault."""
    executions = group_by(record.executions, lambda e: e.owner)
    for each in record.contended_rounds:
        grant, nodes = each.filler_grant, [e.node for e in executions[f"urgent:{each.filler.id}"]]
        if grant.status != "granted" or not 1 <= grant.secured_node_count == len(set(grant.nodes)):
            yield f"{grant} is no grant of the count that it states"
        elif not set(nodes) <= set(grant.nodes):
            yield f"{grant} has started on {nodes}"
        elif not _has_recent_fault(record, grant.submit_time, each.filler.ended_time) and (
            len(nodes) < UNRESERVED_NODE_COUNT
        ):
            yield f"{grant} has started on only {len(nodes)} nodes without a fault"


def list_judged_rivals(record):
    """Return (round, epoch of the lower priority, epoch of the higher) where both were pending."""
    epochs = {execution.label: execution.epoch for execution in record.executions}
    return [
        (each, epochs[each.low_call.id], epochs[each.high_call.id])
        for each in record.contended_rounds
        if each.were_both_pending and each.low_call and {each.low_call.id, each.high_call.id} <= epochs.keys()
    ]


def check_priorities(record):
    for each, low_epoch, high_epoch in list_judged_rivals(record):
        if low_epoch < high_epoch:
            yield f"{each.low_call} was granted before {each.high_call}"


def list_judged_kills(record):
    """Return (attempt, the first process of its node's next epoch) of each kill that no fault can explain."""
    executions_by_node, judged = group_by(record.executions, lambda e: e.node), []
    for execution in record.executions:
        queue = record.queues.get(execution.owner.removeprefix("pilot:"))
        if queue is None or {"success", "failure"} & execution.times.keys():
            continue
        successor = next((e for e in executions_by_node[execution.node] if e.epoch > execution.epoch), None)
        end_time = (successor and successor.start_time) or execution.last_time
        if not queue.accepted[execution.task_id].is_cancel_sent and not _has_recent_fault(
            record, execution.last_time, end_time
        ):
            judged.append((execution, successor))
    return judged


def check_beneficiaries(record):
    for execution, successor in list_judged_kills(record):
        if successor is None or not successor.owner.startswith("urgent:"):
            yield f"{execution} was killed for nobody: {successor} came next"


def count_coverage(record, archive_directory):
    return {
        "tasks": sum(len(queue.accepted) for queue in record.queues.values()),
        "rounds": len(record.contended_rounds),
        "rounds_with_pending_rivals": len(list_judged_rivals(record)),
        "judged_kills": len(list_judged_kills(record)),
        "faults": len(record.faults),
        **Counter(call.answer.status for call in record.urgent_calls),
    }


CHECKS = checks.CHECKS | {name: function for name, function in globals().items() if name.startswith("check_")}
