import asyncio
from types import SimpleNamespace

import pytest

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.message import Command
from nodelease.protocol.node import ProgramAnswer
from nodelease.protocol.resources import UrgentSpec
from nodelease.scheduler.api.program_check import require_program
from tests.scheduler.harness import Cluster

SILENT_NODE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a silent node may have it")


@pytest.mark.parametrize(
    ("silent_name", "nodes"), [(None, 1), ("n00", 2), pytest.param("n00", 1, marks=SILENT_NODE)]
)
def test_program_that_no_node_has_is_rejected(silent_name, nodes):
    def answer_probe(name, _):
        [(query_id, handle_answer)] = peers.program_answer_handlers.items()
        if name != silent_name:
            handle_answer(name, ProgramAnswer(query_id, "it does not exist"))

    peers = SimpleNamespace(program_answer_handlers={}, send_to_agent=answer_probe)
    call = SimpleNamespace(
        scheduler=Cluster(3).scheduler,
        replica=SimpleNamespace(peers=peers),
        principal=SimpleNamespace(user="alice"),
    )
    spec = UrgentSpec(id="scan", command=Command(("/absent",), "/"), nodes=nodes, deadline_s=5, walltime_s=60)
    with pytest.raises(InvalidInputError, match="no task was killed"):
        asyncio.run(require_program(call, spec))
