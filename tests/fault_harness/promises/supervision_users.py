"""A user whose urgent requests are extended, released, failed, finished unevenly, and restarted."""

import contextlib
import itertools
import time

from nodelease import Client
from nodelease.protocol.errors import ConflictError, NotFoundError
from tests.fault_harness.promises.cluster_users import FEASIBLE_DEADLINE_S
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S, SupervisedCall, retry_call

NODE_COUNT = 2
FIRST_WALLTIME_S, EXTENDED_WALLTIME_S = 3.0, 7.0
ENDLESS_S = 3600
LAST_ROUND_DELAY_S = 2.5  # The checks skip a request that starts sooner after a fault.
RETURN_LISTING_DELAY_S = 2.5  # Rank 1 has failed over 2 s earlier, and rank 0 still runs.
# By scenario: the recorder's duration and behavior, and the options of the request.
SCENARIOS = {
    "extend": (ENDLESS_S, "plain", {"walltime_s": FIRST_WALLTIME_S}),
    "release": (ENDLESS_S, "ignores_sigterm", {}),
    "failure": (ENDLESS_S, "rank_1_fails_at_once", {"kill_on_failure": True}),
    "return": (4, "rank_1_fails_at_once", {}),
    "restart": (3, "plain", {"restarts": 3}),
}


def supervise_requests(config_path, record, kill_containment, generator, is_finished):
    """The last round follows every fault, so that the promises about time are judged at least once."""
    client = Client(config_path)
    for index in itertools.count():
        if is_last := is_finished.is_set():
            time.sleep(LAST_ROUND_DELAY_S)
        for scenario in SCENARIOS:
            call = SupervisedCall(f"{scenario}{index}", scenario)
            record.supervised_calls.append(call)
            with contextlib.suppress(NotFoundError):  # An `unavailable` request may not be recorded.
                _run_scenario(
                    kill_containment, client, record, call, 0.2 if is_last else generator.uniform(0, 1.1)
                )
        if is_last:
            return


def _run_scenario(kill_containment, client, record, call, delay_fraction):
    duration_s, behavior, options = SCENARIOS[call.scenario]
    command = record.create_command(f"urgent:{call.id}", call.id, duration_s, behavior)
    options = {
        "nodes": NODE_COUNT,
        "deadline_s": FEASIBLE_DEADLINE_S,
        "walltime_s": 30,
        "grace_s": 0,
    } | options
    grant = client.request_urgent(command, id=call.id, **options)
    if grant.status == "granted":
        time.sleep(delay_fraction * (FIRST_WALLTIME_S if call.scenario == "extend" else 1.0))
        if call.scenario == "extend":
            with contextlib.suppress(ConflictError):
                call.answer = retry_call(client.extend_urgent, call.id, EXTENDED_WALLTIME_S)
        elif call.scenario == "release":
            call.answer = retry_call(client.release_urgent, call.id)
        elif call.scenario == "restart" and kill_containment:
            kill_containment(grant.nodes[0])
        elif call.scenario == "return":
            time.sleep(RETURN_LISTING_DELAY_S)
            sent_time, nodes = time.time(), retry_call(client.list_nodes)
            call.owners = (sent_time, {node.name: node.owner for node in nodes})
        call.answered_time = time.time()
    call.ended_answer = retry_call(client.wait_for_urgent, call.id, timeout_s=2 * OUTAGE_TIMEOUT_S)
    call.ended_time = time.time()
