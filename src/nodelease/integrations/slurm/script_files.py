"""Checks on a node, in a step of its holder, that the files exist without which Slurm cannot run a script."""

import functools
import logging
import os
import pwd
import re
from collections.abc import Callable, Sequence

from nodelease.file_calls import start_file_thread
from nodelease.integrations.slurm.command_line import run_command
from nodelease.program_lookup import parse_interpreters
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.inheritance import unpack_variables
from nodelease.protocol.pool import Transfer

MIN_CHECK_TIMEOUT_S, MAX_CHECK_TIMEOUT_S, CHECK_TIMEOUT_FRACTION = (
    2.0,
    5.0,
    0.1,
)  # Of the time until the deadline.
_MAX_PASSED_COUNT = 1000
MAX_PATH_LENGTH = 4096
# The arguments are PATH, the working directory, and pairs of a kind and a path.
_CHECK_SCRIPT = r"""
reject() { printf 'missing: %s\n' "$*"; exit; }
search_path=$1
cd "$2" || reject "the working directory $2 cannot be entered"
while shift 2 && [ $# != 0 ]; do
    path=$2
    case $1 in
    program) case $path in */*) ;; *) path=$(PATH=$search_path; command -v "$path") ;; esac
        [ -f "$path" ] && [ -x "$path" ] || reject "the script's interpreter $2 is not an executable file" ;;
    input) [ -r "$path" ] || reject "the input file $2 cannot be read" ;;
    *)  [ -w "$path" ] && [ ! -d "$path" ] && continue
        [ -e "$path" ] && reject "the output file $2 cannot be written"
        path=${path%/*}
        while [ "$1" = new_output ] && [ -n "$path" ] && [ ! -e "$path" ]; do path=${path%/*}; done
        [ -d "$path/" ] && [ -w "$path/" ] ||
            reject "the directory of the output file $2 is missing or not writable" ;;
    esac
done
"""

_logger = logging.getLogger(__name__)


class ScriptFileChecker:
    def __init__(self) -> None:
        self._passed_keys: dict[str, None] = {}

    def start_check(
        self,
        job_id: str,
        transfer: Transfer,
        account: pwd.struct_passwd,
        interpreter_line: bytes,
        nodes: Sequence[str],
        holder_names: Sequence[str],
    ) -> Callable[[], str | None]:
        """Return a function that waits for the defect, if any. A node that does not answer shows none."""

        def find_defect() -> str | None:
            if not nodes or transfer.key in self._passed_keys:
                return None
            argv = [
                "/bin/sh",
                "-c",
                _CHECK_SCRIPT,
                "sh",
                *_list_arguments(job_id, transfer, interpreter_line),
            ]
            try:
                output = _run_in_holder(argv, nodes[0], holder_names, account, transfer.remaining_s)
            except UnavailableError as error:
                _logger.warning("cannot check the files of job %s on %s: %s", job_id, nodes[0], error)
                output = ""
            if match := re.search(r"^missing: (.*)", output, re.MULTILINE):
                return f"on {nodes[0]}, {match[1]}"
            self._passed_keys = dict.fromkeys([*self._passed_keys, transfer.key][-_MAX_PASSED_COUNT:])
            return None

        return start_file_thread(find_defect).result


def _list_arguments(job_id: str, transfer: Transfer, interpreter_line: bytes) -> list[str]:
    output = run_command(
        ["scontrol", "show", "job", job_id]
    )  # With a line for each path, which can have spaces.
    paths = dict(re.findall(r"^ +(WorkDir|StdIn|StdOut|StdErr)=(.+)$", output, re.MULTILINE))
    search_path = (unpack_variables(transfer.command.inheritance) | transfer.command.environment).get("PATH")
    arguments = [search_path or os.defpath, paths["WorkDir"]]
    programs = parse_interpreters(interpreter_line)
    for program in programs if search_path else programs[:1]:
        arguments += ["program", program]
    if "%" not in (path := paths.get("StdIn", "%")):
        arguments += ["input", path]
    keys = {os.path.join(paths["WorkDir"], paths[key]): key for key in ("StdErr", "StdOut") if key in paths}
    for path, key in keys.items():
        if not _has_own_directory(job_id, key, path):
            arguments += ["new_output" if creates_output_directories() else "output", path]
    return arguments


def _has_own_directory(job_id: str, key: str, path: str) -> bool:
    """Return whether the directory of `path` is named after the job's id or node. A Prolog may create it.

    `scontrol` has replaced the id's pattern in `path`, and `squeue` shows the field `key` as submitted.
    """
    directory = os.path.dirname(path)
    if "%" in directory or job_id not in directory:
        return "%" in directory
    pattern = run_command(["squeue", "--noheader", f"--jobs={job_id}", f"--Format={key}:{MAX_PATH_LENGTH}"])
    return re.search(r"%\d*[AJj]", os.path.dirname(pattern)) is not None


def _run_in_holder(
    argv: list[str], node: str, holder_names: Sequence[str], account: pwd.struct_passwd, remaining_s: float
) -> str:
    options = [f"--user={os.geteuid()}", f"--name={','.join(holder_names)}", f"--nodelist={node}"]
    holder_ids = run_command(
        ["squeue", "--noheader", "--all", "--states=RUNNING", "--format=%A", *options]
    ).split()
    if not holder_ids:
        raise UnavailableError("it has no holder")
    if account.pw_uid != os.geteuid():
        groups = ",".join(map(str, os.getgrouplist(account.pw_name, account.pw_gid)))
        argv = [
            "setpriv",
            f"--reuid={account.pw_uid}",
            f"--regid={account.pw_gid}",
            f"--groups={groups}",
            *argv,
        ]
    timeout_s = min(max(MIN_CHECK_TIMEOUT_S, CHECK_TIMEOUT_FRACTION * remaining_s), MAX_CHECK_TIMEOUT_S)
    srun = ["srun", f"--jobid={holder_ids[0]}", "--overlap", "--ntasks=1", "--mpi=none", "--chdir=/"]
    srun.append("--export=PATH")  # The user can read the step's environment.
    return run_command(["timeout", "--kill-after=1", f"{timeout_s:.1f}", *srun, *argv])


@functools.cache
def creates_output_directories() -> bool:
    """Return whether Slurm creates the missing directory of an output file."""
    return tuple(map(int, re.findall(r"\d+", run_command(["scontrol", "--version"])))) >= (23, 2)
