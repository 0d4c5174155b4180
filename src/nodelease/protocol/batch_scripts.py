"""Translates a script with #SBATCH lines into the fields of a run. `integrations/sbatch` runs it."""

import base64
import codecs
import math
import os
import re
import shlex
import signal
import zlib
from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from msgspec import Struct

from nodelease.protocol import slurm_options, srun_options
from nodelease.protocol.attempts import SCRIPT_VARIABLE
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.inheritance import LIMITS_VARIABLE, find_variables, pack_variables, unpack_variables
from nodelease.protocol.message import Command
from nodelease.protocol.resources import MAX_NODE_COUNT
from nodelease.protocol.slurm_options import Options, match_value, parse_count

MAX_SCRIPT_BYTES = 2**20
MAX_PACKED_BYTES = 120_000  # Linux takes no variable above 128 KiB.
MAX_DIRECTIVE_BYTES = 2**14  # Of all #SBATCH lines. A leader parses those of an HTTP call.
DEFAULT_SIGNAL_NOTICE_S = 60
REQUEUE_COUNT = 5  # As Slurm's MaxBatchRequeue.

_VALUE_NAMES = {
    *("nodes", "ntasks", "ntasks-per-node", "cpus-per-task", "time", "job-name", "comment", "chdir"),
    *("output", "error", "input", "open-mode", "export", "mem", "mem-per-cpu", "signal", "array"),
    *("gres", "gpus", "gpus-per-node", "gpus-per-task", "dependency", "mail-type", "distribution"),
    "account",
}
_FLAG_NAMES = {"exclusive", "requeue", "no-requeue", "quiet"}
_HEADER_PATTERN = re.compile(rb"(?:[ \t\r]*+(?:#[^\n]*+)?+(?:\n|\Z))*+")  # The first command ends it.


class ScriptLaunch(Struct, frozen=True, omit_defaults=True):
    """What the first node needs to run a script. None stands for an option that is not given."""

    content: bytes
    interpreter_length: int  # The number of arguments that precede the script's name in the command.
    job_name: str
    submit_directory: str
    task_count: int | None = None
    tasks_per_node: int | None = None
    cpus_per_task: int | None = None
    is_exclusive: bool = False
    gpu_count: int = 0  # On each node, as is the next.
    memory_mb: int = 0
    file_patterns: dict[str, str] = {}  # By "input", "output" and "error".
    appends_output: bool = False
    step_signal_number: int | None = None  # It is passed on to the steps, and not to the script.
    variables: dict[str, str] = {}


class UnknownNodeSizeError(InvalidInputError):
    """The script has --ntasks and no --nodes, so its translation needs `slot_count`."""


def unpack_launch(text: str) -> ScriptLaunch:
    return msgspec.msgpack.decode(zlib.decompress(base64.b64decode(text)), type=ScriptLaunch)


def translate_script(
    content: bytes,
    command: Command,
    fields: Mapping[str, Any],
    ignored_names: Collection[str] = (),
    *,
    is_urgent: bool,
    working_directory: str | None = None,
    inherits_as_given: bool = False,
    slot_count: int = 0,
) -> dict[str, Any]:
    """Return the fields of a `RunSpec`. Those of `fields` that are not None override the script's options.

    `command` has the script's name and arguments, and the submitter's directory. `working_directory`
    overrides --chdir, and `inherits_as_given` the names of --export. `slot_count` is that of the smallest
    node that the run could get.
    """
    fields = {name: value for name, value in fields.items() if value is not None}
    ignored_names = {
        slurm_options.SBATCH_SHORT_NAMES.get(name, name)
        for name in (name.strip().lstrip("-") for item in ignored_names for name in item.split(","))
    }
    if ignored_names:
        variables = {srun_options.IGNORED_NAMES_VARIABLE: ",".join(sorted(ignored_names))}
        command = msgspec.structs.replace(command, environment=command.environment | variables)
    try:
        content = _normalize_content(content)
        options = _read_directives(content, ignored_names)
        srun_options.check_calls(content, ignored_names)
        if not inherits_as_given:
            command = _narrow_inheritance(command, slurm_options.parse_export(options)[0])
        if fields.keys().isdisjoint(("nodes", "ranks_per_node")):
            options = _derive_node_count(options, slot_count) | options
        return _translate_options(content, options, command, fields, is_urgent, working_directory)
    except InvalidInputError as error:
        raise type(error)(f"the script {command.argv[0][:200]}: {error}") from None


def _normalize_content(content: bytes) -> bytes:
    if len(content) > MAX_SCRIPT_BYTES:
        raise InvalidInputError(f"its size exceeds {MAX_SCRIPT_BYTES=}")
    if b"\0" in content:
        raise InvalidInputError("it contains a NUL character; save it as UTF-8")
    content = content.removeprefix(codecs.BOM_UTF8).lstrip().replace(b"\r\n", b"\n")
    if not re.match(rb"#![ \t]*/[^\r\n]*(\n|\Z)", content):
        raise InvalidInputError(
            "its first line is not #!INTERPRETER, such as #!/bin/bash, ended by LF or CRLF"
        )
    return content


