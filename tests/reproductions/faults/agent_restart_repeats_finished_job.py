"""A job whose command has exited with 0 is `lost`, and runs again, if only its agent hangs and is restarted.

Steps: a job with `--restarts 1` runs on one node. The agent is paused, the command exits with 0, and 3 s
    later the agent is killed and started again. The scheduler and the store have no fault, the node is silent
    for less than `node_timeout_s`, and the walltime is far away. The control run resumes the agent before it
    restarts it.
Promise: JOB-5 (a rank that exited in time does not become `lost` by an agent's restart).
Expected: the job succeeds, and its command runs once.
Got (0.4.0): the rank is `lost`, and the finished command runs a second time. Without `--restarts` the job
    fails.
Cause: the init spools outcomes only for a pilot (agent/containment/outcomes.py:35, agent/service.py:363), so
    a rank's exit code exists only in the agent's socket or memory until a leader has committed it.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "touch started; while ! test -e go; do sleep 0.1; done; echo done >> completions"


def restart_agent(*, is_agent_resumed):
    with start_cluster(2) as cluster:
        client = cluster.client
        job = client.submit_job(["sh", "-c", SCRIPT], nodes=1, walltime_s=600, restarts=1)
        wait_until(Path("started").exists, "the job started")
        agent_pid = cluster.get_pid(node := client.get_job(job.id).nodes[0])
        os.kill(agent_pid, signal.SIGSTOP)
        Path("go").touch()
        wait_until(Path("completions").exists, "the command ended")
        if is_agent_resumed:
            os.kill(agent_pid, signal.SIGCONT)
        time.sleep(3)
        os.kill(agent_pid, signal.SIGKILL)
        cluster.run_local("start", node)
        job = client.wait_for_job(job.id, timeout_s=90)
        completion_count = len(read_words("completions"))
        message = f"{job.state} with restart_count={job.restart_count} and {completion_count=}"
        return Result((job.state, completion_count) == ("succeeded", 1), message)


def check_exit_code():
    require_control(restart_agent(is_agent_resumed=True))
    return restart_agent(is_agent_resumed=False)


run_reproduction(check_exit_code)
