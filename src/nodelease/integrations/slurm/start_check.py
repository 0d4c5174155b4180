"""Asks Slurm, with `sbatch --test-only`, where it can start a held job. See journal/slurm-start-check.md.

Slurm answers with one set of nodes. The scheduler needs a choice of victims and substitutes, so the answer is
widened to the nodes that the topology cannot tell apart, and one further question covers each type of node.
"""

import pwd
import re
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence

from nodelease.integrations.slurm.command_line import (
    JOB_LIMIT_PATTERN,
    MAX_NODE_LIST_LENGTH,
    OUTAGE_PATTERN,
    format_node_list,
    parse_records,
    run_command,
    show_records,
)
from nodelease.integrations.slurm.requirements import (
    Fields,
    compute_requirements,
    find_missing_license,
    list_magnetic_reservations,
    list_nodes,
    list_reserved_nodes,
)
from nodelease.integrations.slurm.scripts import BatchScript
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.pool import ScriptRequirements, Transfer

_TYPE_KEYS = ("CPUTot", "CPUEfctv", "Sockets", "CoresPerSocket", "ThreadsPerCore", "RealMemory", "Gres")
_RESERVED_STATE_PATTERN = re.compile(r"RESERVED|MAINT")  # PrivateData can hide the reservation itself.


class _JobLimitError(Exception):
    """Beside the held job, its user may not submit another, even as a test."""


