"""An urgent request or a batch job after its grant: its start, its Grants and its extension."""

import hashlib
from collections import deque
from collections.abc import Iterable

import msgspec

from nodelease.protocol.errors import ConflictError, InvalidInputError, UnavailableError
from nodelease.protocol.host_lists import format_host_list, format_ordered_host_list
from nodelease.protocol.launch import list_peer_indices
from nodelease.protocol.node import Grant, RankCommand
from nodelease.protocol.packed_lists import pack_host_list
from nodelease.protocol.resources import OPEN_RANK_STATES, RankState
from nodelease.scheduler.accounting.budgets import require_budget
from nodelease.scheduler.agents.messages import SetTerms
from nodelease.scheduler.entities import Node, Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.dependencies import recover_dependencies
from nodelease.scheduler.owners.launch_commands import build_launch_command
from nodelease.scheduler.owners.limits import check_extension
from nodelease.scheduler.owners.log_syncs import await_logs
from nodelease.scheduler.owners.supervision import (
    get_last_start_time,
    has_present_terms,
    move_end_time,
    record_step,
    supervise_run,
)
from nodelease.scheduler.ownership.states import Transfer
from nodelease.scheduler.ownership.transitions import grant_nodes

MAX_NAMED_NODE_COUNT = 20  # In an error message.

# Of a later address, an agent reads only whether it is empty. Steps then omit that node without an error.
_LOST_ADDRESS = "lost"


def recover_runs(ledger: Ledger) -> None:
    for run in ledger.runs.values():
        record = run.record
        if record.syncing_ranks:
            await_logs(ledger, run, record.syncing_ranks)
        if record.state in ("queued", "starting", "running"):
            ledger.open_runs[run.owner] = run
        if record.state == "queued":
            ledger.waiting |= {} if record.is_blocked else {run.owner: run}
        elif not set(OPEN_RANK_STATES).isdisjoint(record.rank_states):
            _track_ranks(ledger, run)
        elif run.owner not in ledger.open_runs:
            ledger.ended_runs.append(run)
    ledger.ended_runs = deque(sorted(ledger.ended_runs, key=lambda run: run.record.end_time_s or 0.0))
    recover_dependencies(ledger)


def start_run(ledger: Ledger, run: Run, nodes: list[Node], epoch: int) -> None:
    record = run.record
    record.state, record.start_time_s, record.reason = "running", ledger.now_s, None
    record.end_time_s = ledger.now_s + record.spec.walltime_s
    record.nodes, record.epoch = [node.name for node in nodes], epoch
    if ledger.generation_base != record.generation_base:  # The backup may lack an earlier such start.
        record.start_generation_bases[record.restart_count] = ledger.generation_base
    record.rank_states = ["starting" for _ in nodes]
    record.exit_codes = [None for _ in nodes]
    run.exited_main_names, run.is_warning_cancelled = set(), False
    if record.urgent:
        record.urgent.secured_node_count = len(nodes)
    grant_nodes(ledger, nodes, run, epoch, record.end_time_s)
    record_step(ledger, run, "committed")
    ledger.mark_run(run)
    _track_ranks(ledger, run)


def commit_transfer(ledger: Ledger, run: Run, nodes: list[Node]) -> None:
    """Set clean nodes aside until the bridge releases their holders. The request stays pending."""
    for node in nodes:
        ledger.set_drain(node, Transfer(f"set aside for {run.owner}", ledger.now_s, run.owner))
    if (urgent := run.record.urgent) and urgent.transfer:
        urgent.transfer.nodes, urgent.secured_node_count = [node.name for node in nodes], len(nodes)
    record_step(ledger, run, "committed")
    ledger.mark_run(run)


def _track_ranks(ledger: Ledger, run: Run) -> None:
    record = run.record
    for index, name in enumerate(record.nodes):
        if record.rank_states[index] not in OPEN_RANK_STATES:
            continue
        if name in run.nodes:
            run.ranks[name] = index
        elif name in ledger.stopping_runs or (name in ledger.nodes and ledger.nodes[name].owner):
            record.rank_states[index] = "killed"  # A leader of release 0.3.1 has granted the node since.
        else:
            run.stopping_ranks[name], ledger.stopping_runs[name] = index, run
    run.starting_rank_count = record.rank_states.count("starting") if run.ranks else 0
    if record.spec.is_preemptible and run.ranks:
        ledger.preemptible_jobs[run.owner] = run
    run.node_list = pack_host_list(format_ordered_host_list(record.nodes))
    supervise_run(ledger, run)


