import asyncio

import pytest

from nodelease import ForbiddenError
from nodelease.api.authentication import TOKEN_PREFIX, Authenticator
from nodelease.protocol.resources import UrgentSpec
from nodelease.protocol.tokens import TokenSpec, hash_token
from tests.mock_api import MemoryStore
from tests.scheduler.harness import COMMAND, Cluster

RECORD_OF_0_2_0 = (
    b'{"version":1,"token":{"id":"a","user":"u","role":"urgent","urgent_node_quota":null,"create_time":1.0}}'
)


@pytest.mark.parametrize(
    ("token_fields", "headroom", "expected_quota"),
    [
        ({"role": "urgent"}, 1, 5),
        ({"role": "urgent"}, 7, 7),
        ({"role": "urgent", "urgent_node_quota": 9}, 1, 9),
        ({"role": "admin"}, 1, None),
        (None, 1, 5),
    ],
    ids=["default", "large_headroom", "explicit", "admin", "stored_by_0.2.0"],
)
def test_quota_of_a_token(token_fields, headroom, expected_quota, monkeypatch):
    cluster, store = Cluster(10, urgent_headroom_nodes=headroom), MemoryStore()
    authenticator, digest = Authenticator(cluster.config, store), hash_token("secret")
    if token_fields is None:
        store.records[TOKEN_PREFIX + digest] = RECORD_OF_0_2_0
        monkeypatch.setattr("time.time", lambda: 86400.0)  # Within a year of its `create_time`.
    else:
        asyncio.run(authenticator.create_token(TokenSpec(sha256=digest, user="u", **token_fields)))
    principal = asyncio.run(authenticator.authenticate("secret"))

    def request_nodes(id, nodes):
        spec = UrgentSpec(id=id, nodes=nodes, deadline_s=60, walltime_s=60, command=COMMAND)
        return cluster.scheduler.request_urgent(spec, principal, cluster.now_s)

    assert request_nodes("first", expected_quota or 10).record.state == "starting"
    if expected_quota is not None:
        with pytest.raises(ForbiddenError, match=f"urgent_node_quota={expected_quota}"):
            request_nodes("second", 1)