class StartCheck:
    """`sbatch_argv` and `wrapper` are those of `job`, apart from its size, its times and its directory."""

    def __init__(
        self,
        transfer: Transfer,
        job: Fields,
        sbatch_argv: Sequence[str],
        wrapper: bytes,
        account: pwd.struct_passwd,
    ) -> None:
        self._transfer, self._job, self._wrapper, self._account = transfer, job, wrapper, account
        self._argv = [
            *sbatch_argv,
            "--test-only",
            f"--time={job['TimeLimit']}",
            f"--time-min={job['TimeLimit']}",
        ]
        if transfer.start_after_s >= 1:
            self._argv.append(f"--begin=now+{transfer.start_after_s:.0f}seconds")
        self._start_time = time.time() + transfer.start_after_s
        self._nodes = {node["NodeName"]: node for node in _read_records("nodes", "NodeName")}
        self._reservations = _read_records("reservations", "ReservationName")
        self._has_task_count = BatchScript("of the job", wrapper).has_option("--ntasks", "-n")
        self._requirements = self._compute_requirements(job)
        self._error = ""  # Slurm's latest.

    @property
    def likely_nodes(self) -> list[str]:
        excluded_names = set(self._requirements.excluded_nodes)
        return [name for name in self._transfer.candidate_nodes if name not in excluded_names]

    def find_obstacle(self, partition: Fields) -> str | None:
        """`--test-only` ignores a partition's state, and shows a license only in its start time."""
        if partition["State"] == "DOWN":
            return f"partition {partition['PartitionName']!r} has State=DOWN (PartitionDown)"
        if self._job.get("Licenses", "(null)") == "(null)":
            return None
        licenses = _read_records("licenses", "LicenseName")
        return find_missing_license(self._job, licenses, self._reservations, self._start_time)

    def find_nodes(self) -> ScriptRequirements | str:
        """Return the nodes on which Slurm can start the job, or why there are none."""
        try:
            for options, suitable_names, names, count in self._iterate_questions():
                if (answer := self._request_nodes(options, names, count)) is not None:
                    usable_names = self._widen_answer(options, answer, suitable_names)
                    excluded_names = sorted(self._nodes.keys() - usable_names)
                    return ScriptRequirements(
                        excluded_nodes=excluded_names, min_node_count=self._requirements.min_node_count
                    )
        except _JobLimitError:
            return self._requirements
        if not self._error:  # Too few nodes are in service for a question. The scheduler says so.
            return self._requirements
        self._require_registered_nodes()
        return f"Slurm cannot start the script on any nodes: {self._error}"

    def _require_registered_nodes(self) -> None:
        """After its restart, slurmctld rejects every test until the nodes have registered again."""
        try:
            run_command([*self._argv, "--nodes=1", "--wrap=true"], account=self._account, cwd="/")
        except UnavailableError as error:
            if "node configuration is not available" in str(error) or OUTAGE_PATTERN.search(str(error)):
                raise

    def _compute_requirements(self, job: Fields) -> ScriptRequirements:
        nodes = self._nodes.values()
        reserved_names = list_reserved_nodes(job, nodes, self._reservations, self._start_time)
        return compute_requirements(job, nodes, reserved_names, has_task_count=self._has_task_count)

    def _iterate_questions(self) -> Iterator[tuple[list[str], set[str], list[str], int]]:
        """Yield the options, the nodes that suit them, the offered nodes and the count, the best first."""
        transfer = self._transfer
        min_count = max(transfer.min_node_count or transfer.node_count, self._requirements.min_node_count)
        min_count = min(min_count, transfer.node_count)
        if not self._nodes:  # As with PrivateData=nodes.
            yield [], set(), [], min_count
        alternatives: list[tuple[list[str], ScriptRequirements]] = [([], self._requirements)]
        alternatives += (  # Slurm tries each of these for a job that names no reservation.
            ([f"--reservation={name}"], self._compute_requirements({**self._job, "Reservation": name}))
            for name in list_magnetic_reservations(self._job, self._reservations, self._start_time)
        )
        questions = []
        for options, requirements in alternatives:
            suitable_names = self._nodes.keys() - set(requirements.excluded_nodes)
            candidates = [name for name in transfer.candidate_nodes if name in suitable_names]
            count = max(min_count, min(transfer.node_count, len(candidates)))
            scopes = [
                (candidates[:count], count),
                (candidates, count),
                (candidates, min_count),
                (sorted(suitable_names), min_count),
            ]
            questions += [
                (rank == len(scopes) - 1, -scope[1], rank, (options, suitable_names, *scope))
                for rank, scope in enumerate(scopes)
                if len(scope[0]) >= scope[1] and scope not in scopes[:rank]
            ]
        yield from (question[-1] for question in sorted(questions, key=lambda question: question[:-1]))

    def _request_nodes(self, options: list[str], names: Collection[str], count: int) -> list[str] | None:
        """Return Slurm's choice among `names`. With `--nodelist`, a reservation would be no error."""
        argv = [*self._argv, *options, f"--nodes={count}"]
        if 0 < len(exclusion := format_node_list(self._nodes.keys() - set(names))) <= MAX_NODE_LIST_LENGTH:
            argv.append(f"--exclude={exclusion}")
        try:
            output = run_command(
                argv, stdin=self._wrapper, account=self._account, cwd="/", returns_stderr=True
            )
        except UnavailableError as error:
            if re.search(JOB_LIMIT_PATTERN, str(error)):
                raise _JobLimitError from None
            if OUTAGE_PATTERN.search(str(error)):
                raise
            self._error = str(error)
            return None
        if (match := re.search(r"to start at .* on nodes (\S+)", output)) is None:
            raise UnavailableError(f"sbatch --test-only printed no nodes: {output!r}")
        return list(expand_host_list("nodes", match[1]))

    def _widen_answer(self, options: list[str], answer: list[str], suitable_names: set[str]) -> set[str]:
        names = suitable_names
        if topology := _read_topology():
            names = names & select_domain(topology, answer, has_switch_count="Switches" in self._job)
        reserved_names = [list_nodes([reservation]) for reservation in self._reservations]
        names_by_type = defaultdict(list)
        for name in sorted(names):
            node = self._nodes[name]
            states = _RESERVED_STATE_PATTERN.findall(node["State"])
            node_type = *map(node.get, _TYPE_KEYS), *(name in group for group in reserved_names), *states
            names_by_type[node_type].append(name)
        for group in names_by_type.values():
            sample = [*group, *answer][: len(answer)]
            if set(group).isdisjoint(answer) and self._request_nodes(options, sample, len(sample)) is None:
                names = names.difference(group)
        return names


def select_domain(topology: list[set[str]], answer: Collection[str], *, has_switch_count: bool) -> set[str]:
    """Return the nodes of which any can replace one of `answer`. `topology` has each switch's or block's."""
    parents = [group for group in topology if group.issuperset(answer)]
    if parents and not has_switch_count:
        return max(parents, key=len)
    leaves: dict[str, set[str]] = {}
    for group in sorted(topology, key=len, reverse=True):
        leaves |= dict.fromkeys(group.intersection(answer), group)
    return set(answer).union(*{id(leaf): leaf for leaf in leaves.values()}.values())


def _read_topology() -> list[set[str]]:
    output = _show_visible_records("topology")
    switches, blocks = (parse_records(output, key) for key in ("SwitchName", "BlockName"))
    return [list_nodes([group]) for group in (*switches, *blocks)]


def _read_records(kind: str, first_key: str) -> list[dict[str, str]]:
    return parse_records(_show_visible_records(kind), first_key)


def _show_visible_records(kind: str) -> str:
    try:
        return show_records(kind)
    except UnavailableError as error:
        if OUTAGE_PATTERN.search(str(error)):
            raise
        return ""
