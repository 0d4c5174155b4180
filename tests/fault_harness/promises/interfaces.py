"""The same two calls through the SDK, the async SDK, the command line and plain HTTP."""

import asyncio
import contextlib
import functools
import http.client
import itertools
import ssl
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from nodelease import AsyncClient, Client
from nodelease.client.config import load_client_config
from nodelease.protocol.errors import ERROR_TYPES
from nodelease.protocol.resources import UrgentRequest
from nodelease.protocol.tasks import Receipt
from tests.fault_harness.promises.record import retry_call

HTTP_TIMEOUT_S = 2.0


class AsyncInterface:
    """It keeps its client, so that no set-up counts against a deadline."""

    def __init__(self, config_path):
        self._loop, self._client = asyncio.new_event_loop(), AsyncClient(config_path)
        retry_call(lambda: self._loop.run_until_complete(self._client.get_status()))

    def close(self):
        self._loop.run_until_complete(self._client.close())
        self._loop.close()

    def submit_tasks(self, *arguments, **options):
        return self._loop.run_until_complete(self._client.submit_tasks(*arguments, **options))

    def request_urgent(self, *arguments, **options):
        return self._loop.run_until_complete(self._client.request_urgent(*arguments, **options))


class CommandLineInterface:
    def __init__(self, config_path):
        self._config_path = config_path

    def close(self):
        pass

    def submit_tasks(self, pilot, tasks, *, key, result_directory):
        options = ["--pilot", pilot, "--key", key, "--file", "-"]
        options += ["--result-directory", result_directory] if result_directory else []
        lines = msgspec.json.Encoder().encode_lines(tasks)
        return self._run_command(["task", "submit"], options, Receipt, lines)

    def request_urgent(self, command, **options):
        pairs = [
            (f"--{name.removesuffix('_s').replace('_', '-')}", str(value)) for name, value in options.items()
        ]
        arguments = [*itertools.chain(*pairs), "--", *command]
        return self._run_command(["urgent", "request"], arguments, UrgentRequest)

    def _run_command(self, words, arguments, result_type, standard_input=b""):
        program = Path(sys.executable).with_name("nodelease")
        command = [program, *words, "--json", "--config", self._config_path, *arguments]
        return _decode_body(
            subprocess.run(command, input=standard_input, stdout=subprocess.PIPE).stdout, result_type
        )


class HttpInterface:
    """It follows docs/api.md, and shares no transport or retry code with the SDK."""

    def __init__(self, config_path):
        self._config = load_client_config(config_path)
        self._context = ssl.create_default_context(cafile=self._config.ca_file)

    def request_urgent(self, command, **options):
        sent_at_s = time.monotonic()
        reading = self.send_request("GET", "/v1/clock", None, dict)
        body = {
            **options,
            "command": {"argv": command, "environment": {"PATH": "/usr/bin:/bin"}},
            "sent_cluster_time_s": reading["cluster_time_s"] - (time.monotonic() - sent_at_s),
        }
        target = f"/v1/urgent?wait=1&clock_id={reading['clock_id']}"
        while True:
            answer = self.send_request("POST", target, msgspec.json.encode(body), UrgentRequest)
            if answer.status != "pending":
                return answer

    def create_connection(self, endpoint, timeout_s):
        return http.client.HTTPSConnection(
            urlsplit(endpoint).netloc, timeout=timeout_s, context=self._context
        )

    def create_headers(self, token=None):
        return {"Authorization": f"Bearer {token or self._config.token}"}

    def send_request(self, method, path, body, result_type, token=None):
        for endpoint in itertools.islice(itertools.cycle(self._config.endpoints), 1000):
            connection = self.create_connection(endpoint, HTTP_TIMEOUT_S)
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request(method, path, body, self.create_headers(token))
                if (response := connection.getresponse()).status not in (307, 503):
                    return _decode_body(response.read(), result_type)
            time.sleep(0.05)
        raise TimeoutError(f"no replica has answered {method} {path}")


def _decode_body(body, result_type):
    if "error" in (document := msgspec.json.decode(body)):
        raise ERROR_TYPES[document["error"]](document["message"])
    return msgspec.convert(document, result_type)


INTERFACES = {"sdk": Client, "async": AsyncInterface, "cli": CommandLineInterface, "http": HttpInterface}


def create_user_client(config_path, record, user, role):
    with Client(config_path) as client:
        token, _ = retry_call(client.create_token, user, role)
    config, path = load_client_config(config_path), record.directory / f"{user}.toml"
    path.write_text(f"endpoints = {config.endpoints}\ntoken = {token!r}\nca_file = {config.ca_file!r}")
    return Client(path)


@functools.cache
def open_interface(name, config_path):
    return INTERFACES[name](config_path)


def close_interface(name, config_path):
    if name != "http":
        open_interface(name, config_path).close()


def time_urgent_request(name, config_path, command, options):
    """Return (sent_time, answer, answered_time). It needs its own process: other threads would delay it."""
    interface = open_interface(name, config_path)
    return time.time(), interface.request_urgent(command, **options), time.time()
