"""How much a replica or its gateway reads from one peer."""

from collections.abc import Callable
from typing import Any

from nodelease.protocol.node import AgentToScheduler
from nodelease.transport.connection import Connection, Handler

# Messages of one connection in 0.1 s. A handoff needs 3 from an agent, and at most 1 a node from a pilot.
AGENT_READ_BUDGET = 30
SERVICE_READ_BUDGET = 500
# A frame is decoded in one iteration of the loop. A pilot's largest has the costs of all its nodes.
MAX_AGENT_FRAME_BYTES = 4 * 2**20
MAX_SERVICE_FRAME_BYTES = 64 * 2**20


def create_agent_handler(
    on_message: Callable[[Connection, Any], None],
    on_close: Callable[[Connection], None],
) -> Handler:
    return Handler(
        AgentToScheduler,
        lambda _: None,
        on_message,
        on_close,
        AGENT_READ_BUDGET,
        MAX_AGENT_FRAME_BYTES,
    )
