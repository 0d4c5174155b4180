"""Runs one seed: faults under load, then healing until every user has finished."""

import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from unittest.mock import patch

from nodelease.config import Hook, Policy, Pool, SchedulerReplica, SiteConfig, Timeouts
from nodelease.scheduler.agents import table
from nodelease.scheduler.service import batch_log, node_set_log
from tests.simulation.faults.checker import Checker
from tests.simulation.faults.cluster import Cluster
from tests.simulation.faults.event_loop import EventLoop
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.injector import Injector, Profile
from tests.simulation.faults.network import Network
from tests.simulation.faults.site import Site
from tests.simulation.faults.store import Store
from tests.simulation.faults.workload import Workload

FIRST_MAINTENANCE_SEED = 10**9  # From it on, seeds also have maintenance windows.
FIRST_URGENT_WORK_SEED = 2 * 10**9  # From it on: urgent pilots, preemptible jobs and partial releases.
FIRST_EXCEPTION_SEED = 3 * 10**9  # From it on, the profile `mixed` raises exceptions in leaders' handlers.
STARTUP_S = 1.0
HEAL_TIME_S = 40.0
SETTLING_S = 16.0  # After it, every connection and process that a fault left behind has ended.
LIVENESS_TIMEOUT_S = 600.0
PROFILE_WEIGHTS: dict[Profile, int] = {"none": 1, "pilot": 1, "scheduler": 2, "node": 1, "mixed": 8}
# So that a small ledger has its batches split, merged and deleted.
BATCH_LIMITS = {"BATCH_BYTES": 1000, "SPARE_BYTES": 4000, "SPARE_BATCH_COUNT": 20}
NODE_SET_LIMITS = {"MAX_SET_NODE_COUNT": 4, "MAX_STORED_PER_CURRENT_NAME": 2, "MIN_REWRITTEN_NODE_COUNT": 2}
TABLE_LIMITS = {"MAX_SLICE_AGENT_COUNT": 2, "MAX_REPORT_AGENT_COUNT": 3}
WALL_CLOCK_ERRORS_S = (-3600.0, -100.0, 0.0, 100.0, 3600.0)
FEASIBILITY_PROFILES = ("none", "pilot")  # Their schedulers and nodes are healthy.
POOL = Pool(partition="pool", urgent_partition="urgent", max_nodes=7, transfer_margin_s=3.0)
HOOK = Hook(name="scratch", command=("true",), timeout_s=1.0, retry_interval_s=2.0)


@dataclass(frozen=True)
class SeedResult:
    seed: int
    profile: Profile
    failed_check: str | None
    detail: str
    duration_s: float  # In virtual time.
    counts: Counter[str]


def _create_config(loop: EventLoop, profile: Profile, seed: int) -> SiteConfig:
    """Leases are shorter than the defaults, so that they expire during the faults of one seed."""
    timeouts = Timeouts(
        heartbeat_interval_s=1.0,
        node_timeout_s=3.0,
        node_lease_s=6.0,
        lease_margin_s=4.0,
        return_margin_s=1.0,
        pilot_lease_s=3.0,
        outage_limit_s=loop.random.choice((4.0, 15.0)) if profile == "mixed" else 600.0,
    )
    policy = Policy(
        urgent_headroom_nodes=loop.random.choice((0, 0, 1)),
        reclaim_grace_s=loop.random.choice((0.0, 3.0, 12.0)),
        idle_release_s=loop.random.choice((2.0, 60.0)),
        min_loan_s=1.0,
    )
    return SiteConfig(
        store=[],
        scheduler=[
            SchedulerReplica(f"scheduler{n}", f"scheduler{n}:1", f"scheduler{n}:2") for n in (1, 2, 3)
        ],
        tls_directory="tls",
        output_directory="output",
        timeouts=timeouts,
        policy=policy,
        hook=(HOOK,) if profile == "mixed" and seed % 4 == 3 else (),
        pool=POOL if profile == "mixed" and seed % 4 == 1 else None,
    )


