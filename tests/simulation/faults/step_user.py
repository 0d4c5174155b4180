"""Sends steps to the nodes of a run, as its user and as another, some of them long after the run's end."""

from functools import partial
from types import SimpleNamespace

from nodelease.launch.control import derive_run_tag
from nodelease.protocol.errors import ConflictError, ForbiddenError
from nodelease.protocol.launch import RunAccess
from nodelease.protocol.message import Command
from nodelease.protocol.resources import Principal
from nodelease.scheduler.api import step_routes
from nodelease.scheduler.core import Scheduler
from tests.simulation.faults.client import USER, Client
from tests.simulation.faults.commands import Program
from tests.simulation.faults.launcher import LaunchConnection
from tests.simulation.faults.step_server import StepServer, connect_to_node

PRINCIPALS = (Principal(USER, "urgent"), Principal(USER, "urgent"), Principal("other", "admin"))
MAX_DELAYS_S = (0.1, 3.0, 10.0)  # From the answer with the access until a step is sent.
MAX_DURATIONS_S = (0.1, 0.1, 8.0)
STEP_COUNT = 8  # With one access.


async def send_steps(client: Client, owner: str) -> None:
    random = client.loop.random
    principal = random.choice(PRINCIPALS)
    if (answer := await client.call_scheduler(partial(_serve_access, client, owner, principal))) is not None:
        for _ in range(STEP_COUNT):
            delay_s = random.uniform(0, random.choice(MAX_DELAYS_S))
            client.call_later(delay_s, partial(_send_step, client, owner, principal.user, *answer))


def _serve_access(
    client: Client, owner: str, principal: Principal, scheduler: Scheduler, now_s: float
) -> tuple[RunAccess, int] | None:
    """Return the answer of the production route, and the run's restart count."""
    if (run := scheduler.ledger.runs.get(owner)) is None:
        return None
    call = SimpleNamespace(get_run=lambda: run, principal=principal, scheduler=scheduler)
    try:
        step_routes.get_run_access(call).send(None)
    except StopIteration as result:
        return result.value, run.record.restart_count
    except ForbiddenError:
        client.site.checker.counts["forbidden_steps"] += 1
    except ConflictError:
        pass
    return None


def _send_step(client: Client, owner: str, user: str, access: RunAccess, restart_count: int) -> None:
    site, random = client.site, client.loop.random
    duration_s = random.uniform(0, random.choice(MAX_DURATIONS_S))
    program = Program(f"step of {owner}", duration_s, exits_on_signal=random.random() < 0.5)

    def start_step(server: StepServer) -> None:
        if step := server.start_step(access.secret, Command(program.format_argv())):
            site.checker.runs.record_step(step, (owner, restart_count), is_foreign=user != USER)

    def count_refusal(answer: bytes) -> None:
        site.checker.counts["refused_steps"] += 1

    connection = LaunchConnection("peer", derive_run_tag(access.secret), start_step, count_refusal)
    connect_to_node(site, client.name, random.choice(access.nodes), connection)
