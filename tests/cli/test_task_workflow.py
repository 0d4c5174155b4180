import csv
import json
import subprocess
import sys

from tests.cluster.support import REPLICA_COUNT


def test_resubmit_explain_and_export(start_cluster, tmp_path, monkeypatch):
    def run_command(*arguments, exit_code=0):
        command = [sys.executable, "-m", "nodelease", *arguments]
        process = subprocess.run(command, capture_output=True, text=True)
        assert process.returncode == exit_code, process.stderr
        return process.stdout

    monkeypatch.setenv(
        "NODELEASE_CONFIG", str(start_cluster(1, 2, replicas=REPLICA_COUNT).client_config_path)
    )
    monkeypatch.chdir(tmp_path)
    (tmp_path / "scans.csv").write_text("scan\na\nb c\n")
    (tmp_path / "a.h5").touch()
    run_command("pilot", "start", "p", "--nodes", "1")
    submit = ("task", "submit", "--pilot", "p", "--env", "SUFFIX=h5")
    run_command(*submit, "--each-row", "scans.csv", "--", "sh", "-c", 'test -e "$1.$SUFFIX"', "sh", "{scan}")
    run_command(*submit, "--array", "7-9", "--", "sh", "-c", "test $NODELEASE_ARRAY_INDEX != 8")
    run_command("task", "wait", "--pilot", "p", exit_code=1)
    assert "exited with exit code 1" in run_command("task", "explain", "2", "--pilot", "p")

    (tmp_path / "b c.h5").touch()
    assert run_command("task", "resubmit", "--pilot", "p") == "accepted 2 tasks: 6-7\n"
    run_command("task", "wait", "--pilot", "p", exit_code=1)
    rows = list(csv.DictReader(run_command("task", "export", "--pilot", "p", "--format", "csv").splitlines()))
    assert [(row["state"], row["array_index"]) for row in rows[5:]] == [("succeeded", ""), ("failed", "8")]

    assert run_command("task", "resubmit", "--pilot", "p") == "accepted task 8\n"  # Of task 7 alone.
    tasks = [json.loads(line) for line in run_command("task", "export", "--pilot", "p").splitlines()]
    script = "echo image > $NODELEASE_RESULT_DIRECTORY/out"
    output = run_command(*submit, "--result-directory", "results", "--wait", "--", "sh", "-c", script)
    assert output == "1 succeeded\n"  # The failures of earlier submissions do not count.
    assert (tmp_path / "results/9/out").read_text() == "image\n"
    assert run_command("task", "publish", "results", "--pilot", "p") == "published 0 results in results\n"
    assert [task["id"] for task in tasks] == list(range(1, 9))

    run_command(
        *submit, "--array", "1-2", "--", "sh", "-c", "sleep 0.2; echo -$NODELEASE_ARRAY_INDEX | tee -a sum"
    )
    run_command(
        *submit,
        "--after",
        "10-11",
        "--",
        "sh",
        "-c",
        "echo =$(wc -l < sum); head -c 9000 /dev/zero | tr -c x x",
    )
    assert run_command("task", "wait", "--pilot", "p", "12", "10-11") == "3 succeeded\n"
    assert run_command("task", "wait", "--pilot", "p", "6-7", exit_code=1) == "1 succeeded, 1 failed\n"
    export = ("task", "export", "--pilot", "p", "--stdout")
    rows = csv.DictReader(run_command(*export, "--format", "csv").splitlines(keepends=True))
    outputs = {row["id"]: row["stdout"] for row in rows}
    assert [outputs[id] for id in ("10", "11", "12")] == ["-1", "-2", "'=2\n" + 9000 * "x"]
    assert json.loads(run_command(*export, "--json"))[-1]["stdout"].startswith("=2\n")

    run_command("task", "purge", "--pilot", "p", exit_code=2)
    assert json.loads(run_command("task", "purge", "--pilot", "p", "1-8", "--json"))["counts"]["failed"] == 0
    run_command("task", "wait", "--pilot", "p")
    assert "2 purged" in run_command("task", "wait", "--pilot", "p", "6-7", "10", exit_code=1)
    assert run_command(*submit, "--wait", "--", "false", exit_code=1) == "1 failed\n"
    assert run_command("task", "purge", "--pilot", "p", "--all") == "remaining: no tasks\n"