def draw_profile(loop: EventLoop) -> Profile:
    return loop.random.choices(list(PROFILE_WEIGHTS), list(PROFILE_WEIGHTS.values()))[0]


def run_seed(seed: int, write_trace: Callable[[str], None] | None = None) -> SeedResult:
    loop = EventLoop(seed, write_trace)
    profile = draw_profile(loop)
    config, network = _create_config(loop, profile, seed), Network(loop)
    loop.log("faults", profile, config.timeouts, config.policy)
    checker = Checker(
        loop,
        config.timeouts,
        allows_lost_attempts=profile in ("node", "mixed"),
        are_pilots_healthy=profile in ("none", "scheduler"),
    )
    site = Site(config, loop, network, Store(network), checker, departure_end_time_s=HEAL_TIME_S)
    site.upgrade_time_s = HEAL_TIME_S / 2 if seed % 7 < 3 else 0.0
    site.raises_exceptions = profile == "mixed" and seed >= FIRST_EXCEPTION_SEED
    site.gateway_count = 2 if seed % 11 % 2 else 0
    if seed % 3 == 2:
        site.wall_clock_errors_s = WALL_CLOCK_ERRORS_S
    failed_check, detail = None, ""
    try:
        cluster = Cluster(site, loop.random.randint(4, 7))
        with (
            patch.multiple(batch_log, **BATCH_LIMITS),
            patch.multiple(node_set_log, **NODE_SET_LIMITS),
            patch.multiple(table, **TABLE_LIMITS),
        ):
            # Long worlds leave fewer feasible requests to check, so only some seeds have them.
            _run_phases(
                cluster,
                profile,
                has_workers=seed % 4 == 1,
                has_long_worlds=seed % 5 < 2,
                has_maintenance=seed >= FIRST_MAINTENANCE_SEED
                and (seed < FIRST_URGENT_WORK_SEED or seed % 9 < 2),
                has_urgent_work=seed >= FIRST_URGENT_WORK_SEED,
            )
    except ViolationError as error:
        failed_check, detail = error.check, str(error)
    except Exception:
        failed_check, detail = "no_exception", f"no_exception: {traceback.format_exc(limit=-6)}"
    checker.counts["events"] = loop.event_count
    return SeedResult(seed, profile, failed_check, detail, loop.now_s, checker.counts)


def _run_phases(
    cluster: Cluster,
    profile: Profile,
    *,
    has_workers: bool,
    has_long_worlds: bool,
    has_maintenance: bool,
    has_urgent_work: bool,
) -> None:
    loop = cluster.site.loop
    workload = Workload(cluster, HEAL_TIME_S, has_long_worlds=has_long_worlds or profile == "node")
    injector = Injector(cluster, profile)
    loop.run_until(STARTUP_S)
    workload.start(has_workers=has_workers, has_maintenance=has_maintenance, has_urgent_work=has_urgent_work)
    injector.start()
    loop.run_until(HEAL_TIME_S)
    injector.heal()
    loop.run_until(HEAL_TIME_S + SETTLING_S)
    _wait_for_users(loop, workload)
    if profile in FEASIBILITY_PROFILES:
        workload.check_feasible_requests()
        cluster.site.checker.runs.check_supervision_delays()
    if profile in (*FEASIBILITY_PROFILES, "node"):
        cluster.site.checker.runs.check_world_ends(cluster.site.config.timeouts.node_timeout_s)
    if cluster.site.config.pool:  # A decommissioned holder leaves only after its loan, and is then replaced.
        loop.run_until(loop.now_s + SETTLING_S)
    workload.start_final_check()
    _wait_for_users(loop, workload)


def _wait_for_users(loop: EventLoop, workload: Workload) -> None:
    while workload.active_users:
        if loop.now_s > HEAL_TIME_S + LIVENESS_TIMEOUT_S:
            raise ViolationError(
                "liveness", f"{LIVENESS_TIMEOUT_S=} after healing, users wait: {workload.active_users}"
            )
        loop.run_until(loop.now_s + 1.0)
