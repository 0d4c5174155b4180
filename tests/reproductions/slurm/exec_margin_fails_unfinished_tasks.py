"""At its `--margin`, `slurm exec` kills the script before it stops the pilot, and unfinished tasks fail for
good.

Steps: work.sh starts a server in the background, like a database or a model server, and submits 200 tasks
    that each send it one request of 2 s. The job stops at its `--margin`, and a second job lists the tasks.
    There is no fault. In the control run the same server runs outside the job.
Promises: SLURM-10, "A later job with that state directory resumes the unfinished tasks"; TASK-6, "the pilot's
    end use[s] no retry"; TASK-11.
Expected: every task has succeeded or is queued.
Got (0.4.0): the running tasks are `failed`, and so are queued ones that the pilot starts meanwhile.
Cause: the callbacks of integrations/slurm/cluster.py:71-77 run in reverse order, so the script's process
    group gets SIGTERM while the pilot still starts tasks and records their exits as results.
"""

import json
import sys
from collections import Counter
from pathlib import Path

from _helpers import run_slurm_reproduction, start_slurm, submit_exec_job, wait_for_job_end
from support import Result, require_control, require_setup

TIME_LIMIT_EXIT_CODE = 124
SERVER_PROGRAM = """import socketserver, time
class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        time.sleep(2)
        self.request.sendall(b"answer\\n")
socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("127.0.0.1", 6000), Handler).serve_forever()
"""
WORK_SCRIPT = """nodelease pilot start work --nodes 2 --wait
nodelease task submit --pilot work --key slices --array 1-200 \
    -- bash -c 'read answer < /dev/tcp/127.0.0.1/6000'
nodelease task wait --pilot work
"""


def count_failed_tasks(is_server_in_job):
    with start_slurm(2) as slurm:
        Path("server.py").write_text(SERVER_PROGRAM)
        if not is_server_in_job:
            slurm.start_process("server", sys.executable, "server.py")
        script = (f"{sys.executable} server.py &\nsleep 2\n" if is_server_in_job else "") + WORK_SCRIPT
        _, exit_code, output = wait_for_job_end(
            submit_exec_job(script, "--nodes=2", "--time=1", margin="35s")
        )
        require_setup(exit_code == TIME_LIMIT_EXIT_CODE, f"the first job has {exit_code=}: {output}")
        wait_for_job_end(
            submit_exec_job("nodelease --json task list --pilot work --limit 200 > tasks.json", "-t9")
        )
        counts = dict(Counter(task["state"] for task in json.loads(Path("tasks.json").read_text())))
        require_setup("succeeded" in counts, f"no task has succeeded: {counts=}")
        return Result("failed" not in counts, f"after the first job, {counts=}")


def check_unfinished_tasks():
    require_control(count_failed_tasks(is_server_in_job=False))
    return count_failed_tasks(is_server_in_job=True)


run_slurm_reproduction(check_unfinished_tasks)
