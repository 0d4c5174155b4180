import shutil

import pytest
from aiohttp import web

from nodelease.api.endpoints import create_response
from nodelease.certificates import create_certificates
from tests.mock_api import IDENTITY


@pytest.mark.parametrize("factory_name", ["create_client", "create_async_client"])
def test_open_client_accepts_an_authority_that_was_added_to_its_ca_file(mock_api, tmp_path, factory_name):
    async def list_nodes(_):
        return create_response([])

    route, ca_path = web.get("/v1/nodes", list_nodes), tmp_path / "tls/ca.pem"
    old_endpoint, old_authority = mock_api.start_server(route), ca_path.read_text()
    shutil.rmtree(ca_path.parent)
    create_certificates(ca_path.parent, {IDENTITY: ["127.0.0.1"]})
    new_endpoint, new_authority = mock_api.start_server(route), ca_path.read_text()
    ca_path.write_text(old_authority)
    client = getattr(mock_api, factory_name)(old_endpoint, new_endpoint)
    assert client.list_nodes() == []
    ca_path.write_text(old_authority + new_authority)
    mock_api.stop_server(old_endpoint)
    assert client.list_nodes() == []
