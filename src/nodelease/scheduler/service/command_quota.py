"""The bound on the commands of open runs, which a new leader loads before it answers."""

from collections import Counter
from collections.abc import Mapping

import msgspec

from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.identifiers import OwnerKind
from nodelease.protocol.inheritance import MAX_INHERITED_BYTES, measure_variables
from nodelease.protocol.message import Command
from nodelease.protocol.quota import require_small_share
from nodelease.scheduler.entities import Run

MAX_USER_COMMAND_BYTES = 80 * 2**20
MAX_TOTAL_COMMAND_BYTES = 192 * 2**20
MAX_LAUNCH_BYTES = 2 * 2**30  # The leader sends each node its own copy of a command.
RUN_OVERHEAD_BYTES = 1024
STRING_OVERHEAD_BYTES = 16  # Decoding many short arguments or variables takes longer than their size implies.

VALIDATION_S_PER_BYTE, VALIDATION_S_PER_VALUE = 8e-9, 1e-6


def estimate_validation_s(body: bytes, command: Command | None) -> float:
    """Return the CPU time for the JSON `body` of a request with `command`. A script's line is a value."""
    try:
        byte_count, value_count = measure_variables(command.inheritance if command else None)
    except InvalidInputError:  # The validation rejects it after the same work.
        byte_count, value_count = MAX_INHERITED_BYTES, 0
    value_count += body.count(b",") + body.count(b"\\n")
    return VALIDATION_S_PER_BYTE * (byte_count + len(body)) + VALIDATION_S_PER_VALUE * value_count


def measure_command(kind: OwnerKind, command: Command) -> int:
    """A new leader decompresses the variables of each pending urgent request, for its program check."""
    byte_count = len(msgspec.msgpack.encode(command)) + RUN_OVERHEAD_BYTES
    if kind == "urgent" and command.inheritance:
        byte_count += max(0, measure_variables(command.inheritance)[0] - len(command.inheritance.variables))
    return byte_count + STRING_OVERHEAD_BYTES * (len(command.argv) + 2 * len(command.environment))


def require_launch_size(command: Command, node_count: int) -> None:
    if (command_bytes := len(msgspec.msgpack.encode(command))) * node_count > MAX_LAUNCH_BYTES:
        raise RefusedError(
            f"{command_bytes=} on each of $nodes exceed {MAX_LAUNCH_BYTES=}; "
            "pass fewer variables with --export, or put the data in a file",
            nodes=node_count,
        )


class CommandQuota:
    """For one term and one kind of run, so that a full queue of jobs refuses no urgent request.

    The sums are upper bounds. Runs that have ended are subtracted only before a refusal.
    """

    def __init__(self, kind: OwnerKind, open_runs: Mapping[str, Run]) -> None:
        self._kind, self._open_runs = kind, open_runs
        self._charges = {  # (user, bytes) by owner.
            owner: (run.record.user, measure_command(kind, run.record.spec.command))
            for owner, run in open_runs.items()
            if owner.startswith(f"{kind}:")
        }
        self._sum_charges()

    def charge_command(self, owner: str, user: str, command: Command) -> None:
        """Call it just before the run `owner` is submitted."""
        command_bytes = measure_command(self._kind, command)
        if self._find_excess(user, command_bytes):
            self._sum_charges()
            if excess := self._find_excess(user, command_bytes):
                raise RefusedError(
                    f"{command_bytes=} and the arguments and environments of {excess}; "
                    "submit again when some have ended, or pass fewer variables with --export"
                )
        self._charges[owner] = (user, command_bytes)
        self._user_bytes[user] += command_bytes

    def require_store_share(self, user: str, store_usage_fraction: float, store_quota_bytes: int) -> None:
        description = f"the open {self._kind}s of {user=}"
        try:
            require_small_share(store_usage_fraction, self._user_bytes[user] / store_quota_bytes, description)
        except RefusedError:
            self._sum_charges()
            require_small_share(store_usage_fraction, self._user_bytes[user] / store_quota_bytes, description)

    def _find_excess(self, user: str, command_bytes: int) -> str | None:
        runs = "open urgent requests" if self._kind == "urgent" else "open jobs"
        if self._user_bytes[user] + command_bytes > MAX_USER_COMMAND_BYTES:
            return f"the {runs} of {user=} exceed {MAX_USER_COMMAND_BYTES=}"
        if self._user_bytes.total() + command_bytes > MAX_TOTAL_COMMAND_BYTES:
            return f"all {runs} exceed {MAX_TOTAL_COMMAND_BYTES=}"
        return None

    def _sum_charges(self) -> None:
        self._charges = {owner: charge for owner, charge in self._charges.items() if owner in self._open_runs}
        self._user_bytes = Counter[str]()
        for user, command_bytes in self._charges.values():
            self._user_bytes[user] += command_bytes
