"""The program check of a request whose nodes answer at different times."""

import asyncio
from types import SimpleNamespace

from nodelease.protocol.message import Command
from nodelease.protocol.node import ProgramAnswer
from nodelease.protocol.resources import UrgentSpec
from nodelease.scheduler.api import program_check
from tests.scheduler.harness import Cluster


def test_first_node_without_the_program_does_not_reject_a_request_that_slower_nodes_can_run():
    def answer_probe(name, _):
        [(query_id, handle_answer)] = peers.program_answer_handlers.items()
        if name == "n00":
            handle_answer(name, ProgramAnswer(query_id, "it does not exist"))
        else:
            delay_s = 2 * program_check.MAX_CHECK_S
            asyncio.get_running_loop().call_later(delay_s, handle_answer, name, ProgramAnswer(query_id, ""))

    peers = SimpleNamespace(program_answer_handlers={}, send_to_agent=answer_probe)
    call = SimpleNamespace(
        scheduler=Cluster(3).scheduler,
        replica=SimpleNamespace(peers=peers),
        principal=SimpleNamespace(user="alice"),
    )
    spec = UrgentSpec(id="scan", command=Command(("/program",), "/"), nodes=1, deadline_s=30, walltime_s=60)
    asyncio.run(program_check.require_program(call, spec))  # A rejection raises `InvalidInputError`.
