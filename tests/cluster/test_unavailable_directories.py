"""A pilot whose result directory hangs on its nodes, or whose archived file is lost."""

import signal

from nodelease import Client, UnavailableError
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60
# In an init, each open of the directory blocks while the file `hung` exists beside it.
HUNG_OPEN_SCRIPT = """
import os, sys, time
def block_open(event, arguments):
    if event == "open" and os.getpid() == 1 and str(arguments[0]) == "{0}/results":
        open("{0}/blocked", "w").close()
        while os.path.exists("{0}/hung"):
            time.sleep(0.1)
sys.addaudithook(block_open)
"""


def test_hung_result_directory_stops_no_unrelated_task(start_cluster, patch_daemons, tmp_path):
    patch_daemons(HUNG_OPEN_SCRIPT.format(tmp_path))
    with Client(start_cluster(1, 2, replicas=1).client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [["true"]], result_directory=tmp_path / "results")
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        (tmp_path / "blocked").unlink(missing_ok=True)
        (tmp_path / "hung").touch()
        client.submit_tasks("p", [["true"]] * 4)
        assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).counts["succeeded"] == 5
        wait_until((tmp_path / "blocked").exists, TIMEOUT_S, "the blocked open")


def test_calls_name_the_archived_file_without_which_a_pilot_cannot_recover(start_cluster):
    def has_named_cause():
        try:
            with Client(cluster.client_config_path, timeout_s=3) as short_client:
                short_client.get_task_summary("p")
        except UnavailableError as error:
            return "cannot read the segment" in str(error)
        return False

    cluster = start_cluster(1, 4, replicas=1)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [["head", "-c", "4000", "/dev/urandom"]] * 20)
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        client.purge_tasks("p", [1])  # It stores a snapshot that refers to an archived file.
    paths = list(cluster.state_directory.glob("archive/p-*"))
    assert paths
    pilots = [process for process in cluster.list_processes() if process.role == "pilot"]
    for path in paths:
        path.unlink()
    with inject_fault(cluster, pilots, signal.SIGKILL):
        pass
    wait_until(has_named_cause, TIMEOUT_S, "an error with the cause")
