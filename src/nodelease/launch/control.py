"""The packets between an agent and the step server of its run, and the agent's part of a peer's handshake."""

from typing import Literal

from nodelease.launch.layout import derive_key
from nodelease.protocol.limits import Count
from nodelease.protocol.message import Message

MAX_PACKET_BYTES = 4096
MAX_LEFT_NODE_COUNT = 500
RUN_TAG_BYTES = 16
LOST_FILES_EXIT_CODE = 74  # EX_IOERR. It replaces 0 if a killed process may have left a file incomplete.

# A peer sends the run's tag to the launch port, and gets one of these. The step server sends the first.
ACCEPTED, UNKNOWN_RUN, ENDED_RUN = b"+", b"?", b"-"

ConnectionKind = Literal["peer", "pmi", "local"]


def derive_run_tag(secret: bytes) -> bytes:
    """Return the public name of the run. It selects the step server, which then authenticates the peer."""
    return derive_key(secret, b"tag")[:RUN_TAG_BYTES]


class ContextFile(Message):
    """The first packet. Its descriptor is a file with the `RunContext`."""


class NewConnection(Message):
    """Its descriptor is a connection that the agent has accepted."""

    kind: ConnectionKind


class RankExited(Message):
    local_rank: int
    exit_code: int


class NodesLeft(Message):
    """The run no longer has the nodes with these indices, at most `MAX_LEFT_NODE_COUNT` in a packet."""

    node_indices: list[int]


class WorldStarted(Message):
    """A rank of the run's command, on any node, has called MPI_Init."""


class WorldFailed(Message):
    """The agent kills the ranks of the run's command."""

    cause: str
    exit_code: int | None  # The code of MPI_Abort, if a rank of this node has called it.


class StepsCounted(Message):
    """The steps that run on this node besides the command, for display. It is sent when a step ends, and
    otherwise at most once in a second."""

    step_count: Count
    cpu_time_ms: Count = 0  # Of all steps that have ended, as is the next.
    peak_memory_bytes: Count = 0


AgentToServer = ContextFile | NewConnection | NodesLeft | RankExited
ServerToAgent = WorldStarted | WorldFailed | StepsCounted
