"""When Slurm ends a holder at once, no hook ever gets the former owner, so its per-user cleanup is skipped.

Steps: a hook records `NODELEASE_FORMER_USER`. A pilot is busy on a holder's node. The holder gets `scancel`,
    as docs/slurm.md says for emptying the pool, and the bridge starts another one on that node. The control
    stops the pilot instead.
Promise: NODE-13, "Hooks run at the agent's start and between two owners, with ... NODELEASE_FORMER_USER, and
    no owner comes before they succeed".
Expected: a hook gets the pilot's user before the node has its next owner.
Got (0063adee): the only call is that of the next holder's start, with an empty user.
Cause: a stopping agent runs no hook, and leaves the former owner in its run directory for its successor
    (agent/site/former_owner.py). integrations/slurm/holder.py:78 gives each holder a temporary run directory.
"""

from pathlib import Path

from _helpers import read_lines, run_command, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, run_cli, wait_until


def check_hooks():
    with start_site(1, poll_interval_s=1) as site:
        log_path = Path("hook.log").absolute()
        hook = write_script("hook.sh", f'echo "user=$NODELEASE_FORMER_USER" >> {log_path}')
        with site.config_path.open("a") as config_file:  # No holder has started yet.
            config_file.write(f'[[hook]]\nname = "cleanup"\ncommand = ["{hook}"]\n')

        def end_ownership(pilot, end):
            site.start_busy_pilot(pilot, 1)
            log_path.write_text("")
            end()
            wait_until(lambda: read_lines(log_path), "a hook ran", 60)
            is_correct = poll_until(lambda: "user=root" in read_lines(log_path), 5)
            return Result(is_correct, f"after pilot {pilot}, the hook got {read_lines(log_path)}")

        require_control(end_ownership("stopped", lambda: run_cli("pilot", "stop", "stopped", check=True)))
        return end_ownership("cancelled", lambda: run_command("scancel", "--name=nodelease-holder"))


run_slurm_reproduction(check_hooks)
