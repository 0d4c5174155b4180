"""An urgent script receives twice each signal that Slurm sends to the whole job.

Steps: a Python script records each SIGUSR1 and SIGTERM. It gets `scancel --full --signal=USR1` five times,
    and then `scancel`. In the control run, the same script is submitted with `sbatch`. Both runs are
    repeated with a script that leaves its process group.
Promise: SLURM-6, and docs/slurm.md: the job "forwards signals" to an ordinary batch script.
Expected: 5 SIGUSR1 and 1 SIGTERM, as in the control run and in 0.4.0.
Got: up to 10 SIGUSR1 and 2 SIGTERM; two copies that are pending together count as one. A handler that writes
    a checkpoint runs twice, and a program that exits at once on a second SIGTERM loses its checkpoint.
Cause: Slurm signals every process of the batch step, and `_supervise_script` in
    integrations/slurm/script_wrapper.py also forwards the wrapper's copy.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from _helpers import read_lines, run_command, run_slurm_reproduction, start_site
from support import Result, require_control, wait_until

SIGNAL_COUNT = 5
PROGRAM = """
import os, signal, sys, time
for number in (signal.SIGUSR1, signal.SIGTERM):
    signal.signal(number, lambda number, _: os.write(descriptor, b"%d\\n" % number))
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
time.sleep(20)
"""


def count_signals(job_id, record_path):
    wait_until(record_path.exists, "the script started")
    for _ in range(SIGNAL_COUNT):
        run_command("scancel", "--full", "--signal=USR1", job_id)
        time.sleep(0.5)
    run_command("scancel", job_id)
    time.sleep(3)
    numbers = list(map(int, read_lines(record_path)))
    usr1_count, term_count = numbers.count(signal.SIGUSR1), numbers.count(signal.SIGTERM)
    message = f"after {SIGNAL_COUNT} SIGUSR1 and 1 SIGTERM, the script has {usr1_count=} and {term_count=}"
    return Result((usr1_count, term_count) == (SIGNAL_COUNT, 1), message)


def check_script(site, prologue):
    site.wait_for_free_nodes(1)
    directory = Path(tempfile.mkdtemp(dir=Path.cwd()))
    script, control_path, urgent_path = (directory / name for name in ("scan.py", "plain", "urgent"))
    script.write_text(f"#!{sys.executable}\n{prologue}{PROGRAM}")
    script.chmod(0o755)
    job_id = run_command("sbatch", "--parsable", script, control_path)
    require_control(count_signals(job_id, control_path))
    request = site.client.request_urgent(
        [str(script), str(urgent_path)], nodes=1, deadline_s=30, walltime_s=300, is_batch_script=True
    )
    return count_signals(request.batch_job_id, urgent_path)


def check_signals():
    with start_site(2, min_nodes=1, max_nodes=1) as site:
        result = check_script(site, "")
        return check_script(site, "import os; os.setpgid(0, 0)") if result.is_correct else result


run_slurm_reproduction(check_signals)
