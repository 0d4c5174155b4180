"""The restore of an `update()` output that is a symbolic link overwrites another job's finished result.

Steps: `current` is a link to `version1`. One job writes `version2`, and the next points the link at it. An
    urgent request with `--grace 0` takes the node before that job ends. The control has no request.
Promise: INT-9, TASK-2, LIM-13.
Expected: `version2` keeps its content.
Got (b94503e): the workflow succeeds, and `version2` has the content of `version1`. 0.4.0 is correct.
Cause: integrations/snakemake_updates.py:18 copies the content of the link's old target, and line 22 writes
    it to `output_path.resolve()`, which is now the new target. A directory there is deleted first.
Needs: the extra `snakemake`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

RULES = """
onstart:
    shell("echo old > version1; ln -s version1 current")

rule publish_version:
    input: "version2"
    output: update("current")
    shell: "ln -sfn {input} {output}; touch linked; sleep 4"

rule create_version:
    output: "version2"
    shell: "echo new > {output}"
"""


def check_workflow(cluster, directory, *, is_reclaimed):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    if is_reclaimed:
        wait_until(Path(directory, "linked").exists, "the job changed the link", 60)
        cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
    exit_code, rows = process.wait(100), read_words(f"{directory}/version2")
    return Result(rows == ["new"], f"Snakemake has {exit_code=}, and version2 has {rows=}")


def check_link_target():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_reclaimed=False))
        return check_workflow(cluster, "workflow", is_reclaimed=True)


run_reproduction(check_link_target)
