"""A user whose network holds back copies of calls, and delivers them after later calls have returned."""

import asyncio
import contextlib
import itertools
import time

from nodelease import Client
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import load_client_config
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NotFoundError, UnavailableError
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S, DelayedCopy

PILOT, NODE, DRAIN_REASON = "ordered", "node0001", "delayed"
ORDERED_VERBS = ("drain", "resize", "stop", "cancel")
DELIVERY_TIMEOUT_S = 3.0


class DelayingTransport(BlockingTransport):
    def __init__(self, config, generator):
        super().__init__(config)
        self.held_requests = []  # (verb, address, target, body)
        self._generator = generator

    async def send_request(self, address, method, target, body, *timeouts):
        verb = target.partition("?")[0].rpartition("/")[2]
        if verb in ORDERED_VERBS and self._generator.random() < 0.4:
            self.held_requests.append((verb, address, target, body))
            raise TimeoutError
        return await super().send_request(address, method, target, body, *timeouts)


def _undo_ordered_calls(client, index):
    """Make each ordered call and then its opposite. Return the id of a task that nobody has cancelled."""
    client.drain_nodes([NODE], reason=DRAIN_REASON)
    client.resume_nodes([NODE])
    if index % 2 == 0:
        client.stop_pilot(PILOT)
        client.wait_for_pilot_end(PILOT, timeout_s=OUTAGE_TIMEOUT_S)
        client.start_pilot(PILOT, 1, max_nodes=1, notice_s=0)
    client.resize_pilot(PILOT, max_nodes=2)
    client.resize_pilot(PILOT, max_nodes=1)
    client.cancel_tasks(PILOT)
    return client.submit_tasks(PILOT, [["sleep", "3600"]], key=f"k{index}").id_ranges[0][0]


def _list_repeated_verbs(client, task_id):
    """Return the verbs whose effect is present although a later call has reversed it."""
    pilot, reasons = client.get_pilot(PILOT), [node.reason or "" for node in client.list_nodes()]
    effects = {
        "drain": any(DRAIN_REASON in reason for reason in reasons),
        "resize": pilot.spec.max_nodes != 1,
        "stop": pilot.state in ("stopping", "ended"),
        "cancel": client.get_task(PILOT, task_id).state == "cancelled",
    }
    return [verb for verb, is_present in effects.items() if is_present]


def send_delayed_calls(config_path, record, generator, is_finished):
    config = load_client_config(config_path)
    transport, network = DelayingTransport(config, generator), BlockingTransport(config)
    client = Client(config_path, timeout_s=OUTAGE_TIMEOUT_S)  # An `unavailable` call promises no order.
    session = client._methods._session
    session.transport = session._leader_watch._transport = transport
    client.start_pilot(PILOT, 1, max_nodes=1, notice_s=0)
    for index in itertools.count():
        if is_finished.wait(generator.uniform(0.5, 2.0)):
            return
        try:
            task_id = _undo_ordered_calls(client, index)
        except NotFoundError:  # A node fault has removed `NODE`.
            continue
        # The others stay in transit across later rounds and failovers.
        for request in generator.sample(transport.held_requests, len(transport.held_requests) // 2):
            transport.held_requests.remove(request)
            verb, address, target, body = request
            with contextlib.suppress(OSError, UnavailableError):
                deadline_s = read_clock_s() + DELIVERY_TIMEOUT_S
                response = asyncio.run(network.send_request(address, "POST", target, body, deadline_s))
                copy = DelayedCopy(verb, time.time(), response.status, _list_repeated_verbs(client, task_id))
                record.delayed_copies.append(copy)
