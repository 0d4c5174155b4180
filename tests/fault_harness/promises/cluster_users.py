"""The other users: urgent requests, batch jobs, a worker pool, Python functions and an observer."""

import contextlib
import itertools
import time

from nodelease import Allocation, Client, Executor
from nodelease.client.runs import ENDED_STATES
from nodelease.protocol.errors import NotFoundError, UnavailableError
from tests.fault_harness.promises.interfaces import INTERFACES
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S, UrgentCall, retry_call

MAX_REQUEST_NODE_COUNT = 3
FEASIBLE_DEADLINE_S = 40.0
BLOCKER_NODE_COUNT, BIG_JOB_NODE_COUNT = 2, 8
OVERSIZED_NODE_COUNT = 10_000


def send_urgent_requests(config_path, record, interface_name, generator, is_finished):
    """Only the SDKs get deadlines that a fault can exceed: the other two cannot be timed from their send."""
    interface, client = INTERFACES[interface_name](config_path), Client(config_path)
    for index in itertools.count():
        if is_finished.wait(generator.uniform(0.2, 3.0)):
            return
        request_id, node_count = f"{interface_name}{index}", generator.randint(1, MAX_REQUEST_NODE_COUNT)
        deadline_s, draw = FEASIBLE_DEADLINE_S, generator.random()
        if draw < 0.05:
            node_count = OVERSIZED_NODE_COUNT
        elif draw < 0.5 and interface_name in ("sdk", "async"):
            deadline_s = generator.uniform(1.0, 4.0)
        is_feasible = deadline_s == FEASIBLE_DEADLINE_S and node_count <= MAX_REQUEST_NODE_COUNT
        behavior = generator.choice(("plain", "leaves_daemon"))
        command = record.create_command(f"urgent:{request_id}", request_id, generator.random(), behavior)
        options = {"nodes": node_count, "deadline_s": deadline_s, "grace_s": generator.choice((0, 0, 0.5, 2))}
        call = UrgentCall(request_id, node_count, deadline_s, is_feasible, time.time())
        if draw > 0.85:
            call.start_after_s = options["start_after_s"] = generator.uniform(0.5, 3.0)
        record.urgent_calls.append(call)
        call.answer = interface.request_urgent(command, id=request_id, walltime_s=5, **options)
        call.answered_time = time.time()
        with contextlib.suppress(NotFoundError):
            retry_call(client.wait_for_urgent, request_id, timeout_s=OUTAGE_TIMEOUT_S)


def submit_jobs(config_path, record, is_finished):
    """Keep a big job waiting behind a small one, so that its idle nodes are lent."""
    client = Client(config_path)
    for index in itertools.count():
        jobs = [(f"blocker{index}", BLOCKER_NODE_COUNT, 60.0), (f"big{index}", BIG_JOB_NODE_COUNT, 0.2)]
        for job_id, node_count, duration_s in jobs:
            command = record.create_command(f"job:{job_id}", job_id, duration_s, "leaves_daemon")
            retry_call(client.submit_job, command, id=job_id, nodes=node_count, walltime_s=14)
        for job_id, _, _ in jobs:
            # Urgent requests go first, so their stream can delay a job until it ends.
            while retry_call(client.get_job, job_id).state not in ENDED_STATES and not is_finished.wait(0.5):
                pass
            retry_call(client.wait_for_job, job_id, timeout_s=OUTAGE_TIMEOUT_S)
        if is_finished.is_set():
            return


def run_worker_pool(config_path, record, pilot, generator, is_finished):
    def record_exit(worker):
        record.worker_exit_times[worker.id] = time.time()

    command = record.create_command(f"pilot:{pilot}", "worker", 3600, "leaves_daemon")
    with Allocation(pilot, command, config_path, min_loan_s=3, on_exit=record_exit) as allocation:
        while not is_finished.wait(generator.uniform(1, 4)):
            allocation.set_worker_count(generator.randint(1, 4))
            if workers := allocation.list_workers():
                with contextlib.suppress(UnavailableError):
                    allocation.stop_worker(generator.choice(workers).id)


def call_functions(config_path, record, pilot, generator, is_finished):
    def repeat_bytes(data, count):
        return data * count

    with Executor(pilot, config_path, working_directory=record.directory) as executor:
        while not is_finished.wait(0.5):
            calls = [(generator.randbytes(generator.choice((8, 20_000))), count) for count in range(12)]
            futures = [executor.submit(repeat_bytes, *arguments) for arguments in calls]
            for (data, count), future in zip(calls, futures, strict=True):
                if future.result(2 * OUTAGE_TIMEOUT_S) != data * count:
                    record.wrong_answers.append(f"a function with {count=} has returned another value")


def read_events(client, events):
    """Append the events that follow the last of `events`."""
    while page := retry_call(client.list_events, after=events[-1].sequence if events else 0):
        events += page


def follow_events(config_path, record, is_finished):
    client = Client(config_path)
    while not is_finished.wait(0.5):
        read_events(client, record.followed_events)


def observe_nodes(config_path, record, is_finished):
    client = Client(config_path, timeout_s=1.0)
    while not is_finished.wait(0.25):
        with contextlib.suppress(UnavailableError):
            sent_time, nodes = time.time(), client.list_nodes()
            record.node_listings.append((sent_time, time.time(), nodes))
