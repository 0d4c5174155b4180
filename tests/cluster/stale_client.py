"""A client that ignores its lease: it sends recorded commands to an agent of the test's own cluster."""

import asyncio

import msgspec

from nodelease.config import load_site_config
from nodelease.protocol.attempts import AgentToPilot, Launch
from nodelease.transport.connection import Handler
from nodelease.transport.endpoints import maintain_connection
from nodelease.transport.tls import Identity, create_context


def read_launches(directory, node):
    """Return the agent's address, and the launches that `record_launches` has written for `node`."""
    decoder = msgspec.json.Decoder(tuple[str, Launch])
    entries = decoder.decode_lines((directory / f"{node}.jsonl").read_bytes())
    return entries[0][0], [launch for _, launch in entries]


def send_commands(cluster, node, address, commands, answer_count):
    """Send `commands` as a pilot's host, and return the agent's first `answer_count` answers."""
    tls_directory = load_site_config(cluster.site_config_path).tls_directory
    context = create_context(tls_directory, Identity("service", "service1"), is_server=False)

    async def exchange_messages():
        answers = asyncio.Queue()

        def send_all(connection):
            for command in commands:
                connection.send(command)

        handler = Handler(
            AgentToPilot, send_all, lambda _, answer: answers.put_nowait(answer), lambda _: None
        )
        dialer = asyncio.create_task(maintain_connection(address, context, Identity("agent", node), handler))
        try:
            async with asyncio.timeout(30):
                return [await answers.get() for _ in range(answer_count)]
        finally:
            dialer.cancel()

    return asyncio.run(exchange_messages())
