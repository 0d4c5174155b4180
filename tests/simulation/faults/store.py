"""A linearizable store with fenced commits, whose requests and responses can be slow or lost."""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.leadership.reports import ReplicaReport
from tests.simulation.faults.event_loop import Future, Process
from tests.simulation.faults.network import Network

STORE_MACHINE = "store"
RETRY_INTERVAL_S = 0.25
SLOW_LINK_DELAY_S = 0.3
ARCHIVE_PROBABILITY = 0.7

ValueT = TypeVar("ValueT")


class Guard(NamedTuple):
    revision: int = 0
    term: int = 0  # The revision of the holder's claim.
    incarnation: int = 0
    sequence: int = 0
    payload: bytes = b""
    writer_name: str = ""


class Store:
    def __init__(self, network: Network) -> None:
        self.guards: dict[str, Guard] = {}
        self.values: dict[str, bytes] = {}
        self.replica_reports: dict[str, ReplicaReport] = {}
        self.report_watches: dict[str, Callable[[ReplicaReport], object]] = {}  # By replica.
        self.slow_link_counts: Counter[str] = Counter()  # By machine. Its requests are delayed.
        self.has_archive = network.loop.is_drawn(ARCHIVE_PROBABILITY)
        self.archive: dict[str, bytes] = {}  # The files of `archive_directory`.
        self.delay_probability = self.loss_probability = 0.0
        self.outage_count = 0  # The number of outages that are in progress.
        self._revision = 0
        self._network, self._loop = network, network.loop

    def get_guard(self, key: str) -> Guard:
        return self.guards.get(key, Guard())

    def get_prefix(self, prefix: str) -> dict[str, bytes]:
        return {key: self.values[key] for key in sorted(self.values) if key.startswith(prefix)}

    def claim_guard(self, key: str, incarnation: int, writer_name: str = "") -> Guard:
        self._revision += 1
        payload = self.get_guard(key).payload
        self.guards[key] = Guard(self._revision, self._revision, incarnation, 0, payload, writer_name)
        return self.guards[key]

    def write_guard(self, key: str, guard: Guard) -> None:
        self._revision += 1
        self.guards[key] = guard._replace(revision=self._revision)

    async def call(
        self, process: Process, operation: Callable[[], ValueT], timeout_s: float | None = None
    ) -> ValueT:
        """Run `operation` at least once. A request in flight also applies after a timeout or a crash."""
        loop, machine = self._loop, process.machine.name
        response: Future[tuple[ValueT] | None] = Future()

        def is_lost(source: str, destination: str) -> bool:
            return (
                self.outage_count > 0
                or self._network.is_blocked(source, destination)
                or loop.is_drawn(self.loss_probability)
            )

        def send_request() -> None:
            if not response.is_done:
                delay_s = SLOW_LINK_DELAY_S if self.slow_link_counts[machine] else 0.0
                loop.call_later(self._draw_latency_s() + delay_s, apply_request)

        def apply_request() -> None:
            if not is_lost(machine, STORE_MACHINE):
                value = operation()
                if not is_lost(STORE_MACHINE, machine):
                    process.call_later(self._draw_latency_s(), lambda: response.resolve((value,)))
                    return
            process.call_later(RETRY_INTERVAL_S, send_request)

        send_request()
        if timeout_s is not None:
            process.call_later(timeout_s, lambda: response.resolve(None))
        if (result := await response) is None:
            raise UnavailableError(f"the store has not responded in {timeout_s=}")
        return result[0]

    def _draw_latency_s(self) -> float:
        if self._loop.is_drawn(self.delay_probability):
            return self._loop.random.expovariate(2.0)
        return 0.001 + 0.008 * self._loop.random.random()


class Writer:
    """The holder of a guard key, like the store's `FencedWriter`."""

    def __init__(self, store: Store, process: Process, key: str, guard: Guard) -> None:
        self.term = guard.term
        self._store, self._process, self._key, self._guard = store, process, key, guard

    def is_guard_held(self, current: Guard) -> bool:
        return current.term == self.term

    async def commit(
        self,
        puts: Mapping[str, bytes],
        deleted_keys: Sequence[str],
        on_applied: Callable[[], None],
        payload: bytes = b"",
        timeout_s: float | None = None,
    ) -> None:
        """Apply the changes once. After `UnavailableError` they may or may not have been applied."""
        store = self._store
        self._guard = guard = self._guard._replace(sequence=self._guard.sequence + 1, payload=payload)

        def apply_changes() -> bool:
            current = store.get_guard(self._key)
            if not self.is_guard_held(current):
                return False
            if (current.term, current.sequence) != (guard.term, guard.sequence):
                store.write_guard(self._key, guard)
                for key in deleted_keys:
                    store.values.pop(key, None)
                store.values.update(puts)
                on_applied()
            return True

        if not await store.call(self._process, apply_changes, timeout_s):
            raise UnavailableError(f"another writer has taken the guard key {self._key!r}")
