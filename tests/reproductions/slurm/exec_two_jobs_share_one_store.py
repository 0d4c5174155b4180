"""Two `slurm exec` jobs write one store at once, and accepted tasks with their results are lost.

Steps: the state directory is on a file system whose locks are local to a node, which `slurm exec` is designed
    for (integrations/slurm/state.py:36); here each node has its own bindfs mount. Jobs are chained with
    `--dependency=singleton`, as in docs/slurm.md, and `--no-requeue`. Each submits tasks one by one and
    records those that have succeeded. slurmctld is cut off from the first job's node, which keeps the file
    system. After `SlurmdTimeout` Slurm ends that job with NODE_FAIL and starts the second. Both scripts end
    15 s later, and a last job lists the tasks. In the control run the first job's node loses power instead.
    It also needs bindfs, /dev/fuse and nftables.
Promises: TASK-1, "A task whose submission returned success is never dropped"; TASK-2; SLURM-10.
Expected: the last job has the result of every recorded task, and no id was issued twice.
Got (0.4.0): the second job starts its etcd on the directory of the first, which still runs. In the last job
    etcd exits with "panic: freepages: failed to get all reachable pages", so no task or result can be read.
Cause: integrations/slurm/state.py:51 takes a job that `squeue` no longer lists for one without processes,
    which is not true after NODE_FAIL. The first job never checks its claim again, and cluster.py:105 ignores
    the answer that its job is gone.
"""

import csv
import re
import shutil
import time
from pathlib import Path

from _helpers import (
    list_pids,
    read_job,
    read_lines,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
)
from support import Result, poll_until, require_control, require_setup, wait_until

OVERLAP_S = 15
SBATCH_OPTIONS = ("--nodes=1", "--time=30", "--job-name=tomo", "--dependency=singleton", "--no-requeue")
WORK_SCRIPT = """nodelease pilot start work --nodes 1 --wait
until [ -e stop ]; do
    name=$SLURM_JOB_ID.$((index = index + 1))
    answer=$(nodelease task submit --pilot work --key $name --wait -- echo $name 2>&1)
    echo $name $answer >> confirmed
done
"""
EXPORT_SCRIPT = "nodelease task export --pilot work --format csv --stdout > tasks.csv"


def cut_off_first_node():
    """Drop new connections to the slurmd of n1 and to the only srun, which runs there."""
    lines = [line for line in run_command("ss", "-ltnpH").splitlines() if '"srun"' in line]
    ports = ",".join({"7001", *(line.split()[3].rpartition(":")[2] for line in lines)})
    rule = f"type filter hook output priority 0; tcp dport {{ {ports} }} tcp flags == syn drop;"
    run_command("nft", "-f", "-", input=f"table inet partition {{ chain output {{ {rule} }}; }}\n")


def run_chain(is_cut_off):
    mount_options = "attr_timeout=0,entry_timeout=0,negative_timeout=0"
    source, mount_point = Path(f"source-{is_cut_off}").absolute(), Path("scratch").absolute()
    for directory in (source, mount_point):
        directory.mkdir(exist_ok=True)
    config_lines = ["SlurmdTimeout=10", "ReturnToService=0", "SchedulerParameters=sched_interval=1"]
    with start_slurm(2, config_lines, f"bindfs -o {mount_options} {source} {mount_point}") as slurm:

        def submit_job(script):
            return submit_exec_job(script, *SBATCH_OPTIONS, state_directory=mount_point / "tomo")

        first_id, second_id = submit_job(WORK_SCRIPT), submit_job(WORK_SCRIPT)
        wait_until(lambda: len(read_lines("confirmed")) >= 5, "5 tasks succeeded", 60)
        require_setup(read_job(first_id)["BatchHost"] == "n1", "the first job is not on n1")
        cut_off_first_node() if is_cut_off else slurm.stop_process("n1")
        wait_until(lambda: read_job(second_id)["JobState"] != "PENDING", "the second job started", 120)
        time.sleep(OVERLAP_S)
        Path("stop").touch()
        poll_until(lambda: not list_pids("slurm", "exec"), 45)
        if is_cut_off:
            slurm.stop_process("n1")
        run_command("scancel", "--quiet", second_id)
        state, _, output = wait_for_job_end(submit_job(EXPORT_SCRIPT))
        confirmed = {line.split()[0]: re.search(r"task (\d+)", line)[1] for line in read_lines("confirmed")}
        repeated_id_count = len(confirmed) - len({*confirmed.values()})
        message = f"{len(confirmed)} successes were confirmed, with {repeated_id_count=}"
        if state != "COMPLETED":
            log_lines = read_lines(source / "tomo/logs/store1.log")
            errors = [line[:300] for line in log_lines if re.search("fatal|panic", line)] or log_lines[-1:]
            return Result(
                False, f"{message}, and the last job failed: {output.partition(';')[0]} {errors[-1:]}"
            )
        results = {row["stdout"].strip() for row in csv.DictReader(read_lines("tasks.csv"))}
        lost_count = len(confirmed.keys() - results)
        return Result(lost_count == repeated_id_count == 0, f"{message} and {lost_count=}")


def check_results():
    for program in ("bindfs", "nft"):
        require_setup(shutil.which(program), f"{program=} is not installed")
    require_control(run_chain(is_cut_off=False))
    return run_chain(is_cut_off=True)


run_slurm_reproduction(check_results)
