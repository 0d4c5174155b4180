"""Every client command against a real cluster."""

import json

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until


@pytest.fixture
def cluster(start_default_cluster):
    return start_default_cluster(4, 2)


def test_pilot_runs_tasks_and_reports_results(cluster, run_json, run_text, tmp_path, caplog):
    assert run_json("pilot", "start", "tomo", "--nodes=2", "--walltime=00:10:00", "--wait")["node_count"] == 2
    script = 'echo "$NODELEASE_ARRAY_INDEX $COLOR $PWD"'
    submit = ["task", "submit", "--pilot=tomo", "--array=5-7", "--key=k", "--env=COLOR=red", "--", "sh", "-c"]
    assert run_json(*submit, script) == {"task_count": 3, "id_ranges": [[1, 3]], "is_duplicate": False}
    assert run_text(*submit, script) == "already accepted 3 tasks: 1-3\n"
    assert run_json(*submit, "true", exit_code=2)["error"] == "conflict"
    assert run_json("task", "wait", "--pilot=tomo", "--timeout=2m")["counts"]["succeeded"] == 3
    assert run_text("task", "logs", 2, "--pilot=tomo") == f"6 red {tmp_path}\n"

    run_json("task", "submit", "--pilot=tomo", "--retries=1", "--", "sh", "-c", "echo bad >&2; exit 7")
    run_json("task", "wait", "--pilot=tomo", exit_code=1)
    [task] = run_json("task", "list", "--pilot=tomo", "--state=FAILED")
    assert (task["id"], task["exit_code"], task["attempt_count"]) == (4, 7, 2)
    assert run_json("task", "logs", 4, "--pilot=tomo", "--stderr", "--follow") == {"output": "bad\n"}
    assert "exited" in run_text("task", "show", 4, "--pilot=tomo")
    assert run_json("task", "show", 99, "--pilot=tomo", exit_code=2)["error"] == "not_found"
    assert len(run_text("task", "list", "--pilot=tomo", "--limit=2").splitlines()) == 3

    run_json("task", "submit", "--pilot=tomo", "--array=1-2", "--", "sleep", 600)
    assert run_json("task", "wait", "--pilot=tomo", "--timeout=0.2", exit_code=4)["error"] == "timeout"
    run_json("task", "cancel", "--pilot=tomo", 5)
    assert run_json("pilot", "resize", "tomo", "--nodes=3")["spec"]["nodes"] == 3
    assert "tomo" in run_text("pilot", "list")
    assert "10m" in run_text("pilot", "show", "tomo")
    assert run_json("pilot", "stop", "tomo", "--wait")["state"] == "ended"
    assert "pilot start tomo" in run_text("task", "wait", "--pilot=tomo", exit_code=1)
    states = [task["state"] for task in run_json("task", "list", "--pilot=tomo")]
    assert states == ["succeeded"] * 3 + ["failed", "cancelled", "queued"]
    assert "pilot start" not in caplog.text
    assert run_json("task", "submit", "--pilot=tomo", "--", "true")["is_pilot_active"] is False
    assert "pilot tomo is ended, so the tasks wait for `nodelease pilot start tomo --nodes N`" in caplog.text


def test_task_file_is_accepted_completely_or_not_at_all(cluster, run_json, tmp_path):
    run_json("pilot", "start", "tomo", "--nodes=1")
    rows = [
        {"command": ["touch", "first"], "key": "first"},
        {"command": ["cat", "first"], "after": ["frist"]},
    ]
    content = "\ufeff" + "\r\n\r\n".join(map(json.dumps, rows))
    (tmp_path / "tasks.jsonl").write_text(content)
    error = run_json("task", "submit", "--pilot=tomo", "--file=tasks.jsonl", exit_code=2)
    assert "tasks.jsonl, line 3" in error["message"]
    assert run_json("task", "list", "--pilot=tomo") == []

    (tmp_path / "tasks.jsonl").write_text(content.replace("frist", "first"))
    assert (
        run_json("task", "submit", "--pilot=tomo", "--file=tasks.jsonl", "--wait")["counts"]["succeeded"] == 2
    )


