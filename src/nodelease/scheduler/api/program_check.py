"""Rejects an urgent request whose program does not exist on the nodes, before it kills any task."""

import asyncio
import contextlib
import itertools
import secrets

from nodelease.program_lookup import get_search_path
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.node import Probe, ProgramAnswer, ProgramQuery
from nodelease.protocol.resources import UrgentSpec
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.owners.run_history import find_user_run

QUERIED_NODE_COUNT = 8
MAX_CHECK_S = 0.25
MAX_CHECK_AFTER_ERROR_S = 2.0  # Once a node lacks the program, the other answers decide.
MAX_DEADLINE_FRACTION = 0.05
MAX_QUERY_LENGTH = 2**15  # In characters. A longer query is not sent.


async def require_program(call: Call, spec: UrgentSpec) -> None:
    """Raise if most queried nodes lack the program, and the others are silent and too few for `spec`."""
    command = spec.command
    if spec.is_batch_script or not command.argv or _is_retry(call, spec):
        return
    search_path = get_search_path(command)
    if not (search_path or "").isprintable():  # It is not UTF-8, which no message can carry.
        return
    if len(command.argv[0]) + len(command.working_directory) + len(search_path or "") > MAX_QUERY_LENGTH:
        return
    query = ProgramQuery(
        secrets.randbits(63), call.principal.user, command.argv[0], command.working_directory, search_path
    )
    nodes = (
        node
        for node in call.scheduler.ledger.nodes.values()
        if node.is_usable
        and spec.labels.items() <= node.description.labels.items()
        and node.description.gpus >= spec.gpus
        and node.description.memory_mb >= spec.memory_mb
    )
    names = [node.name for node in itertools.islice(nodes, QUERIED_NODE_COUNT)]
    answers: asyncio.Queue[tuple[str, ProgramAnswer]] = asyncio.Queue()
    errors: dict[str, str] = {}
    peers = call.replica.peers
    start_time_s, max_wait_s = asyncio.get_running_loop().time(), MAX_DEADLINE_FRACTION * spec.deadline_s
    peers.program_answer_handlers[query.id] = lambda name, answer: answers.put_nowait((name, answer))
    try:
        for name in names:
            peers.send_to_agent(name, Probe(query))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(MAX_CHECK_S, max_wait_s)) as timeout:
                while len(errors) < len(names):
                    name, answer = await answers.get()
                    if not answer.error:
                        return
                    errors[name] = answer.error
                    timeout.reschedule(start_time_s + min(MAX_CHECK_AFTER_ERROR_S, max_wait_s))
    finally:
        del peers.program_answer_handlers[query.id]
    silent_count = len(names) - len(errors)
    # Another copy of the call may have passed meanwhile.
    if silent_count < min(len(errors), spec.min_nodes or spec.nodes) and not _is_retry(call, spec):
        name, error = min(errors.items())
        raise InvalidInputError(
            f"on {name}, {error}; no task was killed. If it will exist by the start, pass --no-program-check "
            "(check_program=false in the SDK and over HTTP)"
        )


def _is_retry(call: Call, spec: UrgentSpec) -> bool:
    return find_user_run(call.scheduler.ledger, "urgent", spec.id, call.principal.user) is not None
