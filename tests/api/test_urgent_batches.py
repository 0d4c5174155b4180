"""Concurrent urgent requests of an `AsyncClient` share a connection, and each keeps its own answer."""

import asyncio
import json
import signal

import pytest
from requests import Session

from nodelease import AsyncClient, ForbiddenError, InvalidInputError
from nodelease.client import async_transport
from nodelease.client.config import load_client_config
from nodelease.client.transport import get_address
from nodelease.protocol.batches import (
    BATCH_CONTENT_TYPE,
    BATCH_PATH,
    MAX_BATCH_BYTES,
    MAX_BATCH_COUNT,
    URGENT_PATH,
)
from nodelease.protocol.clock import read_clock_s
from tests.administration.support import get_http_addresses, send_request
from tests.cluster.support import inject_fault
from tests.cluster.test_gateways import find_leader

TIMEOUT_S = 60
NODE_COUNT = 3


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(NODE_COUNT, 1, replicas=3)


@pytest.fixture
def sent_paths(monkeypatch):
    async def record_request(pool, headers, address, method, target, body):
        paths.append(target.partition("?")[0])
        return await send_request(pool, headers, address, method, target, body)

    paths, send_request = [], async_transport._send_request
    monkeypatch.setattr(async_transport, "_send_request", record_request)
    monkeypatch.setattr("nodelease.client.cluster_clock.MAX_READING_AGE_S", 3600)
    return paths


def request_urgent(client, command=("true",), **options):
    options = {"nodes": 1, "deadline_s": TIMEOUT_S, "walltime_s": TIMEOUT_S} | options
    return asyncio.ensure_future(client.request_urgent(command, **options))


def test_each_request_of_a_batch_is_answered_without_the_others(cluster, sent_paths):
    async def run():
        async with AsyncClient(cluster.client_config_path) as client:
            await request_urgent(client, nodes=NODE_COUNT + 1)  # Reads the clock.
            sent_paths.clear()
            late = request_urgent(client, id="late", start_after_s=TIMEOUT_S / 2)
            requests = [request_urgent(client, nodes=NODE_COUNT + 1) for _ in range(MAX_BATCH_COUNT + 10)]
            invalid, granted = request_urgent(client, min_nodes=2), request_urgent(client, id="granted")
            assert ((await granted).id, granted.result().status) == ("granted", "granted")
            with pytest.raises(InvalidInputError, match="min_nodes=2"):
                await invalid
            answers = await asyncio.gather(*requests)
            assert ({each.status for each in answers}, len({each.id for each in answers})) == (
                {"refused"},
                138,
            )
            assert sent_paths[:2] == [BATCH_PATH] * 2
            assert len([path for path in sent_paths if path != "/v1/leader"]) < 30
            assert not late.done()
            late.cancel()
            await client.release_urgent("late")

    asyncio.run(run())


def test_batch_leaves_a_stopped_leader_and_each_command_runs_once(cluster, sent_paths, tmp_path):
    async def run():
        async with AsyncClient(cluster.client_config_path) as client:
            await request_urgent(client, nodes=NODE_COUNT + 1)
            with inject_fault(cluster, [find_leader(cluster)], signal.SIGSTOP):
                commands = (
                    ["sh", "-c", f"echo {index} >> {tmp_path}/started"] for index in range(NODE_COUNT)
                )
                for answer in await asyncio.gather(*(request_urgent(client, each) for each in commands)):
                    assert (await client.wait_for_urgent(answer.id)).state == "succeeded"

    asyncio.run(run())
    assert sorted((tmp_path / "started").read_text().split()) == ["0", "1", "2"]
    assert sent_paths.count(BATCH_PATH) >= 2


def test_batch_needs_the_role_urgent(cluster):
    async def run():
        async with AsyncClient(cluster.client_config_path) as admin:
            secret, _ = await admin.create_token("alice")
        path = cluster.client_config_path.with_name("alice.toml")
        token = load_client_config(cluster.client_config_path).token
        path.write_text(cluster.client_config_path.read_text().replace(token, secret))
        async with AsyncClient(path) as client:
            return await asyncio.gather(*(request_urgent(client) for _ in range(5)), return_exceptions=True)

    assert {type(error) for error in asyncio.run(run())} == {ForbiddenError}


@pytest.mark.parametrize(
    ("body", "expected_status", "expected_text"),
    [
        (b"{}", 400, "not a JSON array"),
        (b"[" * 100_000, 400, "not a JSON array"),
        (json.dumps([{}] * (MAX_BATCH_COUNT + 1)).encode(), 413, "MAX_BATCH_COUNT"),
        (b" " * (MAX_BATCH_BYTES + 2), 413, "size limit"),
        (b'[{"nodes": 0}]', 200, '"status":400'),
        (b"[]", 200, ""),
    ],
    ids=["object", "nested", "count", "size", "field", "empty"],
)
def test_invalid_batch_is_rejected_with_its_cause(cluster, body, expected_status, expected_text):
    async def post():
        transport = async_transport.AsyncTransport(config := load_client_config(cluster.client_config_path))
        address, deadline_s = get_address(config.endpoints[0]), read_clock_s() + TIMEOUT_S
        try:
            return await transport.send_request(address, "POST", BATCH_PATH, body, deadline_s)
        finally:
            await transport.close()

    response = asyncio.run(post())
    assert (response.status, expected_text in response.body.decode()) == (expected_status, True)


def test_follower_relays_a_batch_and_an_ordered_call(cluster):
    leader, follower, _ = get_http_addresses(cluster)
    body = {
        "id": "relayed",
        "nodes": NODE_COUNT + 1,
        "deadline_s": TIMEOUT_S,
        "walltime_s": 5,
        "command": {"argv": ["true"]},
    }
    _, line = send_request(cluster, follower, "POST", f"{BATCH_PATH}?relay_to={leader}", [body])
    assert (line["status"], line["body"]["status"]) == (200, "refused")
    config = load_client_config(cluster.client_config_path)
    with Session() as session:
        session.verify, session.trust_env = config.ca_file, False
        response = session.post(
            f"https://{follower}/v1/nodes/resume?call_id=resume&copy=0&relay_to={leader}",
            json={"nodes": ["node0001"]},
            headers={"Authorization": f"Bearer {config.token}"},
            timeout=TIMEOUT_S,
        )
    assert (response.status_code, get_address(response.url)) == (200, follower) and response.history


def test_openapi_document_describes_the_batch(cluster):
    _, document = send_request(cluster, get_http_addresses(cluster)[0], "GET", "/v1/openapi.json")
    single, batch = (document["paths"][path]["post"] for path in (URGENT_PATH, BATCH_PATH))
    schemas = [each["requestBody"]["content"]["application/json"]["schema"] for each in (single, batch)]
    assert (
        schemas[1] == {"type": "array", "items": schemas[0]} and batch["parameters"] == single["parameters"]
    )
    assert list(batch["responses"]["200"]["content"]) == [BATCH_CONTENT_TYPE]
