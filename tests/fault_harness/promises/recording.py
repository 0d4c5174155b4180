"""The threads that fill a `Record`, and the readings that complete it."""

import contextlib
import random
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

from nodelease.protocol.errors import NotFoundError
from nodelease.verify.waiting import start_thread
from tests.fault_harness.promises import cluster_users
from tests.fault_harness.promises.record import retry_call

DRAIN_TIMEOUT_S = 180.0


class ThreadGroup:
    """The last argument of each function is an event that tells it to return. An exception is a violation."""

    def __init__(self, record, seeds):
        self._record, self._seeds = record, seeds
        self._threads, self._is_finished = [], threading.Event()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._is_finished.set()
        for thread in self._threads:
            if error := thread.exception(DRAIN_TIMEOUT_S):
                self._record.wrong_answers.append(f"a client or an injector has failed with {error!r}")
                traceback.print_exception(error)

    def start(self, function, *arguments):
        self._threads.append(start_thread(lambda: function(*arguments, self._is_finished)))

    def start_seeded(self, function, *arguments):
        self.start(function, *arguments, random.Random(self._seeds.random()))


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
    # A call without an answer has raised an exception, which `wrong_answers` has.
    record.urgent_calls = [call for call in record.urgent_calls if call.answer]
    for call in record.urgent_calls:
        with contextlib.suppress(NotFoundError):
            call.final_answer = client.get_urgent(call.id)
    cluster_users.read_events(client, record.archived_events)


def read_node_histories(client, record):
    def read_history(execution):
        try:
            history = client.get_node_history(execution.node, at=execution.start_time)
            record.node_histories.append((execution, history))
        except NotFoundError as error:
            record.wrong_answers.append(f"no history has {execution}: {error}")

    first_executions = {(e.node, e.epoch): e for e in reversed(record.executions)}
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(read_history, first_executions.values()))
