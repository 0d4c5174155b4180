"""A beamline on a full cluster: an urgent pilot, preemptible jobs, releases of single nodes, and bursts.

In each round the pilot starts, grows, gives a node back, grows into the job's nodes, and ends. A command then
gives a node back, and bursts follow. Two other users send small requests all the time.
"""

import asyncio
import contextlib
import itertools
import math
import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from nodelease import AsyncClient, Client
from nodelease.protocol.errors import ConflictError
from tests.fault_harness.faults import FAULTY_NODE_COUNT
from tests.fault_harness.promises import checks, cluster_users, scan_checks
from tests.fault_harness.promises.cluster_users import FEASIBLE_DEADLINE_S, MAX_REQUEST_NODE_COUNTS
from tests.fault_harness.promises.injection import record_fault
from tests.fault_harness.promises.queries import has_node_fault
from tests.fault_harness.promises.record import (
    OUTAGE_TIMEOUT_S,
    NodeRelease,
    PilotGrant,
    SupervisedCall,
    UrgentCall,
    retry_call,
)
from tests.fault_harness.promises.scan_checks import (
    JOB_NODE_COUNT,
    JOB_NOTICE_S,
    NODE_COUNT,
    SCAN_NOTICE_S,
    SCAN_PILOT,
)
from tests.fault_harness.promises.task_users import PilotProfile, TaskUser

POLICY = {"urgent_headroom_nodes": 0, "reclaim_grace_s": 1, "history_event_count": 100}
PROFILES = [
    PilotProfile("bulk", 5, "sdk", 1.5, 30, 0.0, has_result_directory=False, extra_node_count=20),
    PilotProfile("graph", 3, "async", 2.0, 15, 0.3, has_result_directory=True, extra_node_count=8),
]
# Its backlog exceeds the slots of `LARGE_NODE_COUNT` nodes.
SCAN_PROFILE = PilotProfile(SCAN_PILOT, 12, "sdk", 2.0, 50, SCAN_NOTICE_S, has_result_directory=False)
OTHER_INTERFACES = ("async", "cli")
# What the other users and the latest two faults of nodes leave. It exceeds the nodes beside the job.
LARGE_NODE_COUNT = (
    NODE_COUNT - 2 * FAULTY_NODE_COUNT - sum(map(MAX_REQUEST_NODE_COUNTS.get, OTHER_INTERFACES))
)
JOB_DURATION_S, JOB_WAIT_S = 8.0, 10.0
FEASIBLE_BURST_COUNT, OVERLOAD_BURST_COUNT, OVERLOAD_DEADLINE_S = 12, 150, 10.0
TAIL_BYTES = 500


def start_pilots(config_path, record):
    """The last of the returned users has the urgent pilot."""
    task_users = [TaskUser(config_path, record, profile) for profile in (*PROFILES, SCAN_PROFILE)]
    with Client(config_path) as client:
        for user in task_users:
            user.start_pilot(client)
    return task_users


def start_users(threads, config_path, record, task_users):
    threads.start(cluster_users.follow_events, config_path, record)
    threads.start(_submit_preemptible_jobs, config_path, record)
    threads.start_seeded(_run_rounds, config_path, record, task_users[-1])
    for interface_name in OTHER_INTERFACES:
        threads.start_seeded(cluster_users.send_urgent_requests, config_path, record, interface_name)
    for user in task_users:
        user.start_threads(threads)


def _submit_preemptible_jobs(config_path, record, is_finished):
    """The ranks exit with 0 at the signal, or complete during the notice, or are killed after it."""
    client = Client(config_path)
    for index, behavior in enumerate(itertools.cycle(("plain", "ignores_sigterm"))):
        if is_finished.is_set():
            return
        job_id = f"restartable{index}"
        command = record.create_command(f"job:{job_id}", job_id, JOB_DURATION_S, behavior)
        options = {"nodes": JOB_NODE_COUNT, "walltime_s": 60, "notice_s": JOB_NOTICE_S}
        retry_call(client.submit_job, command, id=job_id, is_preemptible=True, **options)
        record.ended_jobs.append(retry_call(client.wait_for_job, job_id, timeout_s=5 * OUTAGE_TIMEOUT_S))


