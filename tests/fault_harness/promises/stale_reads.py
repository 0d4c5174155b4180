"""Users who change the state while a fault replaces its server, and then ask the former server too.

Each prepares a state, waits for a fault and reverses that state. So an answer from the earlier state, an
error included, contradicts a call that has returned.
"""

import contextlib
import http.client
import itertools
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import msgspec

from nodelease import Client, TaskSpec
from nodelease.client.config import load_client_config
from tests.fault_harness.promises.cluster_users import OVERSIZED_NODE_COUNT
from tests.fault_harness.promises.interfaces import HttpInterface
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S, DirectAnswer, retry_call

RESTARTED_PILOT, QUEUE_PILOT = "restarted", "queue"
CLAIMED_NODE_COUNT = 1  # By a request with advance notice, which never starts.
MAX_QUERY_COUNT = 9
FAULT_TIMEOUT_S = 30.0  # The process of an ended pilot exits after a minute without a call.
QUERY_TIMEOUT_S = 15.0  # Longer than any pause of a server.


@dataclass
class Query:
    name: str
    path: str
    expected_status: int = 200
    is_expected: Callable[[object], bool] = lambda document: True
    body: object = None  # A query with a body is a POST.
    token: str | None = None


def _open_connections(interface, endpoint):
    """Connect before the fault, so that a paused server finds the queries as soon as it resumes."""
    connections = [interface.create_connection(endpoint, QUERY_TIMEOUT_S) for _ in range(MAX_QUERY_COUNT)]
    with contextlib.suppress(OSError):
        for connection in connections:
            connection.connect()
    return connections


def _wait_for_fault(record, targets, is_finished):
    """Return the next fault of one of `targets` once it has taken effect, or None if the wait ends."""
    first_index, deadline_s = len(record.faults), time.monotonic() + FAULT_TIMEOUT_S
    while not is_finished.wait(0.02) and time.monotonic() < deadline_s:
        for fault in record.faults[first_index:]:
            if fault.target in targets and fault.applied_time < math.inf:
                return fault
    return None


def _send_queries(interface, record, connections_by_endpoint, queries, former_endpoint):
    """Send each query to each server at once, follow no redirect, and record the answers."""

    def send_query(endpoint, connection, query):
        method, body = ("GET", None) if query.body is None else ("POST", msgspec.json.encode(query.body))
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            sent_time = time.time()
            connection.request(method, query.path, body, interface.create_headers(query.token))
            response = connection.getresponse()
            status, content = response.status, response.read()
            is_expected = status == query.expected_status and query.is_expected(msgspec.json.decode(content))
            is_former = endpoint == former_endpoint
            record.direct_answers.append(
                DirectAnswer(query.name, endpoint, is_former, sent_time, status, content[:200], is_expected)
            )

    calls = [
        (endpoint, connections[index], query)
        for endpoint, connections in connections_by_endpoint.items()
        for index, query in enumerate(queries)
    ]
    with ThreadPoolExecutor(len(calls)) as executor:
        list(executor.map(lambda call: send_query(*call), calls))


def _create_scheduler_queries(released_spec, refused_id, quota_token, new_token):
    def is_active(pilot):
        return pilot["name"] == RESTARTED_PILOT and pilot["state"] in ("queued", "starting", "running")

    pilot_path, released_path = f"/v1/pilots/{RESTARTED_PILOT}", f"/v1/urgent/{released_spec['id']}"
    estimate = {**released_spec, "id": "estimate", "start_after_s": 0}
    return [
        Query("resize_started_pilot", f"{pilot_path}/resize", body={"nodes": 1}),
        Query("show_started_pilot", pilot_path, is_expected=is_active),
        Query("list_started_pilot", "/v1/pilots", is_expected=lambda pilots: any(map(is_active, pilots))),
        Query("estimate_within_quota", "/v1/urgent/estimate", body=estimate, token=quota_token),
        Query("show_released_request", released_path, is_expected=lambda run: run["status"] != "pending"),
        Query("show_new_request", f"/v1/urgent/{refused_id}"),
        Query(
            "list_new_request", "/v1/urgent", is_expected=lambda runs: refused_id in [r["id"] for r in runs]
        ),
        Query("extend_new_request", f"/v1/urgent/{refused_id}/extend", 409, body={"walltime_s": 2}),
        Query("use_new_token", "/v1/status", token=new_token),
    ]


