"""A later `slurm exec` job runs a task to its result while the former job's attempt is still running.

Steps: jobs of 2 nodes are chained with `--dependency=singleton`, as in docs/slurm.md, and `--no-requeue`.
    Each task appends a line to a file 5 times a second. The network link of the first job's second node goes
    down; the node keeps the file system. The administrator sets it DOWN in Slurm, so the second job starts on
    two other nodes. In the control run the node is set DOWN with its link up.
Promises: TASK-5, "Two attempts of a task never run at once"; TASK-2, "Nothing of the task runs afterwards";
    TASK-8, "A lost attempt is queued again once it must be dead".
Expected: no first attempt writes after the start of the second.
Got (0.4.0): the first attempts of 2 tasks write beside the second ones, and after the recorded success, until
    the node's lease ends.
Cause: integrations/slurm/state.py:82 names nodes by their index in the job. The scheduler takes the second
    job's agent, which is on another host, for a restart of the first (scheduler/nodes.py:229), and its clean
    report for proof that the former attempts are dead, so nothing waits for `node_lease_s`.
"""

from collections import defaultdict
from pathlib import Path

from _helpers import (
    list_pids,
    read_lines,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
    write_script,
)
from support import Result, poll_until, require_control, require_setup, wait_until

TASK_COUNT = 4
SBATCH_OPTIONS = ("--nodes=2", "--time=30", "--job-name=tomo", "--dependency=singleton", "--no-requeue")
WORK_SCRIPT = f"""nodelease pilot start work --nodes 2 --wait
nodelease task submit --pilot work --key slices --array 1-{TASK_COUNT} -- ./task.sh
nodelease task wait --pilot work
date +%s.%N > success_time
"""
TASK_LINES = (
    "for step in $(seq $((NODELEASE_ATTEMPT == 1 ? 1000 : 10))); do",
    "    echo $NODELEASE_TASK_ID $NODELEASE_ATTEMPT $(date +%s.%N) >> records; sleep 0.2",
    "done",
)


def create_node_network():
    """Give n2 its own network namespace behind the link `node2`. Return its path and slurmd's command."""
    (path := Path("network").absolute()).touch()
    Path("hosts").write_text("127.0.0.1 localhost\n10.0.0.9 head\n10.0.0.1 n1\n10.0.0.2 n2\n10.0.0.3 n3\n")
    run_command("unshare", f"--net={path}", "true")
    commands = [f"link add node2 type veth peer name uplink netns {path}"]
    commands += [f"address add 10.0.0.{number}/24 dev node2" for number in (9, 1, 3)]
    run_command("ip", "-batch", "-", input="\n".join([*commands, "link set node2 up"]))
    commands = ["link set lo up", "address add 10.0.0.2/24 dev uplink", "link set uplink up"]
    run_command("nsenter", f"--net={path}", "ip", "-batch", "-", input="\n".join(commands))
    return path, f'[ $(hostname) != n2 ] || slurmd() {{ nsenter --net={path} slurmd "$@"; }}'


def measure_overlap(network_path, setup_command, is_cut_off):
    with start_slurm(3, ["ReturnToService=0", "SchedulerParameters=sched_interval=1"], setup_command):
        write_script("task.sh", *TASK_LINES)
        job_ids = [submit_exec_job(WORK_SCRIPT, *SBATCH_OPTIONS) for _ in range(2)]
        wait_until(lambda: len(read_lines("records")) > 10 * TASK_COUNT, "the tasks ran", 60)
        if is_cut_off:
            run_command("nsenter", f"--net={network_path}", "ip", "link", "set", "uplink", "down")
        run_command("scontrol", "update", "NodeName=n2", "State=DOWN", "Reason=link down")
        state, _, output = wait_for_job_end(job_ids[1])
        require_setup(state == "COMPLETED", f"the second job is {state}: {output}")
        poll_until(lambda: not list_pids("./task.sh"), 60)
        first_times, later_times = defaultdict(list), defaultdict(list)
        for task_id, attempt, unix_time in map(str.split, read_lines("records")):
            (first_times if attempt == "1" else later_times)[task_id].append(float(unix_time))
        overlap_count = sum(max(times) > min(later_times[task_id]) for task_id, times in first_times.items())
        after_success_s = max(map(max, first_times.values())) - float(read_lines("success_time")[0])
        return Result(
            overlap_count == 0, f"{overlap_count=} of {TASK_COUNT} tasks, with {after_success_s=:.1f}"
        )


def check_attempts():
    network_path, setup_command = create_node_network()
    try:
        require_control(measure_overlap(network_path, setup_command, is_cut_off=False))
        return measure_overlap(network_path, setup_command, is_cut_off=True)
    finally:
        run_command("umount", "--lazy", network_path)


run_slurm_reproduction(check_attempts)
