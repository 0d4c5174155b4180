import http.client

import pytest
from aiohttp import web

from nodelease.api.endpoints import create_response


def test_ctrl_c_while_a_response_is_closed_is_raised(mock_api, monkeypatch):
    async def list_nodes(request):
        return create_response([])

    def interrupt_close(response):
        close(response)
        raise KeyboardInterrupt

    client = mock_api.create_client(mock_api.start_server(web.get("/v1/nodes", list_nodes)))
    close = http.client.HTTPResponse.close
    monkeypatch.setattr(http.client.HTTPResponse, "close", interrupt_close)
    with pytest.raises(KeyboardInterrupt):
        client.list_nodes()