def _run_rounds(config_path, record, scan_user, generator, is_finished):
    """The first round precedes every fault, so that the promises about time are judged at least once."""
    client = Client(config_path)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as sender:
        for index in itertools.count():
            with record_fault(record, "pilot", "restart", []) as fault:
                fault.names = [SCAN_PILOT]
                retry_call(client.stop_pilot, SCAN_PILOT)
                retry_call(client.wait_for_pilot_end, SCAN_PILOT, timeout_s=OUTAGE_TIMEOUT_S)
                if index:
                    _release_rank(client, record, f"partial{index}", generator)
                    _send_burst(sender, config_path, record, index)
                if is_finished.is_set():
                    scan_user.start_pilot(client)  # For the rest of its tasks.
                    return
                start = _request_pilot(client, record, f"start{index}", 2, None)
            _run_scan(client, record, index, start, generator)


def _run_scan(client, record, index, start, generator):
    grant = _request_pilot(client, record, f"grow{index}", generator.randint(3, 5), start)
    _send_call(record, f"oversized{index}", NODE_COUNT + 1, False, client.resize_urgent_pilot, SCAN_PILOT)
    rival = record.create_command(f"urgent:rival{index}", f"rival{index}", 0.2)
    _send_call(
        record,
        f"rival{index}",
        NODE_COUNT - 1,
        False,
        client.request_urgent,
        rival,
        walltime_s=5,
        is_immediate=True,
    )
    if nodes := grant.call.answer.nodes:
        _release_node(client, record, grant.call.id, f"pilot:{SCAN_PILOT}", generator.choice(nodes))
    time.sleep(SCAN_NOTICE_S + generator.uniform(1.5, 2.5))
    end_time = time.time() + JOB_WAIT_S
    while time.time() < end_time and not any(  # A job that would outlast its notice.
        _has_process(path, " job:", JOB_DURATION_S - 2 * JOB_NOTICE_S)
        for path in (record.directory / "nodes").iterdir()
    ):
        time.sleep(0.1)
    grant = _request_pilot(client, record, f"large{index}", LARGE_NODE_COUNT, grant)
    time.sleep(generator.uniform(0.5, 2.0))
    grant.end_time = time.time()


def _send_call(record, request_id, node_count, is_feasible, function, argument, **options):
    call = UrgentCall(request_id, node_count, FEASIBLE_DEADLINE_S, is_feasible, time.time())
    record.urgent_calls.append(call)
    options |= {"nodes": node_count, "id": request_id, "deadline_s": FEASIBLE_DEADLINE_S}
    call.answer = function(argument, **options)
    call.answered_time = time.time()
    return call


def _request_pilot(client, record, request_id, node_count, previous):
    """Return when each granted node has had a task or a fault, or at the deadline."""
    function = client.resize_urgent_pilot if previous else client.start_urgent_pilot
    options = {"grace_s": 2} | ({} if previous else {"notice_s": SCAN_NOTICE_S})
    call = _send_call(record, request_id, node_count, True, function, SCAN_PILOT, **options)
    if previous:
        previous.end_time = call.answered_time
    record.pilot_grants.append(grant := PilotGrant(call, previous))
    nodes = call.answer.nodes
    while time.time() < call.sent_time + call.deadline_s and (
        nodes := [
            node
            for node in nodes
            if not _has_process(record.directory / "nodes" / node, f" pilot:{SCAN_PILOT} ")
            if not has_node_fault(record, node, call.sent_time, time.time())
        ]
    ):
        time.sleep(0.1)
    return grant


