"""The command line at its user's limit of processes."""

import json
import threading

import pytest

from nodelease.cli.main import run_command


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "arguments", ["status", "urgent request --nodes 1 --deadline 5 --walltime 5 -- true"]
)
def test_thread_that_cannot_start_is_reported_with_an_unknown_outcome(
    mock_api, tmp_path, monkeypatch, capsys, arguments
):
    def refuse_thread(_):
        raise RuntimeError("can't start new thread")

    address = mock_api.start_server().replace("127.0.0.1", "localhost")  # A name is resolved on a thread.
    path = tmp_path / "client.toml"
    path.write_text(f'endpoints = ["{address}"]\nca_file = "{tmp_path}/tls/ca.pem"\ntoken = "secret"\n')
    with monkeypatch.context() as patches:
        patches.setattr(threading.Thread, "start", refuse_thread)
        assert run_command(["--json", f"--config={path}", *arguments.split()]) == 4
    assert "cannot start a thread" in json.loads(capsys.readouterr().out)["message"]
