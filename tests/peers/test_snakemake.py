import signal
import subprocess
import sys

import pytest
import snakemake.common.tests

from nodelease.verify.waiting import wait_until
from snakemake_executor_plugin_nodelease import ExecutorSettings

# Each job appends, so output that a killed attempt left behind would change the total.
SNAKEFILE = """
rule total:
    input: expand("parts/{index}.txt", index=range(16))
    output: "total.txt"
    shell: "cat {input} | awk '{{total += $1}} END {{print total}}' > {output}"

rule part:
    output: "parts/{index}.txt"
    shell: "echo {wildcards.index} >> {output}; $(cat step); echo 100 >> {output}"

rule fail:
    output: "never.txt"
    shell: "exit 3"
"""
COMMAND = [sys.executable, "-m", "snakemake", "--executor", "nodelease", "--nodelease-pilot", "peers", "-j16"]


@pytest.mark.usefixtures("client")
class TestBundledWorkflows(snakemake.common.tests.TestWorkflowsLocalStorageBase):
    __test__ = True

    def get_executor(self):
        return "nodelease"

    def get_executor_settings(self):
        return ExecutorSettings(pilot="peers")


def test_reclaimed_jobs_replace_partial_output(client, reclaimer, tmp_path):
    (tmp_path / "Snakefile").write_text(SNAKEFILE)
    (tmp_path / "step").write_text(" ".join(reclaimer.create_step_command(is_task=True)))
    with reclaimer.reclaim_repeatedly():
        workflow = subprocess.run(COMMAND, capture_output=True, text=True)
        failed_tasks = client.list_tasks("peers", state="failed")
        logs = [client.read_task_logs("peers", task.id, stream="stderr").decode() for task in failed_tasks]
        assert workflow.returncode == 0, "\n".join([workflow.stdout, workflow.stderr[-4000:], *logs])
    assert int((tmp_path / "total.txt").read_text()) == sum(range(16)) + 16 * 100


def test_failed_job_names_its_task(client, tmp_path):
    (tmp_path / "Snakefile").write_text(SNAKEFILE)
    workflow = subprocess.run([*COMMAND, "never.txt"], capture_output=True, text=True)
    assert workflow.returncode == 1
    assert "nodelease task logs 1 --pilot peers" in workflow.stderr + workflow.stdout
    assert [(task.name, task.state) for task in client.list_tasks("peers")] == [("fail", "failed")]


def test_protected_output_of_a_killed_attempt_is_writable_for_the_next(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        'rule scan:\n    output: protected("a b.txt")\n    shell: "touch {output:q}"'
    )
    assert subprocess.run(COMMAND).returncode == 0
    prefix = client.get_task("peers", 1).spec.command[2].partition("; ")[0]
    assert not (tmp_path / "a b.txt").stat().st_mode & 0o200
    subprocess.run(["env", "NODELEASE_ATTEMPT=2", "sh", "-c", prefix], check=True)
    assert (tmp_path / "a b.txt").stat().st_mode & 0o200


def test_interrupt_cancels_the_tasks(client, tmp_path):
    (tmp_path / "Snakefile").write_text(SNAKEFILE)
    (tmp_path / "step").write_text("sleep 1000")
    with subprocess.Popen(
        COMMAND, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as workflow:
        wait_until(lambda: list(tmp_path.glob("parts/*")), 120, "a running job")
        workflow.send_signal(signal.SIGINT)
    wait_until(lambda: client.get_task_summary("peers").counts["cancelled"] == 16, 120, "the cancellation")


def test_next_run_cancels_the_tasks_of_a_killed_one(client, tmp_path):
    (tmp_path / "Snakefile").write_text(SNAKEFILE)
    (tmp_path / "step").write_text("sleep 1000")
    with subprocess.Popen([*COMMAND, "parts/0.txt"]) as workflow:
        wait_until(lambda: (tmp_path / "parts/0.txt").exists(), 120, "a running job")
        wait_until(lambda: list(tmp_path.glob(".snakemake/nodelease/*")), 120, "the job's marker")
        workflow.kill()
    (tmp_path / "step").write_text("true")
    subprocess.run([*COMMAND, "--unlock"], check=True)
    subprocess.run([*COMMAND, "parts/0.txt", "--rerun-incomplete"], check=True)
    assert [task.state for task in client.list_tasks("peers")] == ["cancelled", "succeeded"]


def test_job_ends_like_a_python_program(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
import atexit, pathlib
open_files = []
rule write:
    output: "plain"
    run:
        open_files.append(open(output[0], "w"))
        open_files[0].write("buffered")
        atexit.register(pathlib.Path("handler").touch)
"""
    )
    subprocess.run(COMMAND, check=True)
    assert (tmp_path / "plain").read_text() == "buffered"
    assert (tmp_path / "handler").exists()
