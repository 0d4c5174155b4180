"""Clients and signals for the tests of a site's administration."""

import http.client
import json
import os
import re
import signal
import ssl
import tomllib
from pathlib import Path

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.config import load_site_config
from nodelease.local.configuration import _format_toml
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 60


def open_client(cluster, secret=None):
    return Client(
        write_client_config(cluster, secret) if secret else cluster.client_config_path, timeout_s=TIMEOUT_S
    )


def write_client_config(cluster, secret):
    """Without `secret`, the file has no token."""
    path = cluster.client_config_path.with_name(f"client-{os.urandom(4).hex()}.toml")
    line = f'token = "{secret}"' if secret else ""
    path.write_text(re.sub(r"(?m)^token = .*", line, cluster.client_config_path.read_text()))
    return path


def get_http_addresses(cluster):
    """Return the leader's address, and then those of the followers."""
    with open_client(cluster) as client:
        leader = client.get_status().leader
    replicas = load_site_config(cluster.site_config_path).scheduler
    return [replica.http_address for replica in sorted(replicas, key=lambda replica: replica.name != leader)]


def send_request(
    cluster, address, method, target, body=None, *, secret=None, source_address=None, headers=None
):
    """Return the status and the JSON body."""
    config = load_client_config(cluster.client_config_path)
    connection = http.client.HTTPSConnection(
        address,
        timeout=TIMEOUT_S,
        source_address=source_address and (source_address, 0),
        context=ssl.create_default_context(cafile=config.ca_file),
    )
    try:
        headers = {"Authorization": f"Bearer {secret or config.token}", **(headers or {})}
        connection.request(method, target, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or b"null")
    finally:
        connection.close()


def get_processes(cluster):
    return {process.name: process for process in cluster.list_processes(marks_leaders=False)}


def kill_leader(cluster):
    """Return once another replica leads, and the former leader runs again."""
    with open_client(cluster) as client:
        leader = client.get_status().leader
        os.kill(get_processes(cluster)[leader].pid, signal.SIGKILL)
        wait_until(lambda: client.get_status().leader != leader, TIMEOUT_S, "another leader")
    cluster.start_processes([leader])


def edit_site_config(cluster, edit):
    """`edit` gets the file's table, and changes it."""
    table = tomllib.loads(cluster.site_config_path.read_text())
    edit(table)
    cluster.site_config_path.write_text(_format_toml(table))


def reload_daemons(cluster, names=None):
    """Send SIGHUP to the schedulers, service hosts and agents. Return the log message of each, by name."""
    processes = [
        process
        for process in get_processes(cluster).values()
        if process.role in ("scheduler", "agent") and (names is None or process.name in names)
    ]

    def list_messages(process):
        return re.findall(r'"message":"((?:reloaded /|the reload has).*)', Path(process.log_file).read_text())

    counts = {process.name: len(list_messages(process)) for process in processes}
    for process in processes:
        os.kill(process.pid, signal.SIGHUP)
    return {
        process.name: wait_until(
            lambda p=process: list_messages(p)[counts[p.name] :], TIMEOUT_S, "the reload"
        )[0]
        for process in processes
    }
