"""The `srun` of a batch script, which starts a step of the run."""

import asyncio
import math
import os
import re
import resource
import shutil
import sys
from pathlib import Path

from nodelease.client.inheritance import capture_inheritance
from nodelease.client.specs import resolve_directory
from nodelease.integrations.sbatch import step_table
from nodelease.integrations.sbatch.environment import (
    DIRECTORY_VARIABLE,
    abort_script,
    expand_file_pattern,
    format_counts,
    open_output_file,
    read_memory_mb,
    restore_locale,
)
from nodelease.integrations.sbatch.step_table import Share, Usage
from nodelease.launch import foreground
from nodelease.launch.environment import MPI_VARIABLE, STEP_GPUS_VARIABLE, list_script_names
from nodelease.launch.layout import expand_node_list
from nodelease.launch.messages import StartSlurmStep
from nodelease.launch.step_client import StepClient, fetch_own_access, select_node_indices
from nodelease.protocol import slurm_options, srun_options
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.host_lists import format_ordered_host_list
from nodelease.protocol.launch import RunAccess, StepResult
from nodelease.protocol.message import Command
from nodelease.protocol.resources import MAX_RANKS_PER_NODE
from nodelease.protocol.slurm_options import Options, match_value, parse_count, parse_memory_mb
from nodelease.standard_streams import replace_closed_streams