def _has_process(path, text, max_age_s=math.inf):
    """Return whether a process of at most `max_age_s` has appended `text` to `path` in the last second."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(max(0, os.fstat(file.fileno()).st_size - TAIL_BYTES))
        lines = [line for line in file.read().decode().splitlines()[1:] if line.endswith(";")]
        now_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        times_s = [map(float, line.split()[1:3]) for line in lines if text in line]
        return any(line_s > now_s - 1 and start_s > now_s - max_age_s for line_s, start_s in times_s)
    return False


def _release_node(client, record, request_id, owner, node):
    record.node_releases.append(release := NodeRelease(owner, node, time.time()))
    with contextlib.suppress(ConflictError):  # A fault has taken the node from the request.
        answer = retry_call(client.release_urgent, request_id, [node])
        release.answered_time = time.time()
        return answer
    return None


def _release_rank(client, record, request_id, generator):
    record.supervised_calls.append(supervised := SupervisedCall(request_id, "partial_release"))
    command = record.create_command(f"urgent:{request_id}", request_id, 4, "ignores_sigterm")
    call = _send_call(record, request_id, 3, True, client.request_urgent, command, walltime_s=30, grace_s=0)
    record.urgent_calls.remove(call)  # Its released rank does not complete.
    record.released_calls.append(call)
    if call.answer.status == "granted":
        time.sleep(generator.uniform(0.2, 0.6))
        node = generator.choice(call.answer.nodes)
        supervised.answer = _release_node(client, record, request_id, f"urgent:{request_id}", node)
        supervised.answered_time = time.time()
    supervised.ended_answer = retry_call(client.wait_for_urgent, request_id, timeout_s=OUTAGE_TIMEOUT_S)
    call.final_answer, supervised.ended_time = supervised.ended_answer, time.time()


def _send_burst(sender, config_path, record, index):
    """Every second burst exceeds the requests that the leader works on at once, and the nodes."""
    is_feasible = index % 2 == 0
    count, deadline_s = (
        (FEASIBLE_BURST_COUNT, FEASIBLE_DEADLINE_S)
        if is_feasible
        else (OVERLOAD_BURST_COUNT, OVERLOAD_DEADLINE_S)
    )
    calls = [UrgentCall(f"burst{index}-{i}", 1, deadline_s, is_feasible, 0.0) for i in range(count)]
    commands = [record.create_command(f"urgent:{call.id}", call.id, 0.1) for call in calls]
    record.urgent_calls += sender.submit(_time_burst, config_path, calls, commands).result()


def _time_burst(config_path, calls, commands):
    """It needs its own process: other threads would delay its answers."""

    async def send_request(client, call, command):
        options = {"nodes": 1, "deadline_s": call.deadline_s, "walltime_s": 5, "grace_s": 0}
        call.sent_time = time.time()
        call.answer = await client.request_urgent(command, id=call.id, **options)
        call.answered_time = time.time()

    async def send_requests():
        async with AsyncClient(config_path) as client:
            await asyncio.gather(*map(send_request, itertools.repeat(client), calls, commands))

    asyncio.run(send_requests())
    with Client(config_path) as client:
        for call in (call for call in calls if call.answer.status == "granted"):
            call.ended_answer = retry_call(client.wait_for_urgent, call.id, timeout_s=OUTAGE_TIMEOUT_S)
    return calls


def count_coverage(record, archive_directory):
    burst_calls = [call for call in record.urgent_calls if call.id.startswith("burst")]
    return {
        "tasks": sum(len(queue.accepted) for queue in record.queues.values()),
        "tasks_of_the_urgent_pilot": len(record.queues[SCAN_PILOT].accepted),
        "pilot_grants": len(record.pilot_grants),
        "judged_firm_nodes": len(scan_checks.list_firm_periods(record)),
        "judged_releases": len(scan_checks.list_judged_releases(record)),
        "jobs": len(record.ended_jobs),
        "preemptions": len(scan_checks.list_preempted_starts(record)),
        "judged_job_notices": len(scan_checks.list_judged_victims(record)),
        "faults": len(record.faults),
        **Counter(f"burst_{call.answer.status}" for call in burst_calls),
        **Counter(call.answer.status for call in record.urgent_calls),
    }


OWN_CHECKS = {name: check for name, check in vars(scan_checks).items() if name.startswith("check_")}
CHECKS = checks.CHECKS | OWN_CHECKS
