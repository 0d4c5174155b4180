"""What a script and its `srun` share: variables, and the patterns of file names."""

import itertools
import os
import re
import signal
import sys
from collections.abc import Iterable, Mapping

DIRECTORY_VARIABLE = "NODELEASE_SCRIPT_DIRECTORY"  # On the first node. It is in the run's TMPDIR.
PID_VARIABLE = "NODELEASE_SCRIPT_PID"  # Of the run's command.

_PATTERN_VARIABLES = {
    "A": ("SLURM_ARRAY_JOB_ID", "SLURM_JOB_ID"),
    "a": ("SLURM_ARRAY_TASK_ID",),
    "j": ("SLURM_JOB_ID",),
    "N": ("SLURMD_NODENAME",),
    "n": ("SLURM_NODEID",),
    "r": ("SLURM_RESTART_COUNT",),
    "s": ("SLURM_STEP_ID",),
    "t": ("SLURM_PROCID",),
    "u": ("SLURM_JOB_USER",),
    "x": ("SLURM_JOB_NAME",),
}
_PATTERN_DEFAULTS = {"a": str(2**32 - 2), "r": "0", "s": "batch"}  # As in Slurm.
_MAX_PADDED_WIDTH = 10


def restore_locale() -> None:
    """Undo the change that Python makes to LC_CTYPE under the C locale."""
    os.environ.pop("LC_CTYPE", None)
    with open("/proc/self/environ", "rb") as file:
        if match := re.search(rb"(?:^|\0)LC_CTYPE=([^\0]*)", file.read()):
            os.environb[b"LC_CTYPE"] = match[1]


def abort_script(message: str) -> int:
    """Fail the run, which could succeed without an action that Slurm would take. Return an exit code.

    Inside a step only the caller fails.
    """
    print(message, file=sys.stderr, flush=True)
    if pid := os.environ.get(PID_VARIABLE):
        print("nodelease: the script is killed, so that it does not go on without this call", file=sys.stderr)
        os.kill(int(pid), signal.SIGKILL)
    return 1


def format_counts(counts: Iterable[int]) -> str:
    """Return `3,2(x2)` for 3, 2 and 2."""
    groups = ((count, len(list(group))) for count, group in itertools.groupby(counts))
    return ",".join(f"{count}(x{length})" if length > 1 else str(count) for count, length in groups)


def read_memory_mb() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20


def read_node_names() -> list[str]:
    with open(os.environ["NODELEASE_HOSTFILE"]) as file:
        return list(dict.fromkeys(file.read().split()))


def expand_file_pattern(pattern: str, variables: Mapping[str, str]) -> str:
    def expand_symbol(match: re.Match[str]) -> str:
        width, symbol = min(int(match[1] or 0), _MAX_PADDED_WIDTH), match[2]
        if symbol == "%":
            return symbol
        if symbol == "J":
            step_id = variables.get("SLURM_STEP_ID")
            return variables["SLURM_JOB_ID"].zfill(width) + (f".{step_id}" if step_id else "")
        values = (variables[name] for name in _PATTERN_VARIABLES[symbol] if name in variables)
        value = next(values, _PATTERN_DEFAULTS.get(symbol, ""))
        return value.zfill(width) if value.isdecimal() and symbol not in "Nux" else value

    if "\\" in pattern:
        return pattern.replace("\\", "")
    return re.sub(rf"%([0-9]{{0,9}})([%J{''.join(_PATTERN_VARIABLES)}])", expand_symbol, pattern)


def open_output_file(path: str, *, appends: bool) -> int:
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | (0 if appends else os.O_TRUNC), 0o666)
