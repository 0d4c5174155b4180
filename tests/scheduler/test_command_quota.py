from types import SimpleNamespace

import pytest

from nodelease.protocol.errors import RefusedError
from nodelease.protocol.inheritance import Inheritance, pack_variables
from nodelease.protocol.message import Command
from nodelease.scheduler.service.command_quota import CommandQuota, require_launch_size

COMMAND = Command(("true",), environment={f"VARIABLE_{index}": "x" * 90 for index in range(500)})  # 50 KB.


def submit_until_refused(quota, open_runs, user):
    """Return the number of accepted jobs, and the message of the refusal."""
    for index in range(10_000):
        try:
            quota.charge_command(owner := f"job:{user}{index}", user, COMMAND)
        except RefusedError as error:
            return index, str(error)
        open_runs[owner] = SimpleNamespace(
            record=SimpleNamespace(user=user, spec=SimpleNamespace(command=COMMAND))
        )
    pytest.fail("no job was refused")


def test_quota_admits_a_thousand_jobs_of_each_of_two_users_and_every_urgent_request():
    open_runs = {}
    quota = CommandQuota("job", open_runs)
    for user in ("alice", "bob"):
        job_count, message = submit_until_refused(quota, open_runs, user)
        assert job_count >= 1000 and f"{user=} exceed MAX_USER_COMMAND_BYTES" in message
    assert (
        "all open jobs exceed MAX_TOTAL_COMMAND_BYTES" in submit_until_refused(quota, open_runs, "carol")[1]
    )
    assert submit_until_refused(CommandQuota("job", open_runs), open_runs, "dave")[0] == 0  # A new term.
    CommandQuota("urgent", open_runs).charge_command("urgent:scan", "alice", COMMAND)
    del open_runs["job:alice0"], open_runs["job:alice1"]
    assert submit_until_refused(quota, open_runs, "dave")[0] == 2


def test_urgent_requests_are_charged_for_their_decompressed_variables():
    variables = pack_variables({b"V%d" % index: b"1" * 100_000 for index in range(10)})
    command, open_runs = Command(("true",), inheritance=Inheritance(variables=variables)), {}
    quota = CommandQuota("urgent", open_runs)
    with pytest.raises(RefusedError, match="MAX_USER_COMMAND_BYTES"):
        for index in range(100):
            quota.charge_command(f"urgent:{index}", "alice", command)
            open_runs[f"urgent:{index}"] = None


def test_launch_is_limited_by_the_bytes_that_the_leader_sends():
    require_launch_size(COMMAND, 20_000)
    with pytest.raises(RefusedError, match="on each of nodes=50000 exceed MAX_LAUNCH_BYTES"):
        require_launch_size(COMMAND, 50_000)
