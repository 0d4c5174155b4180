"""Random reservations of plain and GPU nodes, against an exhaustive search and their guarantee."""

import contextlib
import itertools
import random
from typing import NamedTuple

import pytest

from nodelease.protocol.errors import NodeleaseError, RefusedError
from tests.scheduler.test_scarce_reservations import create_cluster, create_reservation, extend_run
from tests.scheduler.test_urgent_plan import cancel_run

USERS = ("ann", "bob", "cy")
SEED_COUNT = 150  # In each test.
DEADLINE_S = 5
END_MARGIN_S = 10  # A request ends this long before its reservation.


class Reservation(NamedTuple):
    user: str
    node_count: int
    gpus: int
    start_time_s: float
    end_time_s: float


def can_keep(reservations, plain_count, gpu_count):
    """Return whether each reservation can have the same nodes throughout its period."""

    def fits_at(time_s, gpu_shares):
        shares = zip(reservations, gpu_shares, strict=True)
        active = [(r, share) for r, share in shares if r.start_time_s <= time_s < r.end_time_s]
        used_gpu_count = sum(share for _, share in active)
        used_plain_count = sum(r.node_count for r, _ in active) - used_gpu_count
        return used_gpu_count <= gpu_count and used_plain_count <= plain_count

    choices = [range(r.node_count * r.gpus, r.node_count + 1) for r in reservations]
    return any(
        all(fits_at(r.start_time_s, shares) for r in reservations) for shares in itertools.product(*choices)
    )


def create_reservations(cluster, rng, faults):
    reservations = []
    for index in range(rng.randint(3, 8)):
        # The periods of two reservations never end and start within a few seconds of each other.
        start_after_s, duration_s = rng.choice([0, 0, 0, 400, 800]), rng.choice([300, 700, 1100, 1500])
        period = cluster.now_s + start_after_s, cluster.now_s + start_after_s + duration_s
        new = Reservation(rng.choice(USERS), rng.randint(1, 3), rng.choice([0, 0, 1]), *period)
        is_feasible = can_keep([*reservations, new], len(cluster.plain_names), len(cluster.gpu_names))
        previous_count = len(reservations)
        with contextlib.suppress(RefusedError):
            create_reservation(
                cluster, f"r{index}", new.node_count, new.gpus, start_after_s, duration_s, new.user
            )
            reservations.append(new)
        if is_feasible != (len(reservations) > previous_count):
            faults.append(f"{new} has {is_feasible=}")
    return reservations


def request_inside(cluster, rng, reservation, run_ids, faults):
    runs = [cluster.get_run(run_id) for run_id in run_ids]
    used_count = sum(
        len(run.nodes) for run in runs if run.user == reservation.user and run.state == "running"
    )
    max_walltime_s = reservation.end_time_s - cluster.now_s - END_MARGIN_S
    if used_count < reservation.node_count and max_walltime_s > 0:
        walltime_s = min(max_walltime_s, rng.choice([60, 250, max_walltime_s]))
        node_count = rng.randint(1, reservation.node_count - used_count)
        terms = {"gpus": rng.randint(0, reservation.gpus), "walltime_s": walltime_s, "deadline_s": DEADLINE_S}
        run_ids.append(cluster.request_urgent(node_count, reservation.user, **terms))
        cluster.advance_time(DEADLINE_S)
        if (run := cluster.get_run(run_ids[-1])).status != "granted":
            faults.append(f"{run.id} with {terms} is refused inside {reservation}: {run.reason}")


def find_faults(seed):
    rng, faults, run_ids = random.Random(seed), [], []
    cluster = create_cluster(rng.randint(1, 5), rng.randint(1, 4))
    if rng.random() < 0.5:
        cluster.start_pilot("a", len(cluster.plain_names))
        cluster.publish_costs("a", dict.fromkeys(cluster.plain_names, 100))
    reservations = create_reservations(cluster, rng, faults)
    for _ in range(20):
        active = [r for r in reservations if r.start_time_s <= cluster.now_s < r.end_time_s]
        terms = {"gpus": rng.choice([0, 0, 1]), "walltime_s": rng.choice([60, 250, 600, 1200])}
        with contextlib.suppress(NodeleaseError):
            match rng.choice(["inside"] * 4 + ["request", "request", "job", "cancel", "extend"]):
                case "inside" if active:
                    request_inside(cluster, rng, rng.choice(active), run_ids, faults)
                case "request":
                    user = rng.choice([*USERS, "other"])
                    run_ids.append(
                        cluster.request_urgent(rng.randint(1, 4), user, deadline_s=DEADLINE_S, **terms)
                    )
                case "job":
                    cluster.submit_job(rng.randint(1, 3), **terms)
                case "cancel" if run_ids:
                    cancel_run(cluster, rng.choice(run_ids))
                case "extend" if run_ids:
                    extend_run(cluster, rng.choice(run_ids), 2 * terms["walltime_s"])
        cluster.advance_time(rng.choice([6, 6, 30, 200]))
    return faults


@pytest.mark.parametrize(
    "first_seed",
    [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(SEED_COUNT, 1500, SEED_COUNT))],
)
def test_each_feasible_reservation_is_accepted_and_kept(first_seed):
    faults = {seed: find_faults(seed) for seed in range(first_seed, first_seed + SEED_COUNT)}
    assert {seed: found for seed, found in faults.items() if found} == {}
