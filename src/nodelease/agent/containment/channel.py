"""The messages between an agent and a supervisor, and the non-blocking socket that carries them."""

import math
import socket
import struct
from typing import Any, Literal

import msgspec

from nodelease.agent.effects import ContainmentEffect
from nodelease.agent.output.staging import CopyJob, UnsavedFiles
from nodelease.protocol.attempts import AttemptId, Outcome, OutputChunk
from nodelease.protocol.message import Message

CONTAINMENT_ID_LENGTH = 16

_LENGTH = struct.Struct("!I")
_RECEIVE_BYTES = 2**16


class ReadAttemptOutput(Message):
    request_id: int
    attempt_id: AttemptId
    stream: Literal["stdout", "stderr"]
    offset: int


class LookUpAccount(Message):
    """Tells a spare the probable user of its grant, so that a directory service answers during the kill."""

    user: str


class CheckExits(Message):
    """At `time_s`, the supervisor collects the exits so far, and sends it back. A later one replaces it."""

    time_s: float


class RankStarted(Message):
    is_started: bool  # False only with proof that the command has not been executed and never will be.
    time_s: float = -math.inf
    is_partial: bool = False  # Of a node's ranks, some have started, and the others have missed `start_by_s`.


class RankOutputFailed(Message):
    error: str


class AttemptEnded(Message):
    outcome: Outcome
    unsaved: UnsavedFiles | None = None


class MainProcessExited(Message):
    """The rank's outcome waits for its leftover processes."""

    attempt_id: AttemptId


class RunInterrupted(Message):
    """See `NodeReport.is_interrupted`. It precedes the signals, and also comes from a node without ranks."""


class CheckpointReported(Message):
    attempt_id: AttemptId
    saved_s: float


class OutputStaged(Message):
    """A stream has begun to fill its staged file."""

    job: CopyJob


class ContainmentCreated(Message):
    """The first message, and with an `error` the only one."""

    error: str


class ContainmentEmptied(Message):
    """The last message: the supervisor has reaped the init, and serves the next containment."""


AgentToSupervisor = ContainmentEffect | ReadAttemptOutput | LookUpAccount | CheckExits
SupervisorToAgent = (
    RankStarted
    | RankOutputFailed
    | AttemptEnded
    | MainProcessExited
    | RunInterrupted
    | CheckpointReported
    | OutputStaged
    | OutputChunk
    | CheckExits
)
SUPERVISOR_DECODER = msgspec.msgpack.Decoder(AgentToSupervisor)
AGENT_DECODER = msgspec.msgpack.Decoder(SupervisorToAgent | ContainmentCreated | ContainmentEmptied)


def encode_frame(message: object) -> bytes:
    payload = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(payload)) + payload


class Channel:
    """Neither side ever blocks on the other, which may be stopped."""

    def __init__(self, stream_socket: socket.socket, decoder: msgspec.msgpack.Decoder[Any]) -> None:
        stream_socket.setblocking(False)
        self.socket = stream_socket
        self.is_at_end = False
        self._decoder = decoder
        self._received = bytearray()
        self._unsent = bytearray()

    def enqueue(self, message: object) -> None:
        self._unsent += encode_frame(message)

    def flush(self) -> bool:
        """Return whether nothing is left to send. Messages to a dead peer are dropped."""
        try:
            while self._unsent:
                del self._unsent[: self.socket.send(self._unsent, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            return False
        except ConnectionError:
            self._unsent.clear()
        return True

    def receive(self) -> list[Any]:
        """Return every complete message that has arrived."""
        try:
            while len(data := self.socket.recv(_RECEIVE_BYTES)) == _RECEIVE_BYTES:
                self._received += data
            self._received += data
            self.is_at_end = not data
        except BlockingIOError:
            pass
        except ConnectionError:
            self.is_at_end = True
        messages = []
        while len(self._received) >= _LENGTH.size:
            frame_end = _LENGTH.size + _LENGTH.unpack_from(self._received)[0]
            if len(self._received) < frame_end:
                break
            messages.append(self._decoder.decode(self._received[_LENGTH.size : frame_end]))
            del self._received[:frame_end]
        return messages
