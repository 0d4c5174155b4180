"""A bridge that starts without the mount of `output_directory` makes saved logs read as empty, and kills
tasks for scripts that cannot start.

Steps: a job prints a line and is cancelled. The head machine restarts without the mount: its scheduler and
    its bridge see the empty mount point. The job's log is read, and an urgent script is requested while a
    pilot is busy. In the control only the scheduler lacks the mount.
Promises: TASK-24 and the manual's "marker ... tells them from an empty mount point"; URG-10, SLURM-5.
Expected: `job logs` prints the line or fails. The script runs, or is refused before any task is killed.
Got (0063adee): `job logs` prints nothing and exits with 0. The script is refused after the kill.
Cause: integrations/slurm/commands.py:88 creates `holders/` in the mount point, where it stays. From then on
    `has_stored_data` in directory_markers.py takes that directory for the mounted one, in every daemon of
    the machine. scripts.py:129 creates the script's directory there too, without a check of the markers.
"""

import signal
from pathlib import Path

from _helpers import CPU_COUNT, run_command, run_slurm_reproduction, start_site, write_script
from support import CLI, Result, require_control, run_cli, wait_until


def restart_without_mount(site, output_directory, name, *arguments):
    site.slurm.stop_process(name, signal.SIGTERM)
    prefix = ("unshare", "--mount", "sh", "-c", 'umount -l "$0" && exec "$@"', output_directory)
    site.slurm.start_process(name, *prefix, *CLI, *arguments, "--config", site.config_path)


def check_log_and_script(site):
    def count_running_tasks():
        return site.count_tasks("tomo", "running")

    wait_until(lambda: count_running_tasks() == 2 * CPU_COUNT, "the pilot was busy", 60)
    killed_count = site.count_killed_attempts("tomo")
    request = site.request_script(write_script("scan.sh", "true"), 1, 20, grace_s=0)
    killed_count = site.count_killed_attempts("tomo") - killed_count
    process = run_cli("job", "logs", "scan")
    is_log_correct = process.returncode != 0 or "saved" in process.stdout
    return Result(
        is_log_correct and (request.status == "granted" or not killed_count),
        f"`job logs` has exit code {process.returncode} and {process.stdout=}; "
        f"the script is {request.status} with {killed_count=}: {request.reason}",
    )


def check_lost_mount():
    (output_directory := Path("shared").absolute()).mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", output_directory)
    try:
        with start_site(2, output_directory=output_directory, min_nodes=2, poll_interval_s=1) as site:
            site.wait_for_free_nodes(2)
            site.client.submit_job(["sh", "-c", "echo saved; sleep 99"], id="scan", nodes=1, walltime_s=99)
            wait_until(lambda: "saved" in run_cli("job", "logs", "scan").stdout, "the job's log was saved")
            site.client.cancel_job("scan")
            site.start_busy_pilot("tomo", 2)
            restart_without_mount(
                site, output_directory, "scheduler", "scheduler", "run", "--name=scheduler1"
            )
            wait_until(lambda: len(site.list_node_names("owned")) == 2, "the nodes reconnected")
            require_control(check_log_and_script(site))
            wait_until(lambda: len(site.list_node_names("owned")) == 2, "the pilot regrew")
            options = ("--client-config", site.client_config_path)
            restart_without_mount(site, output_directory, "bridge", "slurm", "run", *options)
            return check_log_and_script(site)
    finally:
        run_command("umount", "-l", output_directory)


run_slurm_reproduction(check_lost_mount)
