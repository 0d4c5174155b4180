"""One node's sans-I/O state of an MPI world: the allgather on the tree, and the end after a failure."""

import math
from collections import deque
from collections.abc import Callable
from functools import cached_property

from nodelease.launch.layout import Step, describe_exit, describe_rank, expand_node_list
from nodelease.launch.messages import Broadcast, EndWorld, Failure, FailureKind, Gather, WorldMessage
from nodelease.protocol.launch import get_parent_index, list_child_indices

EXIT_STATUS_TIMEOUT_S = 0.1  # From the close of a rank's PMI connection until its exit code is expected.
CAUSE_WINDOW_S = 0.25  # The root collects failures for this long before it selects the cause.
ROOT_TIMEOUT_S = 1.0  # A node that knows of a failure and has no `EndWorld` by then ends by itself.


class World:
    """The caller sends `outbox`, calls `handle_timer`, and kills the ranks once `cause` is set."""

    def __init__(self, step: Step) -> None:
        self.step = step
        self.parent_index = get_parent_index(step.node_index)
        self.child_indices = list_child_indices(step.node_index, step.node_count)
        self.outbox: list[tuple[int, WorldMessage]] = []  # With the index of the receiver.
        self.is_started = False  # A rank on this node or on another has called MPI_Init.
        self.cause: str | None = None
        self.abort_code: int | None = None  # Of the first local rank that called MPI_Abort.
        self.active_ranks: set[int] = set()  # The local ranks between MPI_Init and MPI_Finalize.
        self.join_counts = [0] * step.ranks_per_node  # A script can run several MPI programs in turn.
        self.exit_codes: dict[int, int] = {}
        self._parts: dict[int, deque[list[bytes]]] = {
            index: deque() for index in (step.node_index, *self.child_indices)
        }
        self._callbacks: deque[Callable[[list[bytes]], None]] = deque()
        self._missing_nodes: dict[int, str] = {}  # Why the link to each of these neighbors has ended.
        self._disconnect_times_s: dict[int, float] = {}
        self._abort_codes: dict[int, int] = {}  # By local rank.
        self._failed_ranks: dict[str, int] = {}  # The local rank that each cause names.
        self._failure: Failure | None = None
        self._end_at_s = math.inf

    @cached_property
    def node_names(self) -> list[str]:
        return expand_node_list(self.step.node_list)

    @property
    def is_finished(self) -> bool:
        """Whether the local ranks have ended, and no other node needs this one."""
        is_settled = self._failure is None or self.cause is not None
        return is_settled and len(self.exit_codes) == self.step.ranks_per_node

    def get_cause_exit_code(self) -> int:
        """Return the code of the rank that `cause` names, or 0 if that rank is on another node."""
        if (local_rank := self._failed_ranks.get(self.cause or "")) is None:
            return 0
        return self._abort_codes.get(local_rank, self.exit_codes.get(local_rank, 0))

    def get_timer(self) -> float:
        exit_times_s = (time_s + EXIT_STATUS_TIMEOUT_S for time_s in self._disconnect_times_s.values())
        return min((self._end_at_s, *exit_times_s))

    def handle_timer(self, now_s: float) -> None:
        for local_rank, time_s in list(self._disconnect_times_s.items()):
            if now_s >= time_s + EXIT_STATUS_TIMEOUT_S:
                del self._disconnect_times_s[local_rank]
                self.fail_rank(local_rank, "its MPI program ended without MPI_Finalize", now_s)
        if self._failure is not None and now_s >= self._end_at_s:
            self._end_world(self._failure.cause)

    def handle_start(self, now_s: float) -> None:
        """A neighbor has started the world."""
        self.is_started = True
        self._check_progress(now_s)

    def handle_init(self, local_rank: int, now_s: float) -> bool:
        """Return whether the rank may proceed."""
        if local_rank in self.active_ranks and local_rank not in self._disconnect_times_s:
            reason = "two processes called MPI_Init as this rank; for separate worlds, set NODELEASE_MPI=none"
            self.fail_rank(local_rank, reason, now_s)
        if local_rank in self.active_ranks:
            return False
        self.active_ranks.add(local_rank)
        self.join_counts[local_rank] += 1
        self.handle_start(now_s)
        return True

    def handle_finalize(self, local_rank: int) -> None:
        self.active_ranks.discard(local_rank)

    def handle_disconnect(self, local_rank: int, now_s: float) -> None:
        """The rank's PMI connection has closed before MPI_Finalize."""
        if local_rank not in self.exit_codes:
            self._disconnect_times_s.setdefault(local_rank, now_s)

    def handle_abort(self, local_rank: int, abort_code: int, now_s: float) -> None:
        if self.abort_code is None:
            self.abort_code = abort_code
        self.fail_rank(local_rank, f"MPI_Abort with code {abort_code}", now_s, FailureKind.ABORT)
        self._abort_codes.setdefault(local_rank, abort_code)

    def handle_exit(self, local_rank: int, exit_code: int, now_s: float) -> None:
        self.exit_codes[local_rank] = exit_code
        self._disconnect_times_s.pop(local_rank, None)
        if exit_code == 0 and local_rank in self.active_ranks:
            self.fail_rank(local_rank, "exit code 0 without MPI_Finalize", now_s)
        self._check_progress(now_s)

    def start_allgather(self, part: bytes, callback: Callable[[list[bytes]], None], now_s: float) -> None:
        """Contribute this node's `part`. `callback` gets the parts of all nodes."""
        self._callbacks.append(callback)
        self._add_parts(self.step.node_index, [part], now_s)

    def handle_message(self, sender_index: int, message: WorldMessage, now_s: float) -> None:
        match message:
            case Gather():
                self._add_parts(sender_index, message.parts, now_s)
            case Broadcast():
                self._broadcast(message)
            case Failure():
                self._add_failure(message, now_s)
            case EndWorld():
                self._end_world(message.cause)

    def handle_link_end(self, neighbor_index: int, error: str, now_s: float) -> None:
        """`error` is empty if the neighbor has closed the link, as it does when its ranks have ended."""
        self._missing_nodes.setdefault(neighbor_index, error)
        self._check_progress(now_s)

    def fail_rank(
        self, local_rank: int, reason: str, now_s: float, kind: FailureKind = FailureKind.CRASH
    ) -> None:
        if local_rank in self._abort_codes:
            return  # The end of a rank after MPI_Abort is no further cause.
        rank = describe_rank(self.step.get_rank(local_rank), self.node_names[self.step.node_index])
        cause = f"{rank}: {reason}"
        self._failed_ranks[cause] = local_rank
        self._add_failure(Failure(kind, cause), now_s)

    def _add_parts(self, sender_index: int, parts: list[bytes], now_s: float) -> None:
        self._parts[sender_index].append(parts)
        if all(self._parts.values()):
            subtree_parts = [part for queue in self._parts.values() for part in queue.popleft()]
            if self.parent_index is None:
                self._broadcast(Broadcast(subtree_parts))
            else:
                self.outbox.append((self.parent_index, Gather(subtree_parts)))
        self._check_progress(now_s)

    def _broadcast(self, message: Broadcast) -> None:
        self.outbox += ((index, message) for index in self.child_indices)
        self._callbacks.popleft()(message.parts)

    def _check_progress(self, now_s: float) -> None:
        """Fail if a rank has failed, or if one waits for a rank or a node that has ended."""
        if not self.is_started:
            return
        is_waiting = bool(self._callbacks) or any(self._parts.values())
        program_count = max(1, *self.join_counts)
        for local_rank, exit_code in self.exit_codes.items():
            if exit_code != 0:
                self.fail_rank(local_rank, describe_exit(exit_code), now_s)
            elif is_waiting or self.join_counts[local_rank] < program_count:
                self.fail_rank(local_rank, "exit code 0 while other ranks wait for it in MPI_Init", now_s)
        for index, error in self._missing_nodes.items() if is_waiting else ():
            name = self.node_names[index]
            cause = (
                f"cannot reach {name}: {error}" if error else f"{name} has left, and other ranks wait for it"
            )
            self._add_failure(Failure(FailureKind.MISSING_NODE, cause), now_s)

    def _add_failure(self, failure: Failure, now_s: float) -> None:
        if self.cause is not None or (self._failure is not None and self._failure.kind <= failure.kind):
            return
        self._failure = failure
        if self.parent_index is None or self.parent_index in self._missing_nodes:
            self._end_at_s = min(self._end_at_s, now_s + CAUSE_WINDOW_S)
        else:
            self._end_at_s = min(self._end_at_s, now_s + ROOT_TIMEOUT_S)
            self.outbox.append((self.parent_index, failure))

    def _end_world(self, cause: str) -> None:
        if self.cause is None:
            self.cause, self._end_at_s = cause, math.inf
            self.outbox += ((index, EndWorld(cause)) for index in self.child_indices)
