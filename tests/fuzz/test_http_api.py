"""Requests that Schemathesis generates from the OpenAPI documents, against a local cluster.

The cluster's node agents are killed first, so no generated command runs.
"""

import os
import re
import signal
import tomllib
import types

import pytest
import requests
import schemathesis
from hypothesis import given
from hypothesis import strategies as st
from schemathesis.checks import CHECKS, load_all_checks

from nodelease import Client, TaskSpec
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until

ROLES = ("viewer", "user", "urgent", "admin")
NAME = "known"  # Of a pilot, an urgent request and a job.
TASK_PILOT = "task-api-only"  # No generated request stops it.
CHECK_NAMES = ("content_type_conformance", "response_schema_conformance")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with (
        LocalCluster.create(tmp_path_factory.mktemp("fuzz") / "cluster", 2, 1, replicas=1) as cluster,
        Client(cluster.client_config_path, timeout_s=120) as client,
        requests.Session() as session,
    ):
        client.request_urgent(["echo"], nodes=1, deadline_s=120, walltime_s=60, id=NAME)
        client.submit_job(["echo"], nodes=1, walltime_s=60, id=NAME)
        client.start_pilot(NAME, 1)
        client.start_pilot(TASK_PILOT, 1)
        client.submit_tasks(TASK_PILOT, [TaskSpec(command=(program,)) for program in ("echo", "false")])
        client.wait_for_tasks(TASK_PILOT, timeout_s=120)
        for process in cluster.list_processes():
            if process.name.startswith("node"):
                os.kill(process.pid, signal.SIGKILL)
        wait_until(lambda: client.get_status().node_counts == {"quarantined": 2}, 120, "the agents' exits")
        settings = tomllib.loads(cluster.client_config_path.read_text())
        session.verify, session.trust_env = settings["ca_file"], False
        secrets = {role: client.create_token("nobody", role)[0] for role in ROLES[:-1]}
        yield types.SimpleNamespace(
            client=client,
            session=session,
            secrets=secrets | {"admin": settings["token"]},
            scheduler_url=settings["endpoints"][0],
        )


@pytest.fixture(params=["scheduler", "pilot"])
def server(request, site):
    """Return the server's URL and its operations."""
    url, path = site.scheduler_url, "/v1/openapi.json"
    if request.param == "pilot":
        url, path = site.client.get_pilot(TASK_PILOT).endpoint, f"/v1/pilots/{TASK_PILOT}/tasks/openapi.json"
    schema = schemathesis.openapi.from_dict(site.session.get(url + path).json())
    schema.validate()
    return url, [result.ok() for result in schema.get_all_operations()]


def test_each_endpoint_refuses_the_roles_below_its_documented_one(site, server):
    url, operations = server
    assert len(operations) > 10
    for operation in operations:
        if operation.path == "/v1/login":  # The only one without a token.
            assert operation.definition.raw["security"] == []
            continue
        role = re.search(r"Role: `(\w+)`", operation.definition.raw["description"])[1]
        target = url + re.sub(r"\{\w+\}", NAME, operation.path)
        assert site.session.request(operation.method, target).status_code == 401
        for lower_role in ROLES[: ROLES.index(role)]:
            headers = {"Authorization": f"Bearer {site.secrets[lower_role]}"}
            response = site.session.request(operation.method, target, headers=headers)
            assert f"needs the role {role}" in response.json()["message"]


def test_generated_requests_get_documented_answers(site, server, create_settings):
    url, operations = server
    load_all_checks()

    def check_case(case, uses_known_names):
        if "/tasks" in case.path:
            case.path_parameters["name"] = TASK_PILOT
            if uses_known_names and "id" in case.path_parameters:
                case.path_parameters["id"] = 2
        elif uses_known_names:
            if "name" in case.path_parameters:
                case.path_parameters["name"] = "node0001" if case.path.startswith("/v1/nodes") else NAME
            if "id" in case.path_parameters:
                case.path_parameters["id"] = NAME
        if isinstance(case.body, dict) and case.path == "/v1/pilots":
            case.body["name"] = "other"  # Each further name would start a process.
        case.query = (case.query or {}) | {"wait": "0"}
        headers = {"Authorization": f"Bearer {site.secrets['admin']}"}
        response = case.call(
            url, site.session, headers, allow_redirects=False, verify=site.session.verify, timeout=120
        )
        assert response.status_code != 500, response.text
        assert not re.search(r"Expected `|Object (missing|contains)|Invalid enum", response.text)
        case.validate_response(response, checks=CHECKS.get_by_names(CHECK_NAMES))

    for operation in operations:
        cases = st.one_of(operation.as_strategy(generation_mode=mode) for mode in schemathesis.GenerationMode)
        create_settings(6)(given(cases, st.booleans())(check_case))()