def get_output_path(ledger: Ledger, run: Run, index: int, restart: int | None = None) -> str:
    """Each restart has new files, because a lost node may still write. The default is the latest one."""
    prefix, suffix = _split_output_path(ledger, run, run.record.restart_count if restart is None else restart)
    return f"{prefix}{index}{suffix}"


def _split_output_path(ledger: Ledger, run: Run, restart: int) -> tuple[str, str]:
    generation_base = run.record.start_generation_bases.get(restart, run.record.generation_base)
    directory_name = f"{run.owner.replace(':', '-')}-{generation_base + run.record.sequence}"
    suffix = f".restart{restart}.log" if restart else ".log"
    return f"{ledger.config.output_directory}/runs/{directory_name}/", suffix


def derive_run_secret(run: Run) -> bytes:
    """Return the key with which the nodes and the user of `run` start steps. Each restart has a new one."""
    secret, restart_count = run.record.secret, run.record.restart_count
    return secret and hashlib.blake2b(b"%d" % restart_count, key=secret, digest_size=32).digest()


def format_launch_address(node: Node) -> str:
    """Return where the agent accepts steps, or "" if it accepts none."""
    description = node.description
    return (
        f"{description.address.rpartition(':')[0]}:{description.launch_port}"
        if description.launch_port
        else ""
    )


def get_rank_state(run: Run, node: Node) -> RankState | None:
    """Return None if the command has ended on `node`."""
    index = run.ranks.get(node.name)
    return None if index is None else run.record.rank_states[index]


def is_rank_lost(run: Run, index: int) -> bool:
    """Return whether a step on all nodes must fail for lack of this one, which no user has released."""
    return run.record.rank_states[index] in ("lost", "not_started") and index not in run.record.released_ranks


def add_run_terms(ledger: Ledger, run: Run, nodes: list[Node], terms: SetTerms[str], grant: Grant) -> None:
    """Complete `terms` and its message `grant`. `run` owns `nodes`, whose ranks have one state."""
    record, spec, timeout_s = run.record, run.record.spec, ledger.timeouts.node_timeout_s
    terms.grants = [
        (node.granted_boot_id, b"", run.ranks.get(node.name, 0), node.last_report_time_s + timeout_s)
        for node in nodes
    ]
    if (rank_state := get_rank_state(run, nodes[0])) is None:
        return
    peer_ranks: Iterable[int] = range(node_count := len(record.nodes))
    if len(nodes) < node_count:
        peer_ranks = {peer for node in nodes for peer in list_peer_indices(run.ranks[node.name], node_count)}
    peers = ((rank, run.nodes.get(record.nodes[rank])) for rank in peer_ranks)
    terms.launch_addresses = {rank: format_launch_address(peer) if peer else "" for rank, peer in peers}
    if rank_state == "running":
        terms.launch_addresses |= {rank: _LOST_ADDRESS for rank in peer_ranks if is_rank_lost(run, rank)}
    output_prefix, terms.output_suffix = _split_output_path(ledger, run, record.restart_count)
    grant.notice_s = 0.0 if run.is_warning_cancelled else spec.notice_s
    grant.signal_number = spec.signal_number
    grant.rank_command = RankCommand(
        build_launch_command(run),
        get_last_start_time(ledger, run),
        output_prefix,
        node_count=node_count,
        node_list="" if rank_state == "running" else run.node_list,  # An agent reads it only at the start.
        granted_at_s=record.start_time_s,
        walltime_s=spec.walltime_s,
        ranks_per_node=spec.ranks_per_node,
        is_once=spec.is_once,
        secret=derive_run_secret(run),
        restart_count=record.restart_count,
    )


