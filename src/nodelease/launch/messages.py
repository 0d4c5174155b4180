"""The messages of a `Channel`. Its first message is a `Request`, which selects the rest."""

import enum

from nodelease.launch.layout import Step
from nodelease.protocol.launch import RunAccess
from nodelease.protocol.message import Command, Message


class JoinWorld(Message):
    """From a child to its parent. The channel is their link."""

    step_id: str
    node_index: int


class InviteToWorld(Message):
    """From a parent to a child, whose ranks may never call MPI_Init. The channel closes when they end."""

    step_id: str


class Gather(Message):
    parts: list[bytes]  # One for each node of the sender's subtree.


class Broadcast(Message):
    parts: list[bytes]  # One for each node.


class FailureKind(enum.IntEnum):
    """A crash makes other ranks abort and links close, so the lowest value is the likeliest first cause."""

    CRASH = 0
    ABORT = 1
    MISSING_NODE = 2


class Failure(Message):
    """Toward the root, which selects one."""

    kind: FailureKind
    cause: str


class EndWorld(Message):
    cause: str


class GetAccess(Message):
    """To the run's first node, which answers with `Access`."""


class Access(Message):
    access: RunAccess


class StartStep(Message):
    """The step's processes are killed when the channel closes."""

    step: Step
    command: Command
    has_input: bool = False  # Local rank 0 reads `Input`. Other ranks read /dev/null.
    terminal_size: tuple[int, int] | None = None  # Rows and columns of a pseudo-terminal.
    # Like ssh: `command` gets the environment and the directory of the run's command, and joins no world.
    is_remote_shell: bool = False
    is_external: bool = False  # It does not stem from the run's command, so the node does not wait for it.
    shares_input: bool = False  # With `has_input`: every local rank gets a copy.


class StartSlurmStep(StartStep):
    """From `srun`. An agent of 0.5.0 cannot decode it, and would give each of its tasks SLURM_PROCID=0."""


class Input(Message):
    data: bytes  # Empty at the end.


class InputConsumed(Message):
    """Answers each `Input`, so that a rank which does not read delays no `SendSignal`."""


class ResizeTerminal(Message):
    size: tuple[int, int]


class SendSignal(Message):
    signal_number: int


class Output(Message):
    local_rank: int
    descriptor: int  # 1 or 2.
    data: bytes


class StepFailed(Message):
    cause: str
    exit_code: int  # -N for signal N.
    is_world: bool


class StepEnded(Message):
    """Every rank on the node has ended, and its output has been sent."""

    reason: str = ""  # As in `StepResult`.


Request = JoinWorld | InviteToWorld | GetAccess | StartStep | StartSlurmStep
WorldMessage = Gather | Broadcast | Failure | EndWorld
StepInput = Input | ResizeTerminal | SendSignal
StepOutput = Output | InputConsumed | StepFailed | StepEnded
ChannelMessage = Request | WorldMessage | Access | StepInput | StepOutput
