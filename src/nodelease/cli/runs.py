"""What `nodelease urgent` and `nodelease job` share."""

import functools
import inspect
import shlex
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Annotated, Any

import typer

from nodelease.cli.common import (
    ConfigOption,
    LabelOption,
    parse_assignments,
    print_fields,
    print_hint,
    print_result,
    print_table,
)
from nodelease.cli.connection import (
    ContainerOption,
    FollowOption,
    PriorityOption,
    create_duration_option,
    open_client,
    parse_duration_option,
    parse_signal_option,
)
from nodelease.cli.display import (
    FOLLOW_INTERVAL_S,
    format_duration,
    format_nodes,
    format_time,
    print_chunks,
)
from nodelease.cli.run_output import ChunkReader, OutputReader
from nodelease.client.client import Client
from nodelease.client.runs import RunOptions, has_ended
from nodelease.client.times import parse_time
from nodelease.protocol.errors import InvalidInputError, RefusedError
from nodelease.protocol.message import SignalTarget
from nodelease.protocol.resources import Job, MpiMode, Run

IdArgument = Annotated[str, typer.Argument(metavar="ID")]
IdOption = Annotated[
    str | None, typer.Option("--id", help="Sending this id again starts nothing new. Default: a random one.")
]
BatchScriptOption = Annotated[
    bool,
    typer.Option(
        "--batch-script", help="COMMAND is a Slurm script. These options override its #SBATCH lines."
    ),
]
IgnoredSbatchOption = Annotated[
    list[str] | None,
    typer.Option(
        "--ignore-sbatch", metavar="NAME,...", help="Skip these options of #SBATCH and srun, such as qos."
    ),
]
RunExportOption = Annotated[
    str | None,
    typer.Option(
        metavar="ALL|NONE|NAME,...", help="Which of your variables the command inherits. Default: ALL."
    ),
]
WalltimeOption = Annotated[
    str | None, create_duration_option("The command is killed this long after its start.")
]
RankOption = Annotated[
    int | None, typer.Option(min=0, metavar="N", help="The rank whose output is printed. Default: 0.")
]
AllRanksOption = Annotated[bool, typer.Option("--all", help="Print every rank's lines, after its number.")]
RestartOption = Annotated[
    int | None,
    typer.Option(min=0, metavar="N", help="The output of this restart, or 0. Default: the latest."),
]
NodeGpusOption = Annotated[
    int | None, typer.Option("--gpus", min=0, metavar="N", help="Only nodes with at least this many GPUs.")
]
NodeMemoryOption = Annotated[
    int | None, typer.Option("--memory-mb", min=0, metavar="N", help="Only nodes with at least this memory.")
]
AccountOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="Who is charged. Default: your only account, if any.")
]
PreferLabelOption = Annotated[
    str | None, typer.Option(metavar="KEY", help="Take as few values of this label as it can, such as racks.")
]
SameLabelOption = Annotated[
    str | None, typer.Option(metavar="KEY", help="All nodes have one value of this label, such as one rack.")
]
RanksPerNodeOption = Annotated[
    int | None,
    typer.Option(
        min=1, metavar="K", help="Processes on each node, default 1. An MPI program forms one world."
    ),
]
OnceOption = Annotated[
    bool, typer.Option("--once", help="COMMAND runs on the first node only, and starts steps on the others.")
]
KillOnFailureOption = Annotated[
    bool, typer.Option("--kill-on-failure", help="End all ranks when one fails, as in an MPI world.")
]
RestartsOption = Annotated[
    int | None,
    typer.Option(min=0, metavar="N", help="If a node is lost, start again on N occasions at most."),
]
SignalOption = Annotated[
    str | None, typer.Option("--signal", metavar="SIGNAL", help="The signal of --notice. Default: TERM.")
]
NoticeOption = Annotated[
    str | None, create_duration_option("Send --signal this long before the end of the walltime.")
]
SignalTargetOption = Annotated[
    SignalTarget,
    typer.Option(
        case_sensitive=False,
        help="Who gets --signal. auto: every process but a handler's helpers, or a worker's main process.",
    ),
]
GraceOption = Annotated[
    str | None, create_duration_option("The most time that victims get. Default: a quarter of the deadline.")
]
MpiOption = Annotated[
    MpiMode, typer.Option(case_sensitive=False, help="required: fail unless the ranks form one MPI world.")
]
QuietOption = Annotated[bool, typer.Option("--quiet", help="With --wait: do not print the command's output.")]


