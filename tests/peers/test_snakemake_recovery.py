"""Workflows that are reclaimed, interrupted or run again. Each test has its own pilot on one node."""

import contextlib
import itertools
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from nodelease import Client
from nodelease.integrations.snakemake_updates import REFUSED_UPDATE_EXIT_CODE, UpdatedOutput
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
PILOT_NUMBERS = itertools.count(1)
BLOCK_ONCE = "test -e tried || {{ touch tried; sleep 1000; }}"


class Workflow:
    """The working directory has its Snakefile."""

    def __init__(self, client, pilot, stack):
        self.client, self.pilot, self._stack = client, pilot, stack
        self.command = [sys.executable, "-m", "snakemake", "--scheduler=greedy", "--nolock"]
        self.executor_options = ["--executor=nodelease", f"--nodelease-pilot={pilot}", "--jobs=4"]

    def start_snakemake(self, *arguments, **options):
        process = subprocess.Popen([*self.command, *arguments, *self.executor_options], **options)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def run_snakemake(self, *arguments, **options):
        return self.start_snakemake(*arguments, **options).wait(TIMEOUT_S)

    def start_until_tried(self, *arguments):
        process = self.start_snakemake(*arguments)
        wait_until(Path("tried").exists, TIMEOUT_S, "the first attempt")
        return process

    @contextlib.contextmanager
    def reclaim_node(self, *, has_notice):
        """The pilot's tasks stay queued until the end of the block."""
        times_s = {"deadline_s": 2 * TIMEOUT_S, "walltime_s": 1000, "grace_s": TIMEOUT_S * has_notice}
        request = self.client.request_urgent(["sleep", "1000"], nodes=1, **times_s)
        assert request.status == "granted"
        try:
            yield
        finally:
            self.client.release_urgent(request.id)

    def list_states(self):
        return [task.state for task in self.client.list_tasks(self.pilot)]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1, 2, replicas=1)


@pytest.fixture
def workflow(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / "workflow").mkdir()
    monkeypatch.chdir(tmp_path / "workflow")
    with Client(timeout_s=TIMEOUT_S) as client:
        pilot = client.start_pilot(f"p{next(PILOT_NUMBERS)}", 1, notice_s=TIMEOUT_S).name
        with contextlib.ExitStack() as stack:
            yield Workflow(client, pilot, stack)
        client.cancel_tasks(pilot, None)
        client.stop_pilot(pilot)
        client.wait_for_pilot_end(pilot, timeout_s=TIMEOUT_S)


def write_snakefile(text):
    Path("Snakefile").write_text(text)


def read_words(path):
    return Path(path).read_text().split()


def stop_process(process, signal_number):
    process.send_signal(signal_number)
    process.wait(TIMEOUT_S)


def test_immediate_submit_is_refused_before_any_submission(workflow):
    write_snakefile('rule write:\n    output: "rows"\n    shell: "touch rows"')
    assert (workflow.run_snakemake("--immediate-submit", "--notemp"), workflow.list_states()) == (1, [])


def test_runtime_may_round_to_zero(workflow):
    write_snakefile("""
rule fit:
    input: "Snakefile"
    output: "fit"
    resources: runtime=lambda wildcards, input: 2 * input.size_mb
    shell: "cp {input} {output}"
""")
    assert workflow.run_snakemake() == 0


def test_jobs_of_one_worker_draw_distinct_numbers_if_a_plugin_imports_numpy(workflow, tmp_path, monkeypatch):
    (package := tmp_path / "plugins/snakemake_executor_plugin_unused").mkdir(parents=True)
    (package / "__init__.py").write_text("""
import numpy.random
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor as Executor
from snakemake_interface_executor_plugins.settings import CommonSettings
common_settings = CommonSettings(non_local_exec=True, implies_no_shared_fs=False, job_deploy_sources=False)
""")
    monkeypatch.setenv("PYTHONPATH", str(package.parent), prepend=os.pathsep)
    write_snakefile("""
rule draw:
    output: "sample/{n}"
    run:
        import numpy
        Path(output[0]).write_text(repr(numpy.random.random()))
""")
    assert workflow.run_snakemake(*(f"sample/{index}" for index in range(4))) == 0
    assert len({path.read_text() for path in Path("sample").iterdir()}) == 4