def main() -> int:
    replace_closed_streams()
    restore_locale()
    if sys.argv[1:] in (["--version"], ["-V"], ["--help"], ["--usage"]):
        print("the srun of nodelease, whose options are in docs/scripts.md")
        return 0
    try:
        options, argv = srun_options.parse_arguments(sys.argv[1:], os.environ)
    except InvalidInputError as error:
        return abort_script(f"srun: error: {error}")
    try:
        return _run_step(options, argv)
    except (NodeleaseError, OSError) as error:
        print(f"srun: error: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130


class _Placement:
    """The nodes on which a step may run, and what it needs on each of those that it gets."""

    def __init__(self, options: Options, access: RunAccess) -> None:
        self._options = options
        self.required_names = self._parse_node_list("nodelist", access)
        excluded_names = set(self._parse_node_list("exclude", access)) - set(self.required_names)
        offset = (
            int(match_value(options, "relative", r"\d{1,9}", "0 or more")[0]) if "relative" in options else 0
        )
        nodes = zip(access.nodes[offset:], access.addresses[offset:], strict=True)
        self.names = [name for name, address in nodes if address and name not in excluded_names]
        self._indices = {name: index for index, name in enumerate(access.nodes)}
        self.task_counts = self._count_tasks()
        self._cpu_count = int(os.environ.get("SLURM_CPUS_ON_NODE", 1))
        self._gpu_count = int(os.environ.get("SLURM_GPUS_ON_NODE", 0))
        gpu_options = {name: options[name] for name in options if name.startswith(("gres", "gpus"))}
        if not gpu_options and (value := os.environ.get("SLURM_GPUS_PER_TASK")):
            gpu_options["gpus-per-task"] = value
        self.divides_gpus = "gpus-per-task" in gpu_options
        counts = {
            n: slurm_options.count_node_gpus(gpu_options, len(self.task_counts), n)
            for n in {*self.task_counts}
        }
        self._gpu_counts = [counts[task_count] for task_count in self.task_counts]
        if (gpu_count := self._gpu_counts[0] or 0) > self._gpu_count:
            raise InvalidInputError(
                f"the step needs {gpu_count} GPUs a node, and the job has {self._gpu_count}"
            )
        self._memory_mb = int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or read_memory_mb()
        if (memory_mb := self._count_memory_mb(0)) > self._memory_mb:
            raise InvalidInputError(
                f"the step needs {memory_mb} MB a node, and the job has {self._memory_mb}"
            )

    def _count_cpus(self, node_index: int) -> int:
        return self.task_counts[node_index] * (parse_count(self._options, "cpus-per-task") or 1)

    def _count_memory_mb(self, node_index: int) -> int:
        cpu_memory_mb = parse_memory_mb(self._options, "mem-per-cpu") or 0
        return parse_memory_mb(self._options, "mem") or cpu_memory_mb * self._count_cpus(node_index)

    @property
    def has_gpu_selection(self) -> bool:
        return self._gpu_count > 0 and self._gpu_counts[0] is not None

    def _parse_node_list(self, name: str, access: RunAccess) -> list[str]:
        if "/" in (text := self._options.get(name, "")):  # A file, as in Slurm.
            text = ",".join(re.findall(r"\S*[^\s,]", re.sub(r"#.*", "", Path(text).read_text())))
        try:
            names = list(dict.fromkeys(expand_node_list(text)))
        except ValueError:
            raise InvalidInputError(f"--{name}={self._options[name]!r} is not a host list") from None
        for node in names if name == "nodelist" else ():
            select_node_indices(access, node, all_nodes=False)
        return names

    def _count_tasks(self) -> list[int]:
        options = self._options
        job_options = {
            name: os.environ.get(f"SLURM_{name.upper().replace('-', '_')}")
            for name in ("ntasks", "ntasks-per-node", "job-num-nodes")
        }
        defaults = {name: value for name, value in job_options.items() if value}
        task_count, tasks_per_node = parse_count(options, "ntasks"), parse_count(options, "ntasks-per-node")
        if node_range := slurm_options.parse_node_range(options):
            node_count = max(node_range[0], min(node_range[1], len(self.names)))
        elif task_count and tasks_per_node:
            node_count = max(len(self.required_names), math.ceil(task_count / tasks_per_node))
        else:
            max_node_count = parse_count(defaults, "job-num-nodes") or len(self.names)
            node_count = len(self.required_names) or min(len(self.names), max_node_count)
        if not 1 <= node_count <= len(self.names):
            raise InvalidInputError(
                f"the step needs {node_count or 1} nodes, and {len(self.names)} are available"
            )
        if task_count is None:
            has_job_task_count = node_count == len(self._indices) and "ntasks" in defaults
            per_node = tasks_per_node or (
                None if has_job_task_count else parse_count(defaults, "ntasks-per-node")
            )
            task_count = node_count * per_node if per_node else parse_count(defaults, "ntasks") or node_count
        counts = slurm_options.distribute_tasks(task_count, min(node_count, task_count), tasks_per_node)
        if counts[0] > MAX_RANKS_PER_NODE:
            raise InvalidInputError(f"{counts[0]} tasks on a node exceed {MAX_RANKS_PER_NODE=}")
        if len(counts) <= len(self.required_names):
            self.names, self.required_names = self.required_names, []
        return counts

    def select_shares(self, usage: Usage) -> list[Share] | None:
        """Return None if too few nodes have room."""
        required_names = set(self.required_names)
        names = [name for name in {*self.names, *required_names} if self._select_share(usage, name, 0)]
        names.sort(key=lambda name: (name not in required_names, usage.cpu_counts[name], self._indices[name]))
        names = sorted(names[: len(self.task_counts)], key=self._indices.__getitem__)
        if len(names) < len(self.task_counts) or not required_names.issubset(names):
            return None
        return [
            share for index, name in enumerate(names) if (share := self._select_share(usage, name, index))
        ]

    def _select_share(self, usage: Usage, name: str, node_index: int) -> Share | None:
        """Without --exact, a step uses all CPUs of its nodes."""
        cpu_count = self._cpu_count
        if "exact" in self._options or "exclusive" in self._options:
            cpu_count = min(cpu_count, self._count_cpus(node_index))
        gpu_count = self._gpu_counts[node_index] or 0
        free_gpus = [index for index in range(self._gpu_count) if index not in usage.gpu_indices[name]]
        memory_mb = self._count_memory_mb(node_index)
        has_room = (
            usage.cpu_counts[name] + cpu_count <= self._cpu_count
            and usage.memory_mb[name] + memory_mb <= self._memory_mb
            and gpu_count <= len(free_gpus)
        )
        return Share(name, cpu_count, free_gpus[:gpu_count], memory_mb) if has_room else None


class _SlurmStepClient(StepClient):
    """It gives its input to every task, and keeps the highest exit code."""

    _request_type = StartSlurmStep

    def __init__(
        self,
        access: RunAccess,
        names: list[str],
        task_counts: list[int],
        options: Options,
        variables: dict[str, str],
    ) -> None:
        indices = {name: index for index, name in enumerate(access.nodes)}
        super().__init__(access, [indices[name] for name in names], task_counts, foreground.write_stream)
        self._options = options
        self._shares_input = options.get("input") != "0"
        self._has_whole_lines |= "label" in options
        self._label_width = len(str(sum(task_counts) - 1))
        self.max_exit_code = 0
        self._descriptors: list[dict[int, int]] = []  # By rank, and then by stream.
        self._descriptors_by_path: dict[str, int] = {}
        job_name = {"SLURM_JOB_NAME": os.environ.get("SLURM_JOB_NAME", "")}
        tasks = ((index, name) for index, name in enumerate(names) for _ in range(task_counts[index]))
        for rank, (node_index, name) in enumerate(tasks):
            own = {"SLURM_PROCID": str(rank), "SLURM_NODEID": str(node_index), "SLURMD_NODENAME": name}
            self._descriptors.append(
                self._open_files(variables | own | job_name) if {"output", "error"} & options.keys() else {}
            )

    def _open_files(self, variables: dict[str, str]) -> dict[int, int]:
        options, descriptors = self._options, {}
        appends = options.get("open-mode", variables.get("SLURM_OPEN_MODE", "")).lower().startswith("a")
        for stream, pattern in ((1, options.get("output")), (2, options.get("error", options.get("output")))):
            if pattern not in (None, "all"):
                path = os.devnull if pattern == "none" else expand_file_pattern(pattern, variables)
                if re.search(r"%\d*[tnN]", pattern):  # Slurm opens only these on the nodes.
                    path = os.path.join(options.get("chdir", ""), path)
                if path not in self._descriptors_by_path:
                    self._descriptors_by_path[path] = open_output_file(path, appends=appends)
                descriptors[stream] = self._descriptors_by_path[path]
        return descriptors

    def _write_lines(self, rank: int, descriptor: int, data: bytes) -> None:
        if data and "label" in self._options:
            label = b"%*d: " % (self._label_width, rank)
            data = b"".join(label + line + b"\n" for line in data.removesuffix(b"\n").split(b"\n"))
        self._write_output(self._descriptors[rank].get(descriptor, descriptor), data)

    def _record_failure(self, cause: str, exit_code: int, *, ends_step: bool) -> None:
        if not self._is_killed:
            self.max_exit_code = max(self.max_exit_code, foreground.get_shell_exit_code(exit_code))
        super()._record_failure(cause, exit_code, ends_step=ends_step or "kill-on-bad-exit" in self._options)


def _create_step_variables(
    options: Options, placement: _Placement, step_id: int, shares: list[Share]
) -> dict[str, str]:
    """The nodes add the variables of each task."""
    task_counts, node_list = placement.task_counts, format_ordered_host_list(share.node for share in shares)
    variables = {name: value for name, value in os.environ.items() if name.startswith("SLURM_")}
    variables |= {
        **dict.fromkeys(("SLURM_STEP_ID", "SLURM_STEPID"), str(step_id)),
        **dict.fromkeys(("SLURM_STEP_NUM_TASKS", "SLURM_NTASKS", "SLURM_NPROCS"), str(sum(task_counts))),
        **dict.fromkeys(("SLURM_STEP_NUM_NODES", "SLURM_NNODES"), str(len(shares))),
        **dict.fromkeys(("SLURM_STEP_TASKS_PER_NODE", "SLURM_TASKS_PER_NODE"), format_counts(task_counts)),
        "SLURM_STEP_NODELIST": node_list,
    }
    for name in options.keys() & {"cpus-per-task", "cpu-bind", "job-name"}:
        variables[f"SLURM_{name.upper().replace('-', '_')}"] = options[name]
    if placement.divides_gpus and "gpus-per-task" in options:
        variables["SLURM_GPUS_PER_TASK"] = options["gpus-per-task"]
    elif not placement.divides_gpus:
        variables.pop("SLURM_GPUS_PER_TASK", None)
    if placement.has_gpu_selection:
        variables[STEP_GPUS_VARIABLE] = ";".join(",".join(map(str, share.gpu_indices)) for share in shares)
    if options.get("mpi", "").lower() == "none":
        variables[MPI_VARIABLE] = "none"
    return variables


def _create_command(argv: list[str], options: Options, variables: dict[str, str]) -> Command:
    names, assignments = slurm_options.parse_export(options)
    export = ["ALL", *list_script_names()] if names is None else sorted(os.environ.keys() & names)
    directory, program = resolve_directory(options.get("chdir")), argv[0]
    if "/" not in program and not shutil.which(program) and shutil.which(program, path=directory):
        program = f"./{program}"  # Slurm searches the working directory last.
    inheritance = capture_inheritance(export or "NONE")
    return Command((program, *argv[1:]), directory, variables | assignments, inheritance=inheritance)


def _redirect_input(options: Options, variables: dict[str, str]) -> bool:
    """Return whether the tasks get any input."""
    if (pattern := options.get("input", "all")) not in ("all", "0", "none"):
        os.dup2(os.open(expand_file_pattern(pattern, variables), os.O_RDONLY), 0)
    return pattern != "none" and not os.path.samestat(os.fstat(0), os.stat(os.devnull))


def _run_step(options: Options, argv: list[str]) -> int:
    if not argv:
        raise InvalidInputError("write a command after the options")
    if "jobid" in options:
        match_value(options, "jobid", os.environ["SLURM_JOB_ID"], "$SLURM_JOB_ID")
    access = asyncio.run(fetch_own_access())
    placement = _Placement(options, access)
    if directory := Path(text) if (text := os.environ.get(DIRECTORY_VARIABLE)) else None:
        try:
            step_id, shares = step_table.add_step(
                directory, placement.select_shares, is_overlapping="overlap" in options
            )
        except OSError as error:  # Slurm would have started the step.
            return abort_script(f"srun: error: cannot record the step: {error}")
    else:  # Inside a step, whose share it uses.
        step_id, shares = int(os.environ.get("SLURM_STEP_ID", 0)), placement.select_shares(Usage([])) or []
    variables = _create_step_variables(options, placement, step_id, shares)
    command = _create_command(argv, options, variables)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    client = _SlurmStepClient(
        access, [share.node for share in shares], placement.task_counts, options, variables
    )
    has_input = _redirect_input(options, variables)
    try:
        result = foreground.run_client(access, client, command, has_input=has_input)
    except NodeleaseError as error:
        result = StepResult(1, failure=str(error))
    for message in filter(None, (result.reason, result.failure)):
        print(f"srun: error: {message}", file=sys.stderr)
    if directory and client.lost_names and not foreground.wait_for_release(client.lost_names):
        return abort_script(f"srun: error: the step was lost on {client.lost_names[0]}")
    return client.max_exit_code or foreground.get_shell_exit_code(result.exit_code)