def _parse_run_options(
    *,
    priority: PriorityOption = 0,
    label: LabelOption = None,
    gpus: NodeGpusOption = None,
    memory_mb: NodeMemoryOption = None,
    same_label: SameLabelOption = None,
    prefer_label: PreferLabelOption = None,
    account: AccountOption = None,
    ranks_per_node: RanksPerNodeOption = None,
    is_once: OnceOption = False,
    kill_on_failure: KillOnFailureOption = False,
    restarts: RestartsOption = None,
    signal_name: SignalOption = None,
    notice: NoticeOption = None,
    signal_target: SignalTargetOption = "auto",
    container: ContainerOption = None,
    mpi: MpiOption = "auto",
) -> RunOptions:
    if signal_name is not None and notice is None:
        raise InvalidInputError(
            f"--signal={signal_name} needs --notice, its time before the end of the walltime"
        )
    return RunOptions(
        priority=priority,
        labels=parse_assignments("--label", label),
        gpus=gpus,
        memory_mb=memory_mb,
        same_label=same_label,
        prefer_label=prefer_label,
        account=account,
        ranks_per_node=ranks_per_node,
        is_once=is_once,
        kill_on_failure=kill_on_failure,
        restarts=restarts,
        signal_number=None if signal_name is None else parse_signal_option(signal_name),
        notice_s=parse_duration_option("--notice", notice),
        signal_target=None if signal_target == "auto" else signal_target,
        container=container,
        mpi=mpi,
    )


def expand_run_options(command: Callable[..., None]) -> Callable[..., None]:
    """Show Typer the parameters of `_parse_run_options` in place of the `options` parameter of `command`."""
    shared_parameters = inspect.signature(_parse_run_options).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        options = _parse_run_options(**{name: arguments.pop(name) for name in shared_parameters})
        command(options=options, **arguments)

    parameters = list(inspect.signature(command).parameters.values())
    index = [parameter.name for parameter in parameters].index("options")
    parameters[index : index + 1] = shared_parameters.values()
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def require_size_options(nodes: int | None, walltime: str | None, *, is_batch_script: bool) -> None:
    for option, value in () if is_batch_script else (("--nodes", nodes), ("--walltime", walltime)):
        if value is None:
            raise InvalidInputError(f"{option} is missing; only a --batch-script can state it itself")


def print_runs(runs: Iterable[Run]) -> None:
    print_table(
        ("ID", "USER", "STATE", "NODES", "SUBMITTED", "END", "COMMAND"),
        (
            (
                run.id,
                run.user,
                run.state,
                len(run.nodes) or run.requested_node_count,
                format_time(run.submit_time),
                format_time(run.end_time),
                shlex.join(run.argv)[:60],
            )
            for run in runs
        ),
    )


def print_run_details(run: Run, extra_fields: dict[str, object]) -> None:
    print_fields(
        {
            "id": run.id,
            "user": run.user,
            "account": run.account,
            "state": run.state,
            "reason": run.reason,
            "command": shlex.join(run.argv),
            "requested nodes": run.requested_node_count,
            "nodes": format_nodes(run.nodes),
            "ranks per node": run.ranks_per_node if run.ranks_per_node > 1 else None,
            "restarts": run.restart_count or None,
            "SLURM_JOB_ID": run.slurm_job_id,
            "walltime": format_duration(run.walltime_s),
            "submitted": format_time(run.submit_time),
            "start": format_time(run.start_time),
            "end": format_time(run.end_time),
            **extra_fields,
            "ranks": _describe_ranks(run),
            **_summarize_usage(run),
        }
    )


def describe_replay(run: Run) -> str:
    return (
        f"This is the answer to the submission of {format_time(run.submit_time)} with this id "
        f"(state: {run.state}). To submit it again, use a new --id."
    )


def print_run_state(run: Run) -> None:
    def print_text() -> None:
        is_repeated = run.state == "failed" and len(run.ranks) == 1 and not run.ranks[0].output_error
        is_repeated = is_repeated and not run.ranks[0].reason
        details = "; ".join(filter(None, (run.reason, "" if is_repeated else _describe_ranks(run))))
        print(f"{run.id}: {run.state}" + (f" ({details})" if details else ""))

    print_result(run, print_text)


