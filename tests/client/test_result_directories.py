from nodelease import Client
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
SCRIPT = """
echo "part of attempt $NODELEASE_ATTEMPT" >> "$NODELEASE_RESULT_DIRECTORY/image"
test -e started || { touch started; sleep 1000; }
echo rest >> "$NODELEASE_RESULT_DIRECTORY/image"
exit $1
"""


def test_only_the_recorded_success_is_published(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with Client(start_cluster(1, 1).client_config_path) as client:
        client.start_pilot("p", 1)
        tasks = [["sh", "-c", SCRIPT, "sh", exit_code] for exit_code in ("0", "1")]
        client.submit_tasks("p", tasks, result_directory="my results")
        wait_until((tmp_path / "started").exists, TIMEOUT_S, "the first attempt")
        assert client.publish_results("p", "my results") == []
        request = client.request_urgent(["true"], nodes=1, deadline_s=60, grace_s=0, walltime_s=60)
        assert request.status == "granted"
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        assert client.publish_results("p", "my results") == [1]
        assert client.publish_results("p", "my results") == []
        attempt = client.get_task("p", 1).attempts[-1].attempt
    directory = tmp_path / "my results"
    assert attempt > 1
    assert (directory / "1" / "image").read_text() == f"part of attempt {attempt}\nrest\n"
    assert sorted(path.name for path in directory.iterdir()) == [".attempts-p", "1"]
    assert {path.stem for path in (directory / ".attempts-p").iterdir()} == {"2"}
