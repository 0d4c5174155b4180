"""The endpoint from which a run's user gets what a step needs. The step itself goes directly to the nodes."""

from nodelease.protocol.errors import ConflictError, ForbiddenError
from nodelease.protocol.launch import RunAccess
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.owners.runs import derive_run_secret, format_launch_address, is_rank_lost


async def get_run_access(call: Call) -> RunAccess:
    """The nodes' launch addresses, and the secret that starts steps. Only the run's user gets them."""
    run = call.get_run()
    record = run.record
    if call.principal.user != record.user:  # Also an administrator: the step would run as that user.
        raise ForbiddenError(f"only user={record.user!r} can start a step in {run.owner}")
    if run.pilot:
        raise ConflictError(f"{run.owner} has no command; submit a task to {run.pilot.owner} instead")
    if record.state != "running" or not run.ranks:
        state = "ending, or a job of the batch system" if record.state == "running" else record.state
        raise ConflictError(f"{run.owner} is {state}; a step needs a running command")
    nodes = call.scheduler.ledger.nodes
    addresses = [format_launch_address(nodes[name]) if name in run.ranks else "" for name in record.nodes]
    lost_nodes = tuple(name for index, name in enumerate(record.nodes) if is_rank_lost(run, index))
    spec = record.spec
    return RunAccess(
        derive_run_secret(run), record.nodes, addresses, spec.ranks_per_node, spec.is_once, lost_nodes
    )
