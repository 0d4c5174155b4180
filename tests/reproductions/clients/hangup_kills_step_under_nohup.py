"""A logout kills a step that was started with `nohup nodelease job exec`.

Steps: `nohup nodelease job exec ID -- sh -c 'sleep 3; touch finished'` gets SIGHUP, as from a login shell
    whose connection closes. The controls are the same step without the signal, and `nohup sh -c ...` with it.
Promise: MPI-6. launch/foreground.py runs a step "as if it were the calling process", and forwards the
    signals "that would end this process".
Expected: the ignored signal has no effect, and the step finishes.
Got (747385b): the step is killed by signal 1, and its work is lost.
Cause: launch/foreground.py:61 blocks every signal of `FORWARDED_SIGNALS`. The kernel queues a blocked signal
    even if it is ignored, so line 112 receives it and sends it to ranks that have the default action.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, NO_HEADROOM, Result, require_control, run_reproduction, start_cluster, wait_until


def check_command(name, launcher, *, sends_signal):
    argv = ["nohup", *launcher, "sh", "-c", f"touch {name}.started; sleep 3; touch {name}.finished"]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        wait_until(Path(f"{name}.started").exists, "the command started")
        if sends_signal:
            process.send_signal(signal.SIGHUP)
        exit_code = process.wait(30)
    is_finished = Path(f"{name}.finished").exists()
    return Result(is_finished and exit_code == 0, f"the command under nohup has {exit_code=}, {is_finished=}")


def check_hangup():
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        job = cluster.client.submit_job(["sh", "-c", "touch running; sleep 100"], nodes=1, walltime_s=100)
        wait_until(Path("running").exists, "the job ran")
        launcher = [*CLI, "job", "exec", job.id, "--"]
        require_control(check_command("local", [], sends_signal=True))
        require_control(check_command("control", launcher, sends_signal=False))
        return check_command("step", launcher, sends_signal=True)


run_reproduction(check_hangup)
