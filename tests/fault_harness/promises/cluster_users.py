"""The other users: urgent requests, batch jobs, short pilots, a worker pool, functions and an observer."""

import contextlib
import itertools
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor

from nodelease import Allocation, Client, Executor, TaskSpec
from nodelease.client.runs import ENDED_STATES
from nodelease.protocol.errors import NodeleaseError, NotFoundError, UnavailableError
from nodelease.verify.waiting import wait_until
from tests.fault_harness.promises.interfaces import close_interface, time_urgent_request
from tests.fault_harness.promises.record import (
    INCOMPLETE_OUTPUT_REASON,
    OUTAGE_TIMEOUT_S,
    UrgentCall,
    retry_call,
)

# By interface. A silent node gets its substitute sooner in a request for five or more.
MAX_REQUEST_NODE_COUNTS = {"sdk": 8, "async": 3, "cli": 3, "http": 3}
FEASIBLE_DEADLINE_S = 40.0
URGENT_WALLTIME_S, JOB_WALLTIME_S = 5.0, 14.0
BLOCKER_NODE_COUNT, BIG_JOB_NODE_COUNT = 2, 8
OVERSIZED_NODE_COUNT = 10_000
MAX_WORKER_COUNT = 12
EXPIRING_PILOT = "expiring"
LONG_NOTICE_S = 3.0


def send_urgent_requests(config_path, record, interface_name, generator, is_finished):
    """Only the SDKs get deadlines that a fault can exceed: the other two cannot be timed from their send."""
    client, sender = Client(config_path), ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    max_node_count = MAX_REQUEST_NODE_COUNTS[interface_name]
    for index in itertools.count():
        if is_finished.wait(generator.uniform(0.2, 3.0)):
            sender.submit(close_interface, interface_name, config_path).result()
            sender.shutdown()
            return
        request_id, node_count = f"{interface_name}{index}", generator.randint(1, max_node_count)
        deadline_s, draw = FEASIBLE_DEADLINE_S, generator.random()
        if draw < 0.05:
            node_count = OVERSIZED_NODE_COUNT
        elif draw < 0.5 and interface_name in ("sdk", "async"):
            deadline_s = generator.uniform(1.0, 4.0)
        is_feasible = deadline_s == FEASIBLE_DEADLINE_S and node_count <= max_node_count
        behavior = generator.choice(("plain", "leaves_daemon", "leaves_forking_daemon"))
        command = record.create_command(f"urgent:{request_id}", request_id, generator.random(), behavior)
        options = {"nodes": node_count, "deadline_s": deadline_s, "grace_s": generator.choice((0, 0, 0.5, 2))}
        call = UrgentCall(request_id, node_count, deadline_s, is_feasible, time.time())
        if draw > 0.85:
            call.start_after_s = options["start_after_s"] = generator.uniform(0.5, 3.0)
        record.urgent_calls.append(call)
        options |= {"id": request_id, "walltime_s": URGENT_WALLTIME_S}
        timing = sender.submit(time_urgent_request, interface_name, config_path, command, options)
        call.sent_time, call.answer, call.answered_time = timing.result()
        with contextlib.suppress(NotFoundError):
            ended = retry_call(client.wait_for_urgent, request_id, timeout_s=OUTAGE_TIMEOUT_S)
            call.ended_answer = ended
            for rank in (rank.rank for rank in ended.ranks if rank.state == "exited"):
                call.logs[rank] = retry_call(_read_rank_log, client, record, request_id, rank)


def _read_rank_log(client, record, request_id, rank):
    try:
        return client.read_urgent_logs(request_id, rank=rank)
    except NodeleaseError as error:
        if not record.can_output_hang or "has not answered in" not in str(error):
            raise
        raise UnavailableError("the leader's output_directory hangs") from error


def submit_jobs(config_path, record, is_finished):
    """Keep a big job waiting behind a small one, so that its idle nodes are lent."""
    client = Client(config_path)
    for index in itertools.count():
        jobs = [(f"blocker{index}", BLOCKER_NODE_COUNT, 60.0), (f"big{index}", BIG_JOB_NODE_COUNT, 0.2)]
        for job_id, node_count, duration_s in jobs:
            command = record.create_command(f"job:{job_id}", job_id, duration_s, "leaves_daemon")
            retry_call(client.submit_job, command, id=job_id, nodes=node_count, walltime_s=JOB_WALLTIME_S)
        for job_id, _, _ in jobs:
            # Urgent requests go first, so their stream can delay a job until it ends.
            while retry_call(client.get_job, job_id).state not in ENDED_STATES and not is_finished.wait(0.5):
                pass
            record.ended_jobs.append(retry_call(client.wait_for_job, job_id, timeout_s=OUTAGE_TIMEOUT_S))
        if is_finished.is_set():
            return


def run_expiring_pilots(config_path, record, generator, is_finished):
    """Start a pilot again whenever its walltime has ended. Its tasks understate their duration."""
    client = Client(config_path)
    command = record.create_command(f"pilot:{EXPIRING_PILOT}", "endless", 3600, "ignores_sigterm")
    for index in itertools.count():
        walltime_s = generator.uniform(4 * LONG_NOTICE_S, 6 * LONG_NOTICE_S)
        options = {"max_nodes": 12, "walltime_s": walltime_s, "notice_s": LONG_NOTICE_S}
        retry_call(client.start_pilot, EXPIRING_PILOT, 2, **options)
        spec = TaskSpec(command=command, array=((1, 60, 1),), estimate_s=0.2)
        retry_call(client.submit_tasks, EXPIRING_PILOT, [spec], key=f"k{index}")
        while retry_call(client.get_pilot, EXPIRING_PILOT).state != "ended":
            if is_finished.wait(0.5):
                return
        retry_call(client.cancel_tasks, EXPIRING_PILOT)


