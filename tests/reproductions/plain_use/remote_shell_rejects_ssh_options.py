"""`NODELEASE_RSH` fails for ssh's options that have a value, and for the `--` that GNU parallel puts after
the host.

Steps: a `--once` script calls `$NODELEASE_RSH` with `-o BatchMode=yes NODE true`, `-p 22 NODE true` and `NODE
    -- true`. The control is `-x NODE true`.
Promise: docs/parallel.md: it "is called like `ssh NODE COMMAND`", and "of ssh's options, only `-n` has an
    effect".
Expected: each call exits with 0.
Got (bc6dc483): the option's value is taken for the node, with exit code 255, and `--` for the program, with
    127. So `parallel --ssh $NODELEASE_RSH` runs nothing.
Cause: `run_remote_shell` skips only the leading words that start with a dash (launch/remote_shell.py).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

CONTROL = "-x $node true"
CALLS = ("-o BatchMode=yes $node true", "-p 22 $node true", "$node -- true")


def run_calls(name, calls):
    script = 'node=$(tail -1 "$NODELEASE_HOSTFILE")\n' + "".join(
        f'"$NODELEASE_RSH" {call}; echo $? >> {name}\n' for call in calls
    )
    run_cli(
        "job",
        "submit",
        "--nodes",
        1,
        "--once",
        "--walltime",
        60,
        "--wait",
        "--",
        "sh",
        "-c",
        script,
        check=True,
    )
    require_setup(len(words := read_words(name)) == len(calls), f"the script has recorded only {words}")
    exit_codes = dict(zip(calls, map(int, words), strict=False))
    return Result(not any(exit_codes.values()), f"NODELEASE_RSH has {exit_codes=}")


def check_options():
    with start_cluster(1, settings=[NO_HEADROOM]):
        require_control(run_calls("control", [CONTROL]))
        return run_calls("options", CALLS)


run_reproduction(check_options)
