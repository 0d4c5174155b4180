"""Runs one of Slurm's commands."""

import os
import pwd
import re
import string
import subprocess
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Any

from nodelease.linux import bind_to_parent
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.host_lists import format_ordered_host_list, get_sort_key

COMMAND_TIMEOUT_S = 20.0
JOB_LIMIT_PATTERN = r"(Max|Grp)SubmitJob"  # In sbatch's error, such as QOSMaxSubmitJobPerUserLimit.
MAX_NODE_LIST_LENGTH = 100_000  # Linux limits one argument of a command to 128 KiB.
OUTAGE_PATTERN = re.compile(
    r"contact slurm|timed out|Zero Bytes|Connection|COMMAND_TIMEOUT_S|cannot run", re.I
)

# A user's defaults, such as SQUEUE_PARTITION, would hide jobs or change submissions.
_DROPPED_PREFIXES = ("SBATCH_", "SCANCEL_", "SCONTROL_", "SINFO_", "SQUEUE_", "SLURM_", "NODELEASE_")
_KEPT_VARIABLES = ("SLURM_CONF", "SLURM_CONF_SERVER")


def get_site_variables() -> dict[str, str]:
    """Return the variables by which Slurm's commands find the controller."""
    return {name: os.environ[name] for name in _KEPT_VARIABLES if name in os.environ}


def show_records(*arguments: str) -> str:
    return run_command(["scontrol", "--all", "--oneliner", "show", *arguments])


def parse_records(output: str, first_key: str) -> list[dict[str, str]]:
    """The first occurrence of a key in a line of `show_records` counts, because free text comes last."""
    lines = (line for line in output.splitlines() if line.startswith(f"{first_key}="))
    return [dict(reversed(re.findall(r"(?:^| )([\w:/]+)=(\S*)", line))) for line in lines]


def list_node_states(partition: str) -> dict[str, str]:
    options = ["--Node", f"--partition={partition}", "--format=%N %T"]
    rows = (line.split() for line in run_command(["sinfo", "--noheader", *options]).splitlines())
    return {name: state.rstrip("-") for name, state in rows}  # "-" also means planned.


def list_visible_node_states(partition: str) -> dict[str, str]:
    """Return none if `PrivateData=nodes` hides them from this account."""
    try:
        return list_node_states(partition)
    except UnavailableError as error:
        if "Access/permission denied" not in str(error):
            raise
        return {}


def format_node_list(nodes: Collection[str]) -> str:
    """Fold only a number at the end of a name. Slurm 22.05 rejects a list such as x1000c[0-1]s0b0n0."""
    numbers, unnumbered_names = defaultdict(list), []
    for name in sorted(nodes, key=get_sort_key):
        if number := name[len(name.rstrip(string.digits)) :]:
            numbers[name.removesuffix(number)].append(number)
        else:
            unnumbered_names.append(name)
    patterns = (prefix + format_ordered_host_list(group) for prefix, group in numbers.items())
    return ",".join([*patterns, *unnumbered_names])


def run_command(argv: Sequence[str], **options: Any) -> str:
    return run_binary_command(argv, **options).decode(errors="replace")


def run_binary_command(
    argv: Sequence[str],
    *,
    stdin: bytes = b"",
    account: pwd.struct_passwd | None = None,
    returns_stderr: bool = False,
    **options: Any,
) -> bytes:
    """Return the standard output. The command dies with this process, so it cannot act after a restart."""
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith(_DROPPED_PREFIXES)
    }
    environment |= get_site_variables() | {"SLURM_TIME_FORMAT": "%s"}
    if account is not None and account.pw_uid != os.geteuid():
        groups = os.getgrouplist(account.pw_name, account.pw_gid)
        options |= {"user": account.pw_uid, "group": account.pw_gid, "extra_groups": groups}
    parent_pid = os.getpid()
    try:
        process = subprocess.run(
            argv,
            input=stdin,
            capture_output=True,
            env=environment,
            timeout=COMMAND_TIMEOUT_S,
            preexec_fn=lambda: bind_to_parent(parent_pid),
            **options,
        )
    except subprocess.TimeoutExpired:
        raise UnavailableError(f"{argv[0]} exceeded {COMMAND_TIMEOUT_S=}") from None
    except OSError as error:
        raise UnavailableError(f"cannot run {argv[0]}: {error}") from None
    if process.returncode != 0:
        message = " ".join((process.stderr or process.stdout).decode(errors="replace").split())[:1000]
        raise UnavailableError(f"{argv[0]} exited with code {process.returncode}: {message}")
    return bytes(process.stderr if returns_stderr else process.stdout)
