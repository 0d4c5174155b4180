"""The work of workers is never reported as 0, because only their own system knows it."""

from nodelease import Client
from nodelease.protocol.coroutines import run_synchronously
from nodelease.verify.waiting import wait_until


def test_loss_of_a_reclaimed_worker_is_unknown(start_default_cluster, run_json, run_text, tmp_path):
    start_default_cluster(1, 1)
    marker_path = tmp_path / "started"
    command = f"sh -c 'touch {marker_path}; exec sleep 600'"
    run_json("pilot", "start", "tomo", "--nodes", 1, "--wait", "--worker-command", command)
    wait_until(marker_path.exists, 60, "the start of the worker")
    with Client() as client:
        assert (
            client.request_urgent(["sleep", "600"], nodes=1, deadline_s=60, walltime_s=600).status
            == "granted"
        )
        wait_until(lambda: client.get_task("tomo", 1).state == "cancelled", 60, "the end of the worker")
        assert "was reclaimed" in client.get_task("tomo", 1).explanation
        wait_until(lambda: client.get_pilot("tomo").killed_worker_count == 1, 60, "the renewal")
        rows = run_synchronously(client._methods._session.request("GET", "/v1/usage", dict))["users"]
        assert "killed_slot_s" not in rows[0]  # A client of release 0.5.0 cannot decode null.
    [usage] = [row for row in run_json("usage")["allocations"] if row["pilot"] == "tomo"]
    assert (usage["killed_slot_s"], usage["killed_worker_count"]) == (None, 1) and usage["worker_slot_s"] > 0
    assert run_text("usage").count("not measured") == 4  # Completed and lost, of the pilot and of its user.
    assert run_text("pilot", "show", "tomo").count("not measured") == 2