def add_list_verb(noun_app: typer.Typer, list_runs: Callable[..., Sequence[Run]], help_text: str) -> None:
    @noun_app.command("list", help=help_text)
    def print_list(
        state: Annotated[
            list[str] | None, typer.Option("--state", metavar="STATE,...", help="Such as running or failed.")
        ] = None,
        user: Annotated[str | None, typer.Option("--user", metavar="USER", help="Only this user's.")] = None,
        since: Annotated[
            str | None, typer.Option(metavar="TIME", help="Submitted from, such as '2h ago'.")
        ] = None,
        until: Annotated[str | None, typer.Option(metavar="TIME", help="Submitted before.")] = None,
        config: ConfigOption = None,
    ) -> None:
        since_time, until_time = parse_time("--since", since), parse_time("--until", until)
        with open_client(config) as client:
            runs = list_runs(client, states=state, user=user, since=since_time, until=until_time)
        print_result(runs, lambda: print_runs(runs))


def add_logs_verb(
    noun_app: typer.Typer, bind_readers: Callable[[Client], tuple[Callable[[str], Run], ChunkReader]]
) -> None:
    """`bind_readers` returns the client's methods that get a run and that read its logs."""

    @noun_app.command("logs")
    def print_logs(
        run_id: IdArgument,
        rank: RankOption = None,
        all_ranks: AllRanksOption = False,
        follow: FollowOption = False,
        restart: RestartOption = None,
        config: ConfigOption = None,
    ) -> None:
        """Print the output of one rank, or of all."""
        with open_client(config) as client:
            _print_run_logs(run_id, *bind_readers(client), rank, restart, all_ranks=all_ranks, follow=follow)


def _print_run_logs(
    run_id: str,
    get_run: Callable[[str], Run],
    read_log_chunks: ChunkReader,
    rank: int | None,
    restart: int | None,
    *,
    all_ranks: bool,
    follow: bool,
) -> None:
    if all_ranks and rank is not None:
        raise InvalidInputError(f"--rank={rank} and --all exclude each other; remove one")
    if follow and restart is not None:
        raise InvalidInputError(f"--restart={restart} and --follow exclude each other; remove one")
    reader = OutputReader(
        read_log_chunks,
        run_id,
        rank=None if all_ranks else rank or 0,
        restart=restart,
        always_prefixes=all_ranks,
        is_rank_ordered=not follow,
    )

    def read_output() -> Iterator[bytes]:
        while True:
            run = get_run(run_id)  # Before the reads, so that the last bytes are not missed.
            is_final = not follow or has_ended(run)
            if run.nodes or is_final:
                yield from reader.read_output(run, is_final=is_final)
            if is_final:
                return
            time.sleep(FOLLOW_INTERVAL_S)

    print_chunks(read_output())


def report_ended_run(run: Run, *, has_printed_output: bool = False) -> None:
    print_run_state(run)
    if run.state in ("failed", "interrupted") and run.ranks and not has_printed_output:
        noun = "job" if isinstance(run, Job) else "urgent"
        print_hint(f"`nodelease {noun} logs {run.id} --all` shows the output")
    if run.state != "succeeded":
        raise typer.Exit(RefusedError.exit_code if run.state == "refused" else 1)


def _summarize_usage(run: Run) -> dict[str, str | None]:
    cpu_times_s = [rank.cpu_time_s for rank in run.ranks if rank.cpu_time_s is not None]
    peak_mb, node = max(((rank.peak_memory_mb or 0, rank.node) for rank in run.ranks), default=(0, ""))
    extent = f" on {len(cpu_times_s)} of {len(run.ranks)} nodes" if len(cpu_times_s) < len(run.ranks) else ""
    return {
        "CPU time": f"{format_duration(sum(cpu_times_s))}{extent}" if cpu_times_s else None,
        "peak memory": f"{peak_mb:.0f}MB in one process on {node}" if peak_mb else None,
    }


def _describe_ranks(run: Run) -> str:
    nodes_by_outcome = defaultdict(list)
    for rank in run.ranks:
        if run.is_once and rank.rank and rank.state == "killed":  # The node had no rank of its own.
            continue
        outcome = f"exit code {rank.exit_code}" if rank.state == "exited" else rank.state
        if rank.output_error:
            outcome += f" with incomplete output ({rank.output_error})"
        if rank.reason:
            outcome += f" ({rank.reason})"
        if rank.quarantine_reason:
            outcome += f" when last heard (quarantined: {rank.quarantine_reason})"
        nodes_by_outcome[outcome].append(rank.node)
    return ", ".join(f"{outcome} on {format_nodes(nodes)}" for outcome, nodes in nodes_by_outcome.items())