def _read_directives(content: bytes, ignored_names: Collection[str]) -> Options:
    match = _HEADER_PATTERN.match(content)
    header = match[0] if match else b""
    lines = re.findall(rb"^#(?:SBATCH|SLURM(?=\s+-))(.*)", header, re.MULTILINE)
    if not lines and (foreign := re.search(rb"^#(PBS|BSUB|\$) +-", header, re.MULTILINE)):
        raise InvalidInputError(f"#{foreign[1].decode()} lines are not supported; write them as #SBATCH")
    if sum(map(len, lines)) + len(lines) > MAX_DIRECTIVE_BYTES:
        raise InvalidInputError(f"its #SBATCH lines exceed {MAX_DIRECTIVE_BYTES=}")
    options: Options = {}
    unknown_names: list[str] = []
    for line in lines:
        text = line.decode(errors="replace").replace("\N{NO-BREAK SPACE}", " ")
        try:
            words = shlex.split(text, comments=True)
        except ValueError as error:
            raise InvalidInputError(f"#SBATCH{text[:100]}: {str(error).lower()}") from None
        line_options, line_names, operands = slurm_options.parse_options(
            words, slurm_options.SBATCH_SHORT_NAMES, _VALUE_NAMES, _FLAG_NAMES
        )
        if operands:
            raise InvalidInputError(f"#SBATCH{text[:100]}: {operands[0][:60]!r} is not an option")
        options = {name: value for name, value in options.items() if name not in line_options} | line_options
        unknown_names += line_names
    if options.get("mail-type", "NONE").upper() != "NONE":
        unknown_names.append("mail-type")
    if names := [name[:60] for name in dict.fromkeys(unknown_names) if name not in ignored_names][:20]:
        description = f"#SBATCH {', '.join(map(slurm_options.format_option, names))}"
        raise slurm_options.create_unsupported_error(description, names)
    return {name: value for name, value in options.items() if name not in ignored_names}


