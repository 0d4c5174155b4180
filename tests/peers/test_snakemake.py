import base64
import hashlib
import json
import signal
import subprocess
import sys

import pytest
import snakemake.common.tests

from nodelease.client.client import QueueClient
from nodelease.integrations.snakemake_markers import TaskMarkers
from nodelease.protocol.commands import MAX_STRING_BYTES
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
    prefix = client.get_task("peers", 1).spec.command[-1].partition("; ")[0]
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


def test_marker_without_a_submission_entry_cancels_its_task(client, tmp_path):
    with QueueClient(None) as queue_client:
        queue_client.submit_tasks("peers", [["sleep", "1000"]] * 2)
    markers = TaskMarkers(directory := tmp_path / "markers", None)
    encoded_path = base64.b64encode(bytes(directory.resolve())).decode()
    fields = ["peers", queue_client.queue_ids["peers"], 2, encoded_path, directory.stat().st_ino]
    (directory / hashlib.sha256(b"rows").hexdigest()).write_text(json.dumps(fields))
    markers.cancel_earlier_tasks(["rows"])
    assert [task.state == "cancelled" for task in client.list_tasks("peers")] == [False, True]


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


@pytest.mark.parametrize("is_rewriting", [False, True])
def test_next_run_cancels_the_task_of_a_complete_input(client, tmp_path, is_rewriting):
    # The task outlives its job, like one that is queued again. `is_rewriting` marks the output as
    # incomplete at the cancellation, like an attempt that has started since Snakemake's own check.
    (tmp_path / "Snakefile").write_text(
        f"""
import atexit, os
from nodelease.integrations.snakemake_markers import TaskMarkers

if {is_rewriting} and os.path.exists("complete"):
    TaskMarkers.cancel_earlier_tasks = lambda *_: [workflow.persistence.started(j) for j in workflow.dag.jobs]

rule copy:
    input: "rows"
    output: "copy"
    shell: "cp rows copy"

rule write:
    output: "rows"
    run:
        shell("touch rows")
        atexit.register(os.system, "touch complete; sleep 1000")
"""
    )
    with subprocess.Popen(COMMAND) as workflow:
        wait_until((tmp_path / "complete").exists, 120, "the job's end")
        workflow.kill()
    subprocess.run([*COMMAND, "--unlock"], check=True)
    workflow = subprocess.run(COMMAND, capture_output=True, text=True)
    if is_rewriting:
        assert "has left rows incomplete" in workflow.stderr + workflow.stdout
        assert workflow.returncode == 1
    else:
        assert [task.state for task in client.list_tasks("peers")] == ["cancelled", "succeeded"]


def test_updated_outputs_have_the_changes_of_one_attempt(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
workdir: "data"
rule add_row:
    output: update("a b"), update(directory("tables")), update("absent")
    shell: "echo new | tee -a 'a b' tables/rows absent; test $NODELEASE_ATTEMPT != 1 || sleep 1000"
"""
    )
    paths = [tmp_path / "data" / name for name in ("a b", "tables/rows", "absent")]
    paths[1].parent.mkdir(parents=True)
    for path in paths[:2]:
        path.write_text("old\n")
    with subprocess.Popen([*COMMAND, "--retries=1"]) as workflow:
        wait_until(lambda: paths[2].exists() and paths[2].read_text(), 120, "the first attempt")
        client.request_urgent(["true"], nodes=4, deadline_s=30, walltime_s=5, grace_s=0)
    next_run = subprocess.run([*COMMAND, "--rerun-incomplete"], capture_output=True, text=True, timeout=60)
    assert workflow.returncode == next_run.returncode == 1
    assert "may have changed the update() outputs" in next_run.stderr + next_run.stdout
    assert [path.read_text() for path in paths] == ["old\nnew\n", "old\nnew\n", "new\n"]
    assert (tmp_path / "data/.snakemake/backups/a b").read_text() == "old\n"
    (tmp_path / "data/.snakemake/backups").rename(tmp_path / "backups")  # As the error advises.
    snakefile = tmp_path / "Snakefile"
    snakefile.write_text(snakefile.read_text().replace("sleep 1000", "true"))
    subprocess.run([*COMMAND, "--rerun-incomplete"], check=True)
    assert paths[0].read_text() == "old\nnew\nnew\n"


def test_next_run_does_not_update_a_new_output_twice(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update("rows")
    shell: "echo new >> rows; test -e tried || {{ touch tried; sleep 1000; }}"
"""
    )
    with subprocess.Popen(COMMAND) as workflow:
        wait_until((tmp_path / "tried").exists, 120, "the first attempt")
        workflow.kill()
    client.request_urgent(["true"], nodes=4, deadline_s=30, walltime_s=5, grace_s=0)
    client.wait_for_tasks("peers")
    subprocess.run([*COMMAND, "--unlock"], check=True)
    next_run = subprocess.run([*COMMAND, "--rerun-incomplete"])
    assert next_run.returncode or (tmp_path / "rows").read_text() == "new\n"


