"""A retried call does not reach a later pilot of the same name."""

import pytest

from nodelease import Client, NotFoundError


@pytest.mark.parametrize("method", ["cancel_tasks", "purge_tasks", "resubmit_failed_tasks"])
def test_retry_does_not_change_the_tasks_of_a_later_pilot(start_cluster, monkeypatch, method):
    cluster = start_cluster(1, 1)
    with Client(cluster.client_config_path) as client, Client(cluster.client_config_path) as other:
        transport = client._methods._session.transport
        send_request = transport.send_request

        async def lose_first_response(address, http_method, target, *arguments):
            response = await send_request(address, http_method, target, *arguments)
            if "call_id" not in target:
                return response
            monkeypatch.undo()
            other.stop_pilot("p")
            other.wait_for_pilot_end("p", timeout_s=30)
            other.delete_pilot("p")
            other.start_pilot("p", 1)
            other.submit_tasks("p", [["false"]])
            other.wait_for_tasks("p", timeout_s=30)
            other.submit_tasks("p", [["sleep", "600"]])
            raise ConnectionResetError

        other.start_pilot("p", 1)
        monkeypatch.setattr(transport, "send_request", lose_first_response)
        with pytest.raises(NotFoundError, match="another pilot has its name"):
            getattr(client, method)("p", None)
        assert [task.state in ("queued", "running") for task in other.list_tasks("p")] == [False, True]
