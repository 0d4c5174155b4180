"""Runs commands under other accounts than root, and reclaims a node."""

import os
import re
from pathlib import Path

from support import require_setup

from nodelease import Client


def create_user_client(cluster, user):
    """Return a client of the existing account `user`, which can then write to the working directory."""
    require_setup(os.geteuid() == 0, "other accounts need root")
    Path.cwd().parent.chmod(0o755)
    Path.cwd().chmod(0o1777)
    secret, _ = cluster.client.create_token(user, "urgent")
    path = cluster.config_path.with_name(f"client-{user}.toml")
    path.write_text(re.sub(r"(?m)^token = .*$", f'token = "{secret}"', cluster.config_path.read_text()))
    return Client(path)


def reclaim_node(cluster, *, grace_s):
    """Take the cluster's only node with a short urgent request, and return when that has ended."""
    request = cluster.client.request_urgent(["true"], nodes=1, deadline_s=20, walltime_s=10, grace_s=grace_s)
    require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
    cluster.client.wait_for_urgent(request.id, timeout_s=20)
