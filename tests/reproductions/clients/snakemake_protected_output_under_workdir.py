"""With `workdir:` in the Snakefile, a reclaim fails the workflow on a killed attempt's protected output.

Steps: the Snakefile has `workdir: "results"`. A group job writes a `protected()` output, and is reclaimed
    during its second rule. The control has no `workdir:`. Under root, the pilot belongs to the account
    `nobody`, because root ignores the protection.
Promise: INT-9 (a killed attempt's outputs are replaced, also protected ones), TASK-6.
Expected: the second attempt succeeds.
Got (0.4.0): it fails with `ProtectedOutputException`, and so does the workflow.
Cause: integrations/snakemake.py:54 runs `chmod -f` on paths that are relative to the workflow's directory,
    but line 110 starts the task in `workdir_init`.
Needs: the extra `snakemake`. Under root, a Python environment and a TMPDIR that `nobody` can read.
"""

import os
import sys
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

from nodelease import Client

RULES = """
rule second:
    input: "first"
    output: "second"
    group: "pair"
    shell: "touch started; test $NODELEASE_ATTEMPT != 1 || sleep 100; cp {input} {output}"

rule first:
    output: protected("first")
    group: "pair"
    shell: "echo 1 > {output}"
"""


def create_user_config(cluster):
    if os.geteuid() != 0:
        return str(cluster.config_path)
    text = cluster.config_path.read_text()
    Path("user.toml").write_text(
        text.replace(tomllib.loads(text)["token"], cluster.client.create_token("nobody")[0])
    )
    for directory in (Path.cwd().parent, Path.cwd(), cluster.state_directory):
        directory.chmod(0o755)
    os.umask(0)
    return os.path.abspath("user.toml")


def check_workflow(cluster, config_path, directory, directive):
    environment = {"NODELEASE_CONFIG": config_path, "TMPDIR": "/tmp"}
    process = start_snakemake(directory, directive + RULES, pilot="tomo", environment=environment)
    cluster.child_processes.append(process)
    wait_until(lambda: cluster.count_tasks("tomo", "queued"), "the job was submitted")
    for path in [*Path(directory).rglob("*"), *Path("cache").rglob("*")]:
        path.chmod(0o777)  # Snakemake's temporary directories are private.
    cluster.client.resume_nodes("node0001")
    wait_until(lambda: list(Path(directory).rglob("started")), "the second rule ran", 60)
    cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
    exit_code = process.wait(100)
    task = cluster.client.list_tasks("tomo")[-1]
    require_setup(task.attempt_count == 2, f"the job has {task.attempt_count=}")
    is_protected = b"ProtectedOutputException" in cluster.client.read_task_logs(
        "tomo", task.id, stream="stderr"
    )
    cluster.client.drain_nodes("node0001", grace_s=0)
    return Result(
        exit_code == 0, f"Snakemake has {exit_code=}, and the job is {task.state} with {is_protected=}"
    )


def check_protected_output():
    with start_cluster(1, slots=2) as cluster:
        config_path = create_user_config(cluster)
        Client(config_path).start_pilot("tomo", 1)
        cluster.client.wait_for_pilot("tomo", timeout_s=30)
        cluster.client.drain_nodes("node0001", grace_s=0)
        require_control(check_workflow(cluster, config_path, "control", ""))
        return check_workflow(cluster, config_path, "workflow", 'workdir: "results"\n')


run_reproduction(check_protected_output)
