"""After a reclaim and Ctrl-C, the next run appends to the half-written first version of an `update()` output.

Steps: a job appends two rows to an output that does not exist yet. An urgent request with `--grace 0` takes
    its node after the first. The user interrupts Snakemake, and runs it again with `--rerun-incomplete`. The
    control has no request and no interruption.
Promise: LIM-13, and docs/integrations.md: after a killed attempt "the workflow then fails and names them".
Expected: each row appears once, or the second run fails.
Got (6440ebd): it succeeds with the first row twice.
Cause: `_refuse_repeated_update` in integrations/snakemake.py detects an earlier run by Snakemake's backup,
    and an absent output has none.
Needs: the extra `snakemake`.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
rule add_rows:
    output: update("catalog")
    shell: "echo first >> catalog; sleep 4; echo second >> catalog"
"""


def check_workflow(cluster, directory, *, is_interrupted):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    if is_interrupted:
        wait_until(lambda: "first" in read_words(f"{directory}/catalog"), "the job ran", 60)
        cluster.client.request_urgent(["sleep", "4"], nodes=1, deadline_s=10, walltime_s=10, grace_s=0)
        process.send_signal(signal.SIGINT)
        process.wait(30)
        command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", *process.args, "--rerun-incomplete"]
        process = subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL)
        cluster.child_processes.append(process)
    exit_code, rows = process.wait(100), read_words(f"{directory}/catalog")
    is_correct = rows == ["first", "second"] or (is_interrupted and exit_code != 0)
    return Result(is_correct, f"Snakemake has {exit_code=} and {rows=}")


def check_second_run():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored SIGINT.
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_interrupted=False))
        return check_workflow(cluster, "workflow", is_interrupted=True)


run_reproduction(check_second_run)