def test_failed_job_keeps_its_updated_output(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update("rows"), update("absent")
    shell: "echo new | tee -a rows absent; test -e tried || {{ touch tried; exit 1; }}"
"""
    )
    (tmp_path / "rows").write_text("old\n")
    subprocess.run([*COMMAND, "--retries=1"], check=True)
    assert [(tmp_path / name).read_text() for name in ("rows", "absent")] == ["old\nnew\n", "new\n"]


def test_restored_outputs_are_updated_after_a_reclaim_and_by_later_runs(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update(directory("tables")), update("absent")
    shell: "echo new | tee -a tables/rows absent; test -e tried || {{ touch tried; sleep 1000; }}"
"""
    )
    (tmp_path / "tables").mkdir()
    (tmp_path / "tables/rows").write_text("old\n")
    with subprocess.Popen(COMMAND) as workflow:
        wait_until((tmp_path / "tried").exists, 120, "the first attempt")
        client.request_urgent(["true"], nodes=4, deadline_s=60, walltime_s=5, grace_s=30)
    assert workflow.returncode == 0
    subprocess.run([*COMMAND, "--force"], check=True)
    assert (tmp_path / "tables/rows").read_text() == "old\nnew\nnew\n"
    assert (tmp_path / "absent").read_text() == "new\nnew\n"


def test_incomplete_backup_does_not_replace_the_output(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
import os, resource
if "NODELEASE_ATTEMPT" in os.environ:
    resource.setrlimit(resource.RLIMIT_FSIZE, (1_000_000, 1_000_000))

rule add_row:
    output: update("rows")
    shell: "echo new >> rows"
"""
    )
    (tmp_path / "rows").write_bytes(bytes(2_000_000))
    assert subprocess.run([*COMMAND, "--force"]).returncode == 1
    assert (tmp_path / "rows").stat().st_size == 2_000_000
    assert (tmp_path / ".snakemake/backups/rows").stat().st_size == 1_000_000


def write_failing_group(directory, failing_rule):
    """The job of `failing_rule` fails once."""
    (directory / f"fail_{failing_rule}").touch()
    (directory / "Snakefile").write_text(
        """
rule publish:
    input: "rows"
    output: "report"
    group: "ingest"
    shell: "if rm fail_publish; then exit 1; fi; cp rows report"

rule add_row:
    input: "row"
    output: update("rows")
    group: "ingest"
    shell: "cat row >> rows"

rule fetch:
    output: "row"
    group: "ingest"
    shell: "if rm fail_fetch; then exit 1; fi; echo new > row"
"""
    )


@pytest.mark.parametrize(
    ("failing_rule", "old_rows", "exit_code"),
    [("fetch", "old\n", 0), ("publish", "", 0), ("publish", "old\n", 1)],
)
def test_failed_group_is_retried_unless_it_has_changed_a_file(
    client, tmp_path, failing_rule, old_rows, exit_code
):
    """A complete update has no backup, so a retry would apply it twice."""
    write_failing_group(tmp_path, failing_rule)
    if old_rows:
        (tmp_path / "rows").write_text(old_rows)
    workflow = subprocess.run([*COMMAND, "--forceall", "--retries=1"])
    assert (tmp_path / "rows").read_text() == old_rows + "new\n"
    assert workflow.returncode == exit_code


def test_next_run_applies_the_update_that_a_failed_group_did_not_start(client, tmp_path):
    write_failing_group(tmp_path, "fetch")
    (tmp_path / "rows").write_text("old\n")
    assert subprocess.run([*COMMAND, "--forceall"]).returncode == 1
    subprocess.run([*COMMAND, "--rerun-incomplete"], check=True)
    assert (tmp_path / "report").read_text() == "old\nnew\n"


def test_update_that_finished_within_the_notice_is_not_repeated(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update("rows")
    shell:
        "echo new >> rows; trap 'exit 0' TERM; "
        "test -e tried || {{ touch tried; while :; do sleep 0.1 || :; done; }}"
"""
    )
    (tmp_path / "rows").write_text("old\n")
    with subprocess.Popen([*COMMAND, "--force"]):
        wait_until((tmp_path / "tried").exists, 120, "the first attempt")
        client.request_urgent(["true"], nodes=4, deadline_s=60, walltime_s=5, grace_s=30)
    assert not (tmp_path / ".snakemake/backups/rows").exists()
    next_run = subprocess.run([*COMMAND, "--force", "--rerun-incomplete"], capture_output=True, text=True)
    assert (tmp_path / "rows").read_text() == "old\nnew\n"
    assert "may have changed the update() outputs" in next_run.stderr + next_run.stdout