def run_until_loan_ends(client, record, observers, config_path):
    """Lend idle nodes to the pilot with the long notice. Under load, chance decides which pilot borrows."""
    node_count = len(client.list_nodes())
    client.wait_for_pilot_end(EXPIRING_PILOT, timeout_s=OUTAGE_TIMEOUT_S)
    client.cancel_tasks(EXPIRING_PILOT)  # With a backlog, it would grow to its maximum without a loan.
    client.start_pilot(EXPIRING_PILOT, 1, max_nodes=3, notice_s=LONG_NOTICE_S)
    wait_until(lambda: client.get_pilot(EXPIRING_PILOT).nodes, OUTAGE_TIMEOUT_S, "the pilot's node")
    client.submit_job(["sleep", "3600"], nodes=1, walltime_s=JOB_WALLTIME_S)
    waiting_job = client.submit_job(["true"], nodes=node_count - 1, walltime_s=JOB_WALLTIME_S)
    command = record.create_command(f"pilot:{EXPIRING_PILOT}", "endless", 3600, "ignores_sigterm")
    with observers:
        observers.start(observe_cluster, config_path, record)
        client.submit_tasks(EXPIRING_PILOT, [TaskSpec(command=command, array=((1, 60, 1),), estimate_s=0.2)])
        client.wait_for_job(waiting_job.id, timeout_s=OUTAGE_TIMEOUT_S)
    client.stop_pilot(EXPIRING_PILOT)
    client.wait_for_pilot_end(EXPIRING_PILOT, timeout_s=OUTAGE_TIMEOUT_S)


def run_worker_pool(config_path, record, pilot, generator, is_finished):
    def record_exit(worker):
        record.worker_exit_times[worker.id] = time.time()

    command = record.create_command(f"pilot:{pilot}", "worker", 3600, "leaves_daemon")
    with Allocation(pilot, command, config_path, min_loan_s=3, on_exit=record_exit) as allocation:
        while not is_finished.wait(generator.uniform(1, 4)):
            allocation.set_worker_count(generator.randint(1, MAX_WORKER_COUNT))
            if workers := allocation.list_workers():
                with contextlib.suppress(UnavailableError):
                    allocation.stop_worker(generator.choice(workers).id)


def call_functions(config_path, record, pilot, generator, is_finished):
    directory = str(record.directory / "nodes")

    def repeat_bytes(data, count):
        """Write the lines of recorder.pl, and return the attempt's identity with the value."""
        names = ("NODE", "OWNER", "EPOCH", "TASK_ID", "ATTEMPT")
        node, owner, epoch, task_id, attempt = (os.environ[f"NODELEASE_{name}"] for name in names)
        identity = (
            f"{time.clock_gettime(time.CLOCK_BOOTTIME):.6f} {owner} function {epoch} {task_id} {attempt}"
        )
        with open(f"{directory}/{node}", "ab", buffering=0) as file:
            for kind in ["start", *["alive"] * (count // 2), "success"]:
                time.sleep(0.03 if kind == "alive" else 0)
                file.write(f"\n{kind} {time.clock_gettime(time.CLOCK_BOOTTIME):.6f} {identity} ;".encode())
        return int(task_id), int(attempt), data * count

    with Executor(pilot, config_path, working_directory=record.shared_directory) as executor:
        while not is_finished.wait(0.5):
            calls = [(generator.randbytes(generator.choice((8, 20_000))), count) for count in range(12)]
            sent_time = time.time()
            futures = [executor.submit(repeat_bytes, *arguments) for arguments in calls]
            for (data, count), future in zip(calls, futures, strict=True):
                notes = getattr(future.exception(2 * OUTAGE_TIMEOUT_S), "__notes__", [])
                if INCOMPLETE_OUTPUT_REASON in "".join(notes):
                    record.lost_values.append((sent_time, time.time(), len(data) * count))
                    continue
                task_id, attempt, value = future.result()
                record.function_attempts[pilot, task_id] = attempt
                if value != data * count:
                    record.wrong_answers.append(f"a function with {count=} has returned another value")


def read_events(client, events):
    """Append the events that follow the last of `events`."""
    while page := retry_call(client.list_events, after=events[-1].sequence if events else 0):
        events += page


def follow_events(config_path, record, is_finished):
    client = Client(config_path)
    while not is_finished.wait(0.5):
        read_events(client, record.followed_events)


def observe_cluster(config_path, record, is_finished):
    client = Client(config_path, timeout_s=1.0)
    while not is_finished.wait(0.25):
        with contextlib.suppress(UnavailableError):
            sent_time, nodes = time.time(), client.list_nodes()
            record.node_listings.append((sent_time, time.time(), nodes))
            sent_time, pilots = time.time(), client.list_pilots()
            record.pilot_listings.append((sent_time, time.time(), pilots))
