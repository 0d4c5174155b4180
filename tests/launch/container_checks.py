"""What works inside a container: of bubblewrap in test_containers.py, of Apptainer in guest_apptainer.py.

Each provides the fixtures `cluster` and `image`. An image has the file /mnt/marker, which the host lacks.
"""

import os
import subprocess
from pathlib import Path

import pytest

from nodelease import TaskSpec
from nodelease.verify.waiting import wait_until
from tests.launch.support import NODELEASE, list_expected_lines, run_request, select_world_lines

TIMEOUT_S = 600  # For the emulated guest.
CHECKPOINT_SCRIPT = """
test -e /mnt/marker || exit 9
test "$NODELEASE_ATTEMPT" = 1 || exec cp checkpoints "$NODELEASE_RESULT_DIRECTORY"
trap 'sleep 0.5; echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE; echo saved >> checkpoints; exit' TERM
touch started
while :; do sleep 0.1; done
"""


def test_ranks_form_one_world(client, image, mpi, tmp_path):
    program = mpi.build_program(tmp_path)
    argv = ["/bin/sh", "-c", f"test -e /mnt/marker && test -s $NODELEASE_HOSTFILE && exec {program}"]
    options = {"container": image, "mpi": "required", "environment": mpi.environment, "walltime_s": TIMEOUT_S}
    request, output = run_request(client, argv, 2, ranks_per_node=2, **options)
    assert (request.state, select_world_lines(output)) == ("succeeded", list_expected_lines(2, 2)), output


def test_program_need_not_exist_on_the_host(client, image):
    argv = [NODELEASE, "urgent", "request", "--nodes=1", "--deadline=2m", "--walltime=10m", "--wait"]
    result = subprocess.run(
        [*argv, "--container", image, "--", "/mnt/marker"], capture_output=True, text=True
    )
    assert (result.returncode, result.stdout.splitlines()[0]) == (0, "in the image"), result


def test_task_needs_no_variable_and_no_result_directory(client, image):
    client.start_pilot("plain", nodes=1)
    client.submit_tasks("plain", [TaskSpec(command=("/mnt/marker",), container=image)])
    assert client.wait_for_tasks("plain", timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    assert client.read_task_logs("plain", 1) == b"in the image\n"
    client.stop_pilot("plain")
    client.wait_for_pilot_end("plain", timeout_s=TIMEOUT_S)


@pytest.mark.parametrize("signal_target", ["auto", "main"])
def test_reclaimed_task_saves_and_reports_its_checkpoint(client, image, signal_target):
    client.start_pilot(pilot := f"pilot-{signal_target}", nodes=2, notice_s=60, signal_target=signal_target)
    task = TaskSpec(command=("/bin/sh", "-c", CHECKPOINT_SCRIPT), container=image)
    client.submit_tasks(pilot, [task], result_directory="results")
    wait_until(Path("started").exists, TIMEOUT_S, "the task")
    request = client.request_urgent(["true"], nodes=2, deadline_s=120, grace_s=60, walltime_s=60)
    assert request.status == "granted"
    assert client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S).counts["succeeded"] == 1
    assert Path("results/1/checkpoints").read_text() == "saved\n"
    first_attempt = client.get_task(pilot, 1).attempts[0]
    assert first_attempt.outcome == "reclaimed" and first_attempt.saved_s >= 0.5
    client.stop_pilot(pilot)


@pytest.mark.release
def test_warning_reaches_only_the_program(client, image):
    """The main process of the container is the sole recipient, so its exit code counts."""
    script = "import signal; signal.signal(signal.SIGUSR1, lambda *_: print('warned')); signal.pause()"
    delay_s = 60 if os.getenv("IS_GUEST") else 5
    options = {"walltime_s": TIMEOUT_S, "notice_s": TIMEOUT_S - delay_s, "signal_number": 10}
    request, output = run_request(client, ["/usr/bin/python3", "-Sc", script], 1, container=image, **options)
    assert (request.state, output) == ("succeeded", "warned\n")


def write_marker(directory):
    (marker := directory / "marker").write_text("#!/bin/sh\necho in the image\n")
    marker.chmod(0o755)