def test_urgent_request_is_granted_or_refused(cluster, run_json, run_text):
    run_json("pilot", "start", "tomo", "--nodes=4", "--wait")
    request = ["urgent", "request", "--deadline=1m", "--walltime=5m", "--grace=0"]
    assert run_json(*request, "--nodes=3", "--dry-run")["reclaimed_node_counts"] == {"tomo": 3}
    assert not run_json(*request, "--nodes=5", "--dry-run", exit_code=3)["is_feasible"]
    refusal = run_json(*request, "--nodes=5", "--", "true", exit_code=3)
    assert (refusal["status"], refusal["secured_node_count"]) == ("refused", 4)
    run_json("urgent", "wait", refusal["id"], exit_code=3)
    error = run_json(*request, "--nodes=2", "--min-nodes=3", "--", "true", exit_code=2)
    assert "--min-nodes=3" in error["message"]

    scan = [*request, "--nodes=3", "--id=scan", "--", "sh", "-c", "echo rank $NODELEASE_RANK"]
    answer = run_json(*scan)
    assert (answer["status"], len(answer["nodes"])) == ("granted", 3)
    assert run_json("urgent", "wait", "scan")["state"] == "succeeded"
    assert run_json(*scan)["nodes"] == answer["nodes"]
    assert run_text("urgent", "logs", "scan", "--rank=2") == "rank 2\n"
    assert "granted" in run_text("urgent", "show", "scan")

    assert "granted 2 nodes: node" in run_text(*request, "--nodes=2", "--id=long", "--", "sleep", 600)
    assert len(run_json("node", "list", "--owner=urgent:long")) == 2
    assert run_json("urgent", "extend", "long", "--walltime=1h")["walltime_s"] == 3600
    run_json("urgent", "release", "long")
    assert run_json("urgent", "wait", "long", exit_code=1)["state"] == "cancelled"
    assert len(run_text("urgent", "list").splitlines()) == 4
    assert run_json(*request, "--nodes=1", "--wait", "--", "false", exit_code=1)["state"] == "failed"
    assert run_json(*request, "--nodes=9", "--wait", "--", "true", exit_code=3)["status"] == "refused"
    assert "urgent:long" in run_text("events")
    assert run_json("events", "--node=unknown", exit_code=2)["error"] == "not_found"
    grant, end = (
        e for e in run_json("events") if e["owner"] == "urgent:long" and e["kind"] in ("granted", "cancelled")
    )
    history = run_json("node", "history", grant["nodes"][0], f"--at={(grant['time'] + end['time']) / 2}")
    assert history["owner"] == "urgent:long"
    assert "cancelled: released" in run_text("node", "history", grant["nodes"][0])
    assert "does not cover" in run_json("node", "history", "node0001", "--at=1h ago", exit_code=2)["message"]
    assert "urgent requests" in run_text("usage", "--since=1h ago")


def test_jobs_and_node_administration(cluster, run_json, run_text):
    submit = ["job", "submit", "--walltime=5m"]
    assert run_json(*submit, "--nodes=2", "--id=a", "--wait", "--", "echo", "--json")["state"] == "succeeded"
    assert run_text("job", "logs", "a", "--rank=1", "--follow") == "--json\n"
    failing_id = run_json(*submit, "--nodes=1", "--", "false")["id"]
    text = run_text("job", "wait", failing_id, exit_code=1)
    assert "failed (rank 0 on node" in text and text.count("exit code 1") == 1

    run_json("node", "drain", "node[0001-0002]", "--reason=fan")
    wait_until(lambda: len(run_json("node", "list", "--state=drained")) == 2, 60, "two drained nodes")
    assert "fan" in run_text("node", "list", "node0001")
    assert "node0009" in run_json("node", "drain", "node0009", exit_code=2)["message"]
    run_json(*submit, "--nodes=4", "--id=wide", "--", "sleep", 600)
    assert "queued" in run_text("job", "show", "wide")
    run_json("node", "resume", "node0001", "node0002")
    wait_until(lambda: run_json("job", "show", "wide")["state"] == "running", 60, "the start of the job")
    run_json("job", "cancel", "wide")
    assert run_json("job", "wait", "wide", exit_code=1)["state"] == "cancelled"
    assert len(run_text("job", "list").splitlines()) == 4
    assert run_json("loan", "list") == []
    assert run_json("status")["node_count"] == 4
    assert "available to urgent requests" in run_text("status")


def test_token_limits_a_user_until_it_is_revoked(cluster, run_json, run_text):
    run_json("pilot", "start", "tomo", "--nodes=1")
    token = run_json("token", "create", "alice")
    assert "alice" in run_text("token", "list")
    admin_path = cluster.client_config_path
    user_path = admin_path.with_name("alice.toml")
    lines = [line for line in admin_path.read_text().splitlines() if not line.startswith("token")]
    user_path.write_text("\n".join([*lines, f'token = "{token["token"]}"']))
    with Client(user_path) as client:
        assert client.list_pilots() == []

    as_user = ["--config", user_path]
    assert run_json(*as_user, "task", "list", "--pilot=tomo", exit_code=3)["error"] == "forbidden"
    request = ["urgent", "request", "--nodes=1", "--deadline=1m", "--walltime=1m", "--", "true"]
    assert run_json(*as_user, *request, exit_code=3)["error"] == "forbidden"
    run_json("token", "revoke", token["id"])
    assert run_json(*as_user, "status", exit_code=3)["error"] == "unauthenticated"
