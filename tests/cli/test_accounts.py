"""Accounts on a real cluster."""

import pytest

from nodelease.verify.waiting import wait_until


def test_budget_refuses_new_work_and_each_allocation_is_exported(start_default_cluster, run_json, run_text):
    start_default_cluster(2, 1)
    account = run_json("account", "set", "tomo", "--members= ana, @imaging", "--node-hours=100", "--share=2")
    assert (account["members"], account["used_node_hours"]) == (["ana", "@imaging"], 0)
    assert "--node-hours" in run_json("account", "set", "x", "--node-hours=-1", exit_code=2)["message"]
    job = ("job", "submit", "--nodes=1", "--walltime=1m", "--wait")
    request = ("urgent", "request", "--nodes=1", "--deadline=60", "--walltime=1m", "--account=tomo")
    assert "--account='typo'" in run_json(*job, "--account=typo", "--", "true", exit_code=2)["message"]
    assert run_json("pilot", "start", "p", "--nodes=1", "--account=tomo", "--wait")["account"] == "tomo"
    assert run_json(*job, "--id=j", "--account=tomo", "--", "sleep", "0.1")["account"] == "tomo"
    run_json(*request, "--id=u", "--wait", "--", "sleep", "0.1")
    run_json(*job, "--id=free", "--", "sleep", "0.1")

    assert run_json("account", "set", "tomo", "--node-hours=0.00001")["is_exhausted"]
    assert "budget" in run_json(*request, "--", "true", exit_code=3)["reason"]
    assert "budget" in run_json(*request, "--dry-run", "--", "true", exit_code=3)["reason"]
    assert "budget" in run_json(*job, "--account=tomo", "--", "true", exit_code=3)["message"]
    assert run_json("pilot", "show", "p")["state"] == "running"
    open_usage = run_json("usage", "--by=account")[1]
    run_json("pilot", "stop", "p")
    wait_until(lambda: len(run_json("usage", "--by=allocation")) == 4, 60, "the pilot's charge")

    allocations = {allocation["owner"]: allocation for allocation in run_json("usage", "--by=allocation")}
    accounts = {owner: allocation["account"] for owner, allocation in allocations.items()}
    assert accounts == {"job:j": "tomo", "urgent:u": "tomo", "job:free": None, "pilot:p": "tomo"}
    node_s = sum(each["charged_node_s"] for each in allocations.values() if each["account"])
    [_, usage], [account] = run_json("usage", "--by=account"), run_json("account", "list")
    assert (usage["charged_node_s"], 3600 * account["used_node_hours"]) == pytest.approx(
        (node_s, node_s), abs=0.01
    )
    assert node_s - allocations["pilot:p"]["node_s"] + 0.1 < open_usage["charged_node_s"] <= node_s
    since = f"--since={allocations['job:free']['end_time'] + 0.005}"
    assert [each["owner"] for each in run_json("usage", "--by=allocation", since)] == ["pilot:p"]
    assert run_json("usage", "--by=account", since)[0]["node_s"] == allocations["pilot:p"]["node_s"]
    assert "exhausted" in run_text("account", "list")
    assert "job:free" in run_text("usage", "--by=allocation") and "tomo" in run_text("usage", "--by=account")
    run_json("account", "delete", "tomo")
    assert run_json("account", "list") == []