def test_protected_output_under_workdir_is_writable_for_the_next_attempt(workflow):
    """Root ignores the protection, so a hard link shows the mode with which the output was replaced."""
    protect = "test $NODELEASE_ATTEMPT != 1 || (touch a; chmod a-w a; ln a link; touch ../tried; sleep 1000)"
    write_snakefile(
        f'workdir: "results"\nrule scan:\n    output: protected("a")\n    shell: "{protect}; touch a"'
    )
    process = workflow.start_until_tried()
    with workflow.reclaim_node(has_notice=False):
        assert not Path("results/link").stat().st_mode & 0o200
    assert process.wait(TIMEOUT_S) == 0
    assert Path("results/link").stat().st_mode & 0o200


def test_copy_of_a_running_workflow_leaves_its_tasks_alone(workflow):
    write_snakefile("""
rule write:
    output: "rows"
    shell: "touch tried; until test -e finish; do sleep 0.1; done; touch rows"
""")
    process = workflow.start_until_tried()
    (Path(shutil.copytree(".", "../copy")) / "finish").touch()
    assert workflow.run_snakemake("--rerun-incomplete", cwd="../copy") == 0
    Path("finish").touch()
    assert (process.wait(TIMEOUT_S), workflow.list_states()) == (0, ["succeeded"] * 2)


def test_next_run_cancels_a_task_whose_receipt_the_killed_run_has_not_got(workflow):
    write_snakefile(f"""
from nodelease.client.client import QueueClient
def submit_and_exit(*arguments, submit_tasks=QueueClient.submit_tasks, **options):
    submit_tasks(*arguments, **options)
    os._exit(9)
if not os.path.exists("tried"):
    QueueClient.submit_tasks = submit_and_exit
rule write:
    output: "rows"
    shell: "{BLOCK_ONCE}; touch rows"
""")
    assert workflow.start_until_tried().wait(TIMEOUT_S) == 9
    assert workflow.run_snakemake("--rerun-incomplete") == 0
    assert workflow.list_states() == ["cancelled", "succeeded"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["interrupted", "killed"])
def test_next_run_repeats_a_job_that_exited_with_0_at_its_notice(workflow, signal_number):
    Path("write.py").write_text("""
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
with open("rows", "w") as file:
    print("first", file=file, flush=True)
    if not os.path.exists("tried"):
        open("tried", "w").close()
        time.sleep(1000)
    print("second", file=file)
""")
    write_snakefile(f"""
rule publish:
    input: "rows"
    output: "report"
    shell: "cp rows report"
rule write:
    output: "rows"
    shell: "exec {sys.executable} write.py"
""")
    process = workflow.start_until_tried()
    with workflow.reclaim_node(has_notice=True):
        stop_process(process, signal_number)
        process = workflow.start_snakemake("--rerun-incomplete")
        wait_until(lambda: len(workflow.list_states()) > 1, TIMEOUT_S, "a job of the next run")
    assert (process.wait(TIMEOUT_S), read_words("report")) == (0, ["first", "second"])


def test_cache_gets_no_output_of_a_job_that_exited_with_0_at_its_notice(workflow, tmp_path, monkeypatch):
    monkeypatch.setenv("SNAKEMAKE_OUTPUT_CACHE", str(cache_path := tmp_path / "outputs"))
    cache_path.mkdir()
    write_snakefile("""
rule write:
    output: "rows"
    cache: True
    shell:
        "trap 'exit 0' TERM; echo first > rows; "
        "test -e tried || {{ touch tried; while :; do sleep 0.1 || :; done; }}; echo second >> rows"
""")
    process = workflow.start_until_tried("--cache", "write")
    with workflow.reclaim_node(has_notice=True):
        assert not os.listdir(cache_path)
    assert process.wait(TIMEOUT_S) == 0
    assert list(map(read_words, ["rows", *cache_path.iterdir()])) == [["first", "second"]] * 2


def test_next_run_cancels_the_task_of_an_input_that_a_checkpoint_adds(workflow):
    # The task outlives its job, like one that is queued again.
    write_snakefile("""
import atexit
checkpoint select:
    output: "selection"
    shell: "echo rows > selection"
rule publish:
    input: lambda _: open(checkpoints.select.get().output[0]).read().split()
    output: "report"
    shell: "cp rows report"
rule write:
    output: "rows"
    run:
        shell("touch rows")
        atexit.register(os.system, "touch tried; sleep 1000")
""")
    stop_process(workflow.start_until_tried("rows"), signal.SIGKILL)
    assert workflow.run_snakemake("report") == 0
    assert workflow.list_states() == ["cancelled", "succeeded", "succeeded"]