def _derive_node_count(options: Options, slot_count: int) -> Options:
    """Return --nodes if only the size of a node tells how many of them --ntasks needs."""
    task_count = parse_count(options, "ntasks") or 1
    if task_count == 1 or "nodes" in options or "ntasks-per-node" in options:
        return {}
    advice = "add #SBATCH --nodes or --ntasks-per-node, or pass --nodes"
    if "gpus" in options or "gpus-per-task" in options:
        raise InvalidInputError(f"--ntasks={task_count} with GPUs does not tell the node count; {advice}")
    if not slot_count:
        raise UnknownNodeSizeError(f"no node's size tells the node count for --ntasks={task_count}; {advice}")
    tasks_per_node = max(1, slot_count // (parse_count(options, "cpus-per-task") or 1))
    return {"nodes": str(math.ceil(task_count / tasks_per_node))}


def _narrow_inheritance(command: Command, names: set[str] | None) -> Command:
    if names is None or command.inheritance is None:
        return command
    variables = {
        name: value for name, value in unpack_variables(command.inheritance).items() if name in names
    }
    variables |= find_variables(command.inheritance, [LIMITS_VARIABLE])
    selection = {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}
    inheritance = msgspec.structs.replace(command.inheritance, variables=pack_variables(selection))
    return msgspec.structs.replace(command, inheritance=inheritance)


def _translate_options(
    content: bytes,
    options: Options,
    command: Command,
    fields: dict[str, Any],
    is_urgent: bool,
    working_directory: str | None,
) -> dict[str, Any]:
    if "distribution" in options:
        match_value(options, "distribution", "block(:block)?", "block")
    if "open-mode" in options:
        match_value(options, "open-mode", "append|truncate", "append or truncate")
    if "walltime_s" not in fields and "time" not in options:
        raise InvalidInputError("it has no #SBATCH --time; add one, or pass --walltime")
    tasks_per_node = fields.get("ranks_per_node") or parse_count(options, "ntasks-per-node")
    task_count = None if "ranks_per_node" in fields else parse_count(options, "ntasks")
    min_node_count, node_count = _select_node_range(options, fields, task_count, tasks_per_node, is_urgent)
    rank_count = tasks_per_node or 1
    if task_count:
        slurm_options.distribute_tasks(task_count, node_count, tasks_per_node)
        rank_count = slurm_options.distribute_tasks(task_count, min_node_count, tasks_per_node)[0]
    cpus_per_task = parse_count(options, "cpus-per-task")
    memory_mb = slurm_options.parse_memory_mb(options, "mem")
    cpu_memory_mb = slurm_options.parse_memory_mb(options, "mem-per-cpu")
    script_fields: dict[str, Any] = {
        "nodes": node_count,
        "min_nodes": min_node_count if min_node_count < node_count else None,
        "walltime_s": None if "walltime_s" in fields else slurm_options.parse_time_s(options),
        "memory_mb": memory_mb or (cpu_memory_mb or 0) * rank_count * (cpus_per_task or 1),
        "gpus": slurm_options.count_node_gpus(options, min_node_count, rank_count),
        "account": options.get("account"),
        **_translate_job_options(options, is_urgent=is_urgent),
    }
    step_signal_number = None
    if "signal" in options and "notice_s" not in fields:
        is_for_script, signal_number, notice_s = _parse_signal(options)
        script_fields |= {"signal_number": signal_number, "notice_s": notice_s, "signal_target": "main"}
        step_signal_number = None if is_for_script or "signal_target" in fields else signal_number
    fields = {name: value for name, value in script_fields.items() if value is not None} | fields
    variables = {
        "SLURM_MEM_PER_NODE": fields["memory_mb"] if cpu_memory_mb is None else None,
        "SLURM_MEM_PER_CPU": cpu_memory_mb,
        "SLURM_GPUS": options.get("gpus"),
        "SLURM_GPUS_PER_NODE": options.get("gpus-per-node"),
        "SLURM_GPUS_PER_TASK": options.get("gpus-per-task"),
    }
    interpreter = content.partition(b"\n")[0][2:].decode(errors="replace").strip().split(maxsplit=1)
    launch = ScriptLaunch(
        content,
        len(interpreter),
        options.get("job-name") or os.path.basename(command.argv[0]),
        command.working_directory,
        task_count,
        tasks_per_node,
        cpus_per_task,
        "exclusive" in options,
        fields.get("gpus", 0),
        fields["memory_mb"],
        {name: options[name] for name in ("input", "output", "error") if name in options},
        options.get("open-mode", "").lower() == "append",
        step_signal_number,
        {name: str(value) for name, value in variables.items() if value},
    )
    command = Command(
        # No node reads the script's file, and one would refuse its path in a private directory.
        (*interpreter, os.path.basename(command.argv[0]), *command.argv[1:]),
        working_directory
        or os.path.join(command.working_directory, options.get("chdir", "")).rstrip("/")
        or "/",
        slurm_options.parse_export(options)[1]
        | command.environment
        | {SCRIPT_VARIABLE: _pack_launch(launch)},
        inheritance=command.inheritance,
    )
    return fields | {"command": command, "ranks_per_node": rank_count, "is_once": True, "is_script": True}


def _select_node_range(
    options: Options,
    fields: dict[str, Any],
    task_count: int | None,
    tasks_per_node: int | None,
    is_urgent: bool,
) -> tuple[int, int]:
    if "nodes" in fields:
        minimum = maximum = fields["nodes"]
    elif node_range := slurm_options.parse_node_range(options):
        minimum, maximum = (min(count, task_count or count) for count in node_range)
    else:
        minimum = maximum = math.ceil((task_count or 1) / (tasks_per_node or 1))
    if task_count and tasks_per_node:
        minimum = min(maximum, max(minimum, math.ceil(task_count / tasks_per_node)))
    if not 1 <= maximum <= MAX_NODE_COUNT:
        raise InvalidInputError(f"--nodes={maximum} is not between 1 and {MAX_NODE_COUNT}")
    return (
        (max(1, min(maximum, fields.get("min_nodes", minimum))), maximum) if is_urgent else (minimum, minimum)
    )


def _translate_job_options(options: Options, *, is_urgent: bool) -> dict[str, Any]:
    fields: dict[str, Any] = {"array": options.get("array")}
    for name in ("array", "dependency") if is_urgent else ():
        if name in options:
            raise InvalidInputError(f"#SBATCH --{name} applies to a job, and not to an urgent request")
    if "dependency" in options:
        item_pattern = r"after(ok|notok|any)(:[\w.-]+)+"
        example = "afterok:ID, afternotok:ID or afterany:ID"
        match_value(options, "dependency", rf"{item_pattern}(,{item_pattern})*", example)
        fields["after"] = [
            f"{kind.lower().removeprefix('after')}:job:{job_id}".removeprefix("ok:")
            for kind, *job_ids in (item.split(":") for item in options["dependency"].split(","))
            for job_id in job_ids
        ]
    if [name for name in options if name.endswith("requeue")][-1:] == ["requeue"]:
        fields["restarts"] = REQUEUE_COUNT
    return fields


def _parse_signal(options: Options) -> tuple[bool, int, int]:
    """Return whether the script gets the signal instead of its steps, its number, and the notice period."""
    names = "|".join(name.removeprefix("SIG") for name in signal.Signals.__members__)
    pattern = rf"(B:)?(?:(\d\d?)|(?:SIG)?({names}))(?:@(\d{{1,5}}))?"
    match = match_value(options, "signal", pattern, "USR1@120 or B:USR1@120")
    number = int(match[2]) if match[2] else signal.Signals[f"SIG{match[3].upper()}"].value
    return bool(match[1]), number, int(match[4] or DEFAULT_SIGNAL_NOTICE_S)


def _pack_launch(launch: ScriptLaunch) -> str:
    text = base64.b64encode(zlib.compress(msgspec.msgpack.encode(launch), level=1)).decode()
    if len(text) > MAX_PACKED_BYTES:
        raise InvalidInputError(f"its compressed size exceeds {MAX_PACKED_BYTES=}; move its data to a file")
    return text