def extend_run(ledger: Ledger, run: Run, walltime_s: float) -> None:
    """Send the new walltime to the nodes. `validate_extension` tells whether it has reached them in time."""
    record = run.record
    if record.start_time_s is None or walltime_s != record.spec.walltime_s:  # Otherwise it is a retry.
        _raise_walltime(ledger, run, walltime_s)
    run.unconfirmed_names = {name for name in run.ranks if not has_present_terms(run.nodes[name])}


def _raise_walltime(ledger: Ledger, run: Run, walltime_s: float) -> None:
    record = run.record
    if run.pilot:
        raise ConflictError(f"{run.owner} ends with {run.pilot.owner}, whose walltime cannot be extended")
    if record.state != "running" or record.start_time_s is None or (run.stopping_ranks and not run.ranks):
        state = "stopping" if record.state == "running" else record.state
        raise ConflictError(f"{run.owner} is {state}; only a running command can be extended")
    if not run.starting_rank_count and ledger.now_s >= (record.end_time_s or 0.0):
        raise ConflictError(
            f"$walltime_s cannot be granted: the walltime of {run.owner} has ended", walltime_s=walltime_s
        )
    if run.transfer is not None:
        raise ConflictError(f"{run.owner} is batch job {run.transfer.job_id}; extend it in the batch system")
    if walltime_s < record.spec.walltime_s:
        raise InvalidInputError(
            f"$walltime_s is less than the current total, {record.spec.walltime_s:g} s", walltime_s=walltime_s
        )
    is_new_term = ledger.now_s < ledger.greeted_time_s + ledger.timeouts.node_timeout_s
    if is_new_term and any(node.description.holder and node.report is None for node in run.nodes.values()):
        raise UnavailableError(f"holder jobs of {run.owner} have not yet reported their end to this leader")
    end_time_s = (record.end_time_s or 0.0) + walltime_s - record.spec.walltime_s
    if any(node.leave_time_s < end_time_s for node in run.nodes.values()):
        raise ConflictError(
            f"$walltime_s cannot be granted: holder jobs of {run.owner} end before it", walltime_s=walltime_s
        )
    if node := next((node for node in run.nodes.values() if node.maintenance_time_s < end_time_s), None):
        raise ConflictError(
            f"$walltime_s cannot be granted: it ends {end_time_s - node.maintenance_time_s:.0f} s too late "
            f"for maintenance window {node.windows[0].name} of {node.name}",
            walltime_s=walltime_s,
        )
    check_extension(ledger, run, walltime_s, end_time_s)
    require_budget(ledger, record.account)
    record.spec = msgspec.structs.replace(record.spec, walltime_s=walltime_s)
    move_end_time(ledger, run, end_time_s, f"{walltime_s=}")


def validate_extension(run: Run) -> None:
    """Raise unless the walltime of `run` is in force on every node whose command has not ended otherwise."""
    record, walltime_s = run.record, run.record.spec.walltime_s
    states = zip(record.nodes, record.rank_states, strict=False)  # A transfer has no ranks.
    if names := [name for name, state in states if state == "timed_out"]:
        raise ConflictError(
            f"$walltime_s came too late for {_describe_nodes(names)} of {run.owner}, where the command has "
            f"timed out; it still runs on {len(run.ranks)} nodes",
            walltime_s=walltime_s,
        )
    if run.unconfirmed_names:
        raise UnavailableError(
            f"$walltime_s is recorded, but {_describe_nodes(sorted(run.unconfirmed_names))} of {run.owner} "
            "did not confirm it; the former walltime holds there until the agent reconnects",
            walltime_s=walltime_s,
        )
    if not run.ranks and (run.stopping_ranks or record.state in ("failed", "cancelled")):
        raise ConflictError(
            f"$walltime_s has no effect: the command of {run.owner} has ended or is stopping",
            walltime_s=walltime_s,
        )


def _describe_nodes(names: list[str]) -> str:
    suffix = ", ..." if len(names) > MAX_NAMED_NODE_COUNT else ""
    return f"{len(names)} nodes ({format_host_list(names[:MAX_NAMED_NODE_COUNT])}{suffix})"