def test_next_run_repeats_an_interrupted_job_that_a_checkpoint_has_added(workflow):
    write_snakefile(f"""
rule publish:
    input: lambda _: checkpoints.split.get() and "part"
    output: "report"
    shell: "cp part report"
checkpoint split:
    output: touch("index")
rule measure:
    input: "index"
    output: "part"
    shell: "echo first > part; {BLOCK_ONCE}; echo second >> part"
""")
    stop_process(workflow.start_until_tried(), signal.SIGINT)
    assert workflow.run_snakemake("--rerun-incomplete") == 0
    assert read_words("report") == ["first", "second"]


def test_next_run_reads_no_partial_directory_of_a_second_checkpoint(workflow):
    write_snakefile(f"""
def list_parts(wildcards):
    checkpoints.select.get()
    return sorted(map(str, Path(checkpoints.split.get().output[0]).glob("*.txt")))
rule publish:
    input: list_parts
    output: "report"
    shell: "cat {{input}} > report"
checkpoint select:
    output: touch("index")
checkpoint split:
    input: "index"
    output: directory("parts")
    shell: "mkdir parts; echo first > parts/1.txt; {BLOCK_ONCE}; echo second > parts/2.txt"
""")
    stop_process(workflow.start_until_tried(), signal.SIGINT)
    assert workflow.run_snakemake("--rerun-incomplete") != 0 or read_words("report") == ["first", "second"]


def test_update_may_need_the_precommand_for_its_python(workflow):
    write_snakefile('rule add_row:\n    output: update("rows")\n    shell: "echo new >> rows"')
    options = ["--precommand", f"export PATH={Path(sys.executable).parent}:$PATH", "--shared-fs-usage"]
    options += ["persistence", "input-output", "sources", "source-cache", "storage-local-copies"]
    assert workflow.run_snakemake(*options, env=os.environ | {"PATH": "/usr/bin:/bin"}) == 0
    assert read_words("rows") == ["new"]


@pytest.mark.parametrize("log_path", ["tables/old.log", "tables/logs/new.log"])
def test_failed_update_of_a_directory_with_its_log_is_retried(workflow, log_path):
    write_snakefile(f"""
onstart:
    shell("mkdir tables; echo old > tables/rows; echo done > tables/old.log")
rule add_row:
    output: update(directory("tables"))
    log: "{log_path}"
    shell: "test -e tried || ! touch tried || exit 1; echo new >> tables/rows; echo done > {{log}}"
""")
    assert (workflow.run_snakemake("--retries=1"), read_words("tables/rows")) == (0, ["old", "new"])


def test_update_whose_result_is_purged_unread_is_not_repeated(workflow):
    write_snakefile("""
import time
from nodelease.integrations.snakemake import Executor
def read_results_after_purge(executor, read_results=Executor._read_results):
    read_results(executor) if os.path.exists("purged") else time.sleep(0.1)
Executor._read_results = read_results_after_purge
onstart:
    shell("echo old > rows")
rule add_row:
    output: update("rows")
    shell: "echo new >> rows; touch tried"
""")
    process = workflow.start_until_tried("--retries=1")
    workflow.client.wait_for_tasks(workflow.pilot, timeout_s=TIMEOUT_S)
    workflow.client.purge_tasks(workflow.pilot, None)
    Path("purged").touch()
    process.wait(TIMEOUT_S)
    assert read_words("rows") == ["old", "new"]


def test_update_that_was_queued_at_a_failover_of_the_pilot_runs(workflow, cluster):
    write_snakefile("""
rule add_row:
    output: update("{name}.txt")
    threads: 2
    shell: "touch tried; until test -e finish; do sleep 0.1; done; echo $NODELEASE_ATTEMPT >> {output}"
""")
    process = workflow.start_until_tried("a.txt", "b.txt")
    wait_until(lambda: sorted(workflow.list_states()) == ["queued", "running"], TIMEOUT_S, "both tasks")
    [pid] = (each.pid for each in cluster.list_processes() if each.name == workflow.pilot)
    os.kill(pid, signal.SIGKILL)
    Path("finish").touch()
    assert process.wait(TIMEOUT_S) == 0
    assert sorted(read_words("a.txt") + read_words("b.txt")) == ["1", "2"]  # A number is skipped.