def query_deposed_leaders(config_path, record, is_finished):
    client, interface = Client(config_path, timeout_s=OUTAGE_TIMEOUT_S), HttpInterface(config_path)
    endpoints = load_client_config(config_path).endpoints
    retry_call(client.get_status)
    quota_token, _ = client.create_token("nobody", "urgent", urgent_node_quota=CLAIMED_NODE_COUNT)
    client.start_pilot(RESTARTED_PILOT, 1, notice_s=0)

    def get_leader_endpoint():
        return endpoints[int(client.get_status().leader.removeprefix("scheduler")) - 1]

    for index in itertools.count():
        spec = {"id": f"released{index}", "nodes": CLAIMED_NODE_COUNT, "command": {"argv": ["/bin/true"]}}
        spec |= {"start_after_s": 3000, "deadline_s": 3600, "walltime_s": 1}
        interface.send_request("POST", "/v1/urgent?wait=0", msgspec.json.encode(spec), dict, quota_token)
        client.stop_pilot(RESTARTED_PILOT)
        client.wait_for_pilot_end(RESTARTED_PILOT, timeout_s=OUTAGE_TIMEOUT_S)
        first_endpoint = get_leader_endpoint()
        connections = {endpoint: _open_connections(interface, endpoint) for endpoint in endpoints}
        _wait_for_fault(record, ("scheduler_leader", "store_leader"), is_finished)
        client.start_pilot(RESTARTED_PILOT, 1, notice_s=0)
        client.release_urgent(spec["id"])
        refused = client.request_urgent(
            ["true"], nodes=OVERSIZED_NODE_COUNT, deadline_s=OUTAGE_TIMEOUT_S, walltime_s=1
        )
        queries = _create_scheduler_queries(spec, refused.id, quota_token, client.create_token("nobody")[0])
        former_endpoint = first_endpoint if get_leader_endpoint() != first_endpoint else None
        _send_queries(interface, record, connections, queries, former_endpoint)
        if is_finished.is_set():
            return


def _create_task_queries(purged_id, purged_key, new_id):
    def is_listed(page):
        return new_id in [task["id"] for task in page["tasks"]]

    def create_submission(name, **fields):
        return {"key": f"{name}{new_id}", "tasks": [{"command": ["/bin/false"], **fields}]}

    path = f"/v1/pilots/{QUEUE_PILOT}/tasks"
    return [
        Query("show_new_task", f"{path}/{new_id}"),
        Query("show_purged_task", f"{path}/{purged_id}", 404),
        Query("list_new_task", f"{path}?after={new_id - 1}", is_expected=is_listed),
        Query("reuse_purged_key", path, body=create_submission("reuse", key=purged_key)),
        Query("depend_on_new_task", path, body=create_submission("dependent", after=[new_id])),
    ]


def query_replaced_pilots(config_path, record, is_finished):
    """The pilot has ended, so its process only serves the queue."""
    client, interface = Client(config_path, timeout_s=OUTAGE_TIMEOUT_S), HttpInterface(config_path)
    retry_call(client.start_pilot, QUEUE_PILOT, 1)
    client.stop_pilot(QUEUE_PILOT)
    client.wait_for_pilot_end(QUEUE_PILOT, timeout_s=OUTAGE_TIMEOUT_S)

    def submit_task(client, key):
        return client.submit_tasks(QUEUE_PILOT, [TaskSpec(command=("true",), key=key)]).id_ranges[0][0]

    def get_endpoint():
        return interface.send_request("POST", f"/v1/pilots/{QUEUE_PILOT}/open", None, dict)["endpoint"]

    for index in itertools.count():
        purged_id = submit_task(client, purged_key := f"old{index}")
        first_endpoint = get_endpoint()
        connections = {first_endpoint: _open_connections(interface, first_endpoint)}
        fault = _wait_for_fault(record, ("pilots", "service_host", "queue_host"), is_finished)
        while fault and fault.end_time == math.inf and get_endpoint() == first_endpoint:
            time.sleep(0.1)
        client.close()
        client = Client(config_path, timeout_s=OUTAGE_TIMEOUT_S)  # It does not wait for the former process.
        retry_call(client.get_status)  # A new client waits only 3 s for its first connection.
        client.cancel_tasks(QUEUE_PILOT, [purged_id])
        client.purge_tasks(QUEUE_PILOT, [purged_id])
        queries = _create_task_queries(purged_id, purged_key, submit_task(client, f"new{index}"))
        former_endpoint = None
        if (endpoint := get_endpoint()) != first_endpoint:
            connections[endpoint], former_endpoint = _open_connections(interface, endpoint), first_endpoint
        _send_queries(interface, record, connections, queries, former_endpoint)
        if is_finished.is_set():
            return
