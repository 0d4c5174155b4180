"""A copy of a call that the network delivers after the call has returned changes nothing."""

import asyncio
import os
import signal

from nodelease import Client, ConflictError
from nodelease.api.call_order import CallOrder
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120


class DelayingNetwork:
    """Holds back the first copy of a call that could take effect, so that its client times out."""

    def __init__(self, monkeypatch, cluster):
        self._send_request = send_request = BlockingTransport.send_request
        self._config = load_client_config(cluster.client_config_path)
        self._path_suffix = self._held_request = None

        async def hold_or_send(transport, address, method, target, body, *timeouts):
            path, _, query = target.partition("?")
            awaits_term = "call_id=" in query and "term=" not in query and "/tasks" not in path
            if (
                self._path_suffix
                and method == "POST"
                and path.endswith(self._path_suffix)
                and not awaits_term
            ):
                self._path_suffix, self._held_request = None, (address, method, target, body)
                raise TimeoutError
            return await send_request(transport, address, method, target, body, *timeouts)

        monkeypatch.setattr(BlockingTransport, "send_request", hold_or_send)

    def hold_next_call(self, path_suffix):
        self._path_suffix = path_suffix

    def deliver_call(self):
        """Return the HTTP status."""
        transport = BlockingTransport(self._config)
        response = asyncio.run(self._send_request(transport, *self._held_request, read_clock_s() + TIMEOUT_S))
        asyncio.run(transport.close())
        return response.status


def test_delayed_copies_undo_no_later_call(start_cluster, monkeypatch):
    cluster = start_cluster(2, 1, replicas=1)
    network = DelayingNetwork(monkeypatch, cluster)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        network.hold_next_call("/drain")
        client.drain_nodes("node0001")
        client.resume_nodes("node0001")
        network.deliver_call()
        assert client.list_nodes()[0].reason is None
        [scheduler] = [process for process in cluster.list_processes() if process.role == "scheduler"]
        os.kill(scheduler.pid, signal.SIGKILL)
        wait_until(
            lambda: scheduler.pid not in [p.pid for p in cluster.list_processes()], TIMEOUT_S, "its exit"
        )
        cluster.start_processes([scheduler.name])
        wait_until(lambda: client.get_status().node_counts == {"free": 2}, TIMEOUT_S, "the next term")
        assert network.deliver_call() == 307
        assert client.list_nodes()[0].reason is None

        network.hold_next_call("/pilots")
        client.start_pilot("p", 1)
        client.stop_pilot("p")
        network.deliver_call()
        assert client.get_pilot("p").state in ("stopping", "ended")
        network.hold_next_call("/stop")
        client.stop_pilot("p")
        client.start_pilot("p", 1)
        network.deliver_call()
        network.hold_next_call("/resize")
        client.resize_pilot("p", max_nodes=2)
        client.resize_pilot("p", max_nodes=1)
        network.deliver_call()
        assert client.wait_for_pilot("p", timeout_s=TIMEOUT_S).state == "running"
        assert client.get_pilot("p").spec.max_nodes == 1

        network.hold_next_call("/cancel")
        client.cancel_tasks("p")
        client.submit_tasks("p", [["sleep", "3600"]] * 2)
        network.deliver_call()
        assert client.get_task_summary("p").counts["cancelled"] == 0
        network.hold_next_call("/purge")
        client.purge_tasks("p", None)
        client.cancel_tasks("p")
        network.deliver_call()
        assert len(client.list_tasks("p")) == 2

        network.hold_next_call("/tokens")
        client.revoke_token(client.create_token("nobody")[1].id)
        network.deliver_call()
        assert client.list_tokens() == []


def test_copy_waits_for_an_earlier_one_that_is_running():
    async def run_copies():
        order, steps, is_released = CallOrder(), [], asyncio.Event()

        async def run_copy(copy):
            async with order.admit_copy("alice", "call", copy):
                steps.append(f"start {copy}")
                await is_released.wait()
                steps.append(f"end {copy}")

        results = asyncio.gather(*map(run_copy, range(3)), return_exceptions=True)
        await asyncio.sleep(0)
        is_released.set()
        assert isinstance((await results)[1], ConflictError)
        assert steps == ["start 0", "end 0", "start 2", "end 2"]

    asyncio.run(run_copies())
