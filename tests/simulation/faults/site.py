"""What the simulated processes of one seed share."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from nodelease.config import SiteConfig
from tests.simulation.faults.checker import Checker
from tests.simulation.faults.event_loop import EventLoop, Process
from tests.simulation.faults.network import Network
from tests.simulation.faults.store import Store


@dataclass
class Site:
    config: SiteConfig
    loop: EventLoop
    network: Network
    store: Store
    checker: Checker
    # Called around each commit with records and each effect on a containment, so that a fault can hit it.
    on_step: Callable[[Process], None] = lambda _: None
    slow_exit_probability: float = 0.0  # Of a process that outlives SIGKILL by seconds.
    init_stall_probability: float = 0.0  # Of an init that stalls just before or after a rank's start.
    hook_failure_probability: float = 0.0
    departure_end_time_s: float = 0.0  # After it, no holder leaves by itself.
    raises_exceptions: bool = False  # In the leaders' handlers.
    gateway_count: int = 0  # Of each replica.
    upgrade_time_s: float = 0.0  # Until then, the replicas announce that they read no sets of nodes.
    wall_clock_errors_s: tuple[float, ...] = (0.0,)  # A replica draws one at each start.
    min_leadership_step_s: float = 0.5  # Production has 0, which doubles the events of a seed.
    # By node, its faults: an absent mount, or a hung one. They fail only the lookups of programs.
    absent_mounts: Counter[str] = field(default_factory=Counter)
    hung_mounts: Counter[str] = field(default_factory=Counter)
    # Nodes and owners: those with a successful lookup, and those with only failed ones.
    able_nodes: set[tuple[str, str]] = field(default_factory=set)
    unable_nodes: set[tuple[str, str]] = field(default_factory=set)
    launch_ports: dict[str, Callable[..., None]] = field(default_factory=dict)  # Of the live agents.
    revoked_permits: set[tuple[str, int]] = field(default_factory=set)  # Nodes and epochs.

    @property
    def replica_names(self) -> list[str]:
        return [replica.name for replica in self.config.scheduler]
