"""The syntax of the options of `sbatch` and `srun`, and of their values."""

import math
import re
from collections.abc import Collection, Mapping, Sequence

from nodelease.protocol.errors import InvalidInputError

Options = dict[str, str]  # By long name. A flag has an empty value.

_COMMON_SHORT_NAMES = {
    "A": "account",
    "B": "extra-node-info",
    "b": "begin",
    "C": "constraint",
    "c": "cpus-per-task",
    "D": "chdir",
    "d": "dependency",
    "e": "error",
    "F": "nodefile",
    "G": "gpus",
    "H": "hold",
    "i": "input",
    "J": "job-name",
    "k": "no-kill",
    "L": "licenses",
    "M": "clusters",
    "m": "distribution",
    "N": "nodes",
    "n": "ntasks",
    "O": "overcommit",
    "o": "output",
    "p": "partition",
    "Q": "quiet",
    "q": "qos",
    "S": "core-spec",
    "s": "oversubscribe",
    "t": "time",
    "v": "verbose",
    "w": "nodelist",
    "x": "exclude",
    "W": "wait",
}
SBATCH_SHORT_NAMES = _COMMON_SHORT_NAMES | {"a": "array"}
SRUN_SHORT_NAMES = _COMMON_SHORT_NAMES | {
    "E": "preserve-env",
    "I": "immediate",
    "K": "kill-on-bad-exit",
    "l": "label",
    "r": "relative",
    "T": "threads",
    "u": "unbuffered",
    "V": "version",
    "X": "disable-status",
    "Z": "no-allocate",
}
_ALIASES = {"tasks-per-node": "ntasks-per-node", "workdir": "chdir", "cpu_bind": "cpu-bind"}
VALUE_FLAGS = re.IGNORECASE | re.ASCII
GPU_PATTERNS = {  # With the example for an error message.
    "gres": (r"gpu(?::(\d{1,4}))?|(none)", "gpu:2, without a type"),
    **dict.fromkeys(("gpus", "gpus-per-node", "gpus-per-task"), (r"\d{1,9}", "a number, without a type")),
}
_MEMORY_UNITS_MB = {"k": 2**-10, "": 1, "m": 1, "g": 2**10, "t": 2**20}


def parse_options(
    words: Sequence[str],
    short_names: Mapping[str, str],
    value_names: Collection[str],
    flag_names: Collection[str],
) -> tuple[Options, list[str], list[str]]:
    """Return the options, the names of those that are in neither collection, and the remaining words.

    As in getopt, a unique prefix stands for a long name, and the options end at the first operand. The word
    after an unknown option is taken for its value, unless that word is an option.
    """
    options: Options = {}
    unknown_names, known_names = [], {*value_names, *flag_names}
    stack = list(reversed(words))
    while stack and stack[-1].startswith("-") and stack[-1] != "-":
        if (word := stack.pop()) == "--":
            break
        if word.startswith("--"):
            name, separator, value = word[2:].partition("=")
            name, has_value = _ALIASES.get(name, name), bool(separator)
            if (
                name not in known_names
                and len(matches := [n for n in known_names if n.startswith(name)]) == 1
            ):
                name = matches[0]
        else:
            name, value, has_value = short_names.get(word[1], word[1]), word[2:], len(word) > 2
            if name in flag_names and value[:1].isalpha():
                stack.append(f"-{value}")
                value = ""
        if name not in known_names:
            unknown_names.append(name)
            if not has_value and stack and not stack[-1].startswith("-"):
                stack.pop()
            continue
        if name in value_names and not has_value:
            if not stack:
                raise InvalidInputError(f"--{name} has no value")
            value = stack.pop()
        options.pop(name, None)  # The order of the keys is that of the last uses.
        options[name] = value
    return options, unknown_names, stack[::-1]


def format_option(name: str) -> str:
    return f"--{name[:60]}" if len(name) > 1 else f"-{name}"


