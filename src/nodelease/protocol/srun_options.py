"""The options that the `srun` of a batch script honors. A submission checks them too."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence

from nodelease.protocol import slurm_options
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.slurm_options import GPU_PATTERNS, Options

# The names of --ignore-sbatch. With its prefix, it also reaches an `srun` inside a step.
IGNORED_NAMES_VARIABLE = "SLURM_IGNORED_OPTIONS"
MAX_CHECKED_CALL_COUNT = 500  # At a submission, which a leader may parse. The others fail when they run.

_VALUE_PATTERNS = GPU_PATTERNS | {
    "mpi": (r"pmi2|pmix(_v\d)?|none", "pmix, pmi2 or none"),
    "cpu-bind": (r"(quiet,)?(cores?|none|no)", "cores or none"),
    "distribution": (r"block(:block)?", "block"),
    "open-mode": (r"append|truncate", "append or truncate"),
    "input": (r"0|(?!\d+\Z|.*%\d*(?-i:[tnN])).+", "all, 0, none or one file"),
}
_VALUE_NAMES = {
    *("nodes", "ntasks", "ntasks-per-node", "cpus-per-task", "nodelist", "exclude", "relative", "job-name"),
    *("output", "error", "chdir", "export", "mem", "mem-per-cpu", "jobid", *_VALUE_PATTERNS),
}
_FLAG_NAMES = {"exclusive", "exact", "overlap", "label", "unbuffered", "kill-on-bad-exit", "quiet", "whole"}
# Unlike the other options that are not honored, they do not take the next word as their value.
_UNSUPPORTED_FLAG_NAMES = {
    *("bcast", "compress", "consolidate-segments", "contiguous", "disable-status", "external-launcher"),
    *("help", "hold", "immediate", "interactive", "multi-prog", "nice", "no-allocate", "no-kill"),
    *("oom-kill-step", "overcommit", "oversubscribe", "preserve-env", "propagate", "pty", "reboot"),
    *("quit-on-interrupt", "resv-ports", "send-libs", "spread-job", "spread-segments", "stepmgr"),
    *("test-only", "usage", "use-min-nodes", "verbose", "version", "x11"),
}
# Each of these variables supplies a default. The first that is set counts.
_OPTION_VARIABLES = {
    "cpus-per-task": ("SRUN_CPUS_PER_TASK", "SLURM_CPUS_PER_TASK"),
    "kill-on-bad-exit": ("SLURM_KILL_BAD_EXIT",),
    "label": ("SLURM_LABELIO",),
    "cpu-bind": ("SLURM_CPU_BIND",),
    "distribution": ("SLURM_DISTRIBUTION",),
    "export": ("SRUN_EXPORT_ENV", "SLURM_EXPORT_ENV"),
    "exact": ("SLURM_EXACT",),
    "overlap": ("SLURM_OVERLAP",),
    "mpi": ("SLURM_MPI_TYPE",),
    "hint": ("SLURM_HINT",),
    "gpu-bind": ("SLURM_GPU_BIND",),
    "mem-bind": ("SLURM_MEM_BIND",),
}
# A call at the start of a line, up to the first word that only a shell can split.
_CALL_PATTERN = re.compile(
    rb"^[ \t]*+(?:time |exec )?srun((?:(?:[ \t]|\\\n)++(?:\$\{\w+\}|[\w=:,./%@+$-])++(?=\s)){1,40})",
    re.MULTILINE,
)


def parse_arguments(arguments: Sequence[str], environment: Mapping[str, str]) -> tuple[Options, list[str]]:
    """Return the options and the command. Raise for what a real `srun` would do, and this one cannot."""
    options, argv = _split_arguments(arguments)
    if ":" in argv[1:-1] and argv[argv.index(":") + 1].startswith("-"):
        raise InvalidInputError("a heterogeneous step is not supported")
    if "cpus-per-task" in options and "whole" not in options:
        options["exact"] = ""
    for name, variable_names in _OPTION_VARIABLES.items():
        if name not in options and (value := next(filter(None, map(environment.get, variable_names)), None)):
            options[name] = value
    options = {name: value for name, value in options.items() if name not in _FLAG_NAMES or value != "0"}
    return _remove_ignored_options(options, environment.get(IGNORED_NAMES_VARIABLE, "").split(",")), argv


def check_calls(content: bytes, ignored_names: Collection[str]) -> None:
    """Refuse the literal options of the script `content` that would end it, before it takes any node."""
    options = dict(
        item for call in _iterate_calls(content) for item in call.items() if not _is_honored(*item)
    )
    _remove_ignored_options(options, ignored_names)


def _iterate_calls(content: bytes) -> Iterator[Options]:
    for _, match in zip(range(MAX_CHECKED_CALL_COUNT), _CALL_PATTERN.finditer(content), strict=False):
        options, _ = _split_arguments([*match[1].decode().replace("\\\n", " ").split(), "$"])
        if options.keys().isdisjoint(("version", "help", "usage")):
            yield {name: value for name, value in options.items() if "$" not in name + value}


def _split_arguments(arguments: Sequence[str]) -> tuple[Options, list[str]]:
    options, unknown_names, argv = slurm_options.parse_options(
        arguments, slurm_options.SRUN_SHORT_NAMES, _VALUE_NAMES, _FLAG_NAMES | _UNSUPPORTED_FLAG_NAMES
    )
    return options | dict.fromkeys(unknown_names, ""), argv


def _is_honored(name: str, value: str) -> bool:
    if name in _VALUE_PATTERNS:
        return re.fullmatch(_VALUE_PATTERNS[name][0], value, slurm_options.VALUE_FLAGS) is not None
    return name in _VALUE_NAMES or name in _FLAG_NAMES


def _remove_ignored_options(options: Options, ignored_names: Collection[str]) -> Options:
    """An ignored name has no effect on an option that is honored, such as the --output of a step."""
    honored = {name: value for name, value in options.items() if _is_honored(name, value)}
    if names := [name[:60] for name in options if name not in honored and name not in ignored_names][:20]:
        descriptions = (
            f"--{name}={options[name][:100]!r} (write {_VALUE_PATTERNS[name][1]})"
            if name in _VALUE_PATTERNS
            else slurm_options.format_option(name)
            for name in names
        )
        raise slurm_options.create_unsupported_error(f"srun {', '.join(descriptions)}", names)
    return honored