def test_failed_local_job_has_its_updated_output_restored(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        SNAKEFILE
        + """
rule add_row:
    output: update("rows")
    localrule: True
    shell: "echo new >> rows; exit 1"
"""
    )
    (tmp_path / "rows").write_text("old\n")
    assert subprocess.run([*COMMAND, "--force", "rows", "never.txt"]).returncode == 1
    assert (tmp_path / "rows").read_text() == "old\n"


def test_task_that_is_killed_as_for_lack_of_memory_is_retried_from_the_backup(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update("rows")
    shell: "echo new >> rows; test -e tried || {{ touch tried; kill -KILL $PPID; }}"
"""
    )
    (tmp_path / "rows").write_text("old\n")
    subprocess.run([*COMMAND, "--force", "--retries=1"], check=True)
    assert (tmp_path / "rows").read_text() == "old\nnew\n"
    assert [task.exit_code for task in client.list_tasks("peers")] == [-signal.SIGKILL, 0]


def test_next_run_does_not_skip_a_restored_update_of_its_target(client, tmp_path):
    (tmp_path / "Snakefile").write_text(
        """
rule add_row:
    output: update("rows")
    shell: "echo new >> rows; [ -e fail ] || {{ touch tried; until [ -e fail ]; do sleep 0.1; done; false; }}"
"""
    )
    (tmp_path / "rows").write_text("old\n")
    with subprocess.Popen([*COMMAND, "--force", "--nolock"]) as workflow:
        wait_until((tmp_path / "tried").exists, 120, "the first attempt")
        workflow.kill()
    (tmp_path / "fail").touch()
    client.wait_for_tasks("peers")
    assert subprocess.run(COMMAND).returncode == 1
    for _ in range(2):
        subprocess.run([*COMMAND, "--rerun-incomplete"], check=True)
        assert (tmp_path / "rows").read_text() == "old\nnew\n"


@pytest.mark.parametrize("flag", ["str", "update"])
def test_group_whose_command_exceeds_the_size_of_one_argument(client, tmp_path, flag):
    """Long names need fewer jobs. The list of `update()` outputs exceeds that size too."""
    (tmp_path / "Snakefile").write_text(
        f"""
rule all:
    input: ["out/" + "/".join(["a" * 200] * 12) + "/%d" % index for index in range(60)]

rule mark_sample:
    output: {flag}("out/{{sample}}")
    group: "samples"
    shell: "touch {{output}}"
"""
    )
    subprocess.run([*COMMAND, "--group-components", "samples=60", "--cores", "1", "--quiet"], check=True)
    assert sum(path.is_file() for path in tmp_path.glob("out/**/*")) == 60
    assert len(" ".join(client.get_task("peers", 1).spec.command).encode()) > MAX_STRING_BYTES