def create_unsupported_error(description: str, names: Sequence[str]) -> InvalidInputError:
    return InvalidInputError(
        f"nodelease cannot honor {description}; remove {'it' if len(names) == 1 else 'them'}, or submit with "
        f"--ignore-sbatch {','.join(names)}"
    )


def match_value(options: Options, name: str, pattern: str, example: str) -> re.Match[str]:
    if (match := re.fullmatch(pattern, options[name], VALUE_FLAGS)) is None:
        raise InvalidInputError(f"--{name}={options[name][:100]!r} is not supported; write {example}")
    return match


def parse_count(options: Options, name: str) -> int | None:
    return int(match_value(options, name, r"0*[1-9]\d{0,8}", "1 or more")[0]) if name in options else None


def parse_node_range(options: Options) -> tuple[int, int] | None:
    if "nodes" not in options:
        return None
    match = match_value(options, "nodes", r"(0*[1-9]\d{0,8})(?:-(\d{1,9}))?", "4 or 2-4")
    if (minimum := int(match[1])) > (maximum := int(match[2] or match[1])):
        raise InvalidInputError(f"--nodes={options['nodes']!r} is an empty range")
    return minimum, maximum


def parse_time_s(options: Options) -> float:
    """Unlike in a duration of nodelease, a bare number counts minutes. Slurm rounds up to those."""
    pattern = r"(?=.*[1-9])(?:(\d{1,9})-)?(\d{1,9}(?::\d{1,9}){0,2})"
    match = match_value(options, "time", pattern, "a limit such as 30, 01:30:00 or 2-00:00:00")
    numbers = list(map(int, match[2].split(":")))
    units_s = (3600, 60, 1) if match[1] or len(numbers) == 3 else (60, 1)
    time_s = 86_400 * int(match[1] or 0) + sum(
        n * unit_s for n, unit_s in zip(numbers, units_s, strict=False)
    )
    return 60.0 * math.ceil(time_s / 60)


def parse_memory_mb(options: Options, name: str) -> int | None:
    if name not in options:
        return None
    match = match_value(options, name, r"(\d{1,12})([kmgt]?)b?", "4000, 4000M or 4G")
    return math.ceil(int(match[1]) * _MEMORY_UNITS_MB[match[2].lower()])


def count_node_gpus(options: Options, node_count: int, tasks_per_node: int) -> int | None:
    """Return the most GPUs that `options` need on one node, or None if they state none."""
    counts = []
    if "gres" in options:
        match = match_value(options, "gres", *GPU_PATTERNS["gres"])
        counts.append(0 if match[2] else int(match[1] or 1))
    for name, factor, divisor in (
        ("gpus-per-node", 1, 1),
        ("gpus-per-task", tasks_per_node, 1),
        ("gpus", 1, node_count),
    ):
        if name in options:
            count = int(match_value(options, name, *GPU_PATTERNS[name])[0])
            counts.append(math.ceil(count * factor / divisor))
    return max(counts, default=None)


def parse_export(options: Options) -> tuple[set[str] | None, dict[str, str]]:
    """Return the names of the inherited variables, or None for all, and the variables that are assigned."""
    words = re.findall(r"""(?:"[^"]*"|'[^']*'|[^,])+""", options.get("export", "ALL"))  # Slurm keeps quotes.
    items = [word.partition("=") for word in words]
    names = {name for name, separator, _ in items if not separator}
    variables = {name: value for name, separator, value in items if separator}
    return None if "ALL" in map(str.upper, names) else names, variables


def distribute_tasks(task_count: int, node_count: int, tasks_per_node: int | None) -> list[int]:
    """Return the number of tasks on each node. `tasks_per_node` is an upper bound."""
    if task_count < node_count or (tasks_per_node and task_count > node_count * tasks_per_node):
        limit = f" with --ntasks-per-node={tasks_per_node}" if tasks_per_node else ""
        raise InvalidInputError(f"--ntasks={task_count} does not match --nodes={node_count}{limit}")
    quotient, remainder = divmod(task_count, node_count)
    return [quotient + 1] * remainder + [quotient] * (node_count - remainder)