# Its first attempt stops before the commit of its second transaction, or with "committed" after it.
DATABASE_PROGRAM = """
import os, sqlite3, sys, time
journal_mode, stage, row_count, name = sys.argv[1:]
database = sqlite3.connect("catalog.db")
database.executescript(f"PRAGMA journal_mode={journal_mode}; PRAGMA cache_size=2")
database.execute("CREATE TABLE IF NOT EXISTS scans (name, data)")
for index in range(2):
    database.executemany("INSERT INTO scans VALUES (?, zeroblob(1000))", [(name,)] * int(row_count))
    if stage == "committed":
        database.commit()
    if index and name == "new" and not os.path.exists("tried"):
        open("tried", "w").close()
        time.sleep(1000)
    if stage == "spilled":
        database.commit()
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        database.execute("UPDATE scans SET data = zeroblob(1001)")
        database.commit()
database.commit()
database.close()
"""


@pytest.mark.parametrize(
    ("journal_mode", "stage", "row_count"),
    [("delete", "open", 1), ("wal", "committed", 1), ("delete", "spilled", 500), ("wal", "spilled", 500)],
)
def test_reclaimed_update_of_a_database_is_applied_once(workflow, journal_mode, stage, row_count):
    Path("insert.py").write_text(DATABASE_PROGRAM)
    command = f"{sys.executable} insert.py {journal_mode} {stage} {row_count}"
    write_snakefile(f"""
onstart:
    shell("{command} old")
rule add_rows:
    output: update("catalog.db")
    shell: "{command} new"
""")
    process = workflow.start_until_tried()
    with workflow.reclaim_node(has_notice=True):
        pass
    assert process.wait(TIMEOUT_S) == 0
    with contextlib.closing(sqlite3.connect("catalog.db")) as database:
        counts = dict(database.execute("SELECT name, count(*) FROM scans GROUP BY name"))
    assert counts == {"old": 2 * row_count, "new": 2 * row_count}


def test_killed_update_of_a_link_does_not_overwrite_its_new_target(workflow):
    write_snakefile(f"""
onstart:
    shell("echo old > version1; echo new > version2; ln -s version1 current")
rule publish:
    output: update("current")
    shell: "ln -sfn version2 current; {BLOCK_ONCE}"
""")
    process = workflow.start_until_tried()
    with workflow.reclaim_node(has_notice=False):
        pass
    process.wait(TIMEOUT_S)
    assert read_words("version2") == ["new"]


def test_task_of_a_killed_run_does_not_undo_later_local_updates(workflow):
    Path("rows").write_text("old\n")
    write_snakefile(f"""
rule add_row:
    output: update("rows")
    params: row=config.get("row", "first")
    shell: "{BLOCK_ONCE}; grep -q {{params.row}} rows || echo {{params.row}} >> rows"
""")
    process = workflow.start_until_tried("--force")
    with workflow.reclaim_node(has_notice=True):
        stop_process(process, signal.SIGKILL)
        for row in ("first", "second"):
            options = ["--cores=1", "--rerun-incomplete", "--force", "--config", f"row={row}"]
            subprocess.run([*workflow.command, *options], check=True)
    workflow.client.wait_for_tasks(workflow.pilot, timeout_s=TIMEOUT_S)
    assert read_words("rows") == ["old", "first", "second"]


@pytest.mark.parametrize("changed_index", [0, 1])
def test_job_is_refused_whichever_of_its_outputs_may_have_changed(tmp_path, changed_index):
    outputs = [UpdatedOutput(str(tmp_path), name) for name in ("rows", "columns")]
    arguments = [msgspec.json.encode([output]) for output in outputs]
    command = [sys.executable, "-m", UpdatedOutput.__module__, *arguments]
    subprocess.run(command, check=True)
    outputs[changed_index].backup_path.mkdir(parents=True)
    assert subprocess.run(command).returncode == REFUSED_UPDATE_EXIT_CODE
