import asyncio

import pytest

from nodelease.protocol.attempts import AttemptsEnded
from tests.agent.harness import AGENT_SCRIPT, CURRENT_USER, open_patched_site, open_site, wait_until

SOFT_LIMIT = 40  # The init passes it with the pipes of 8 tasks.
LIMIT_SCRIPT = f"""
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, ({SOFT_LIMIT}, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
"""


def test_commands_get_the_soft_limit_with_which_the_agent_started():
    async def run_tasks():
        async with open_site() as site:
            await site.start_daemon("-c", LIMIT_SCRIPT + AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1)
            task_ids = range(1, 9)
            for task_id in task_ids:
                script = f"ulimit -Sn; echo {task_id} >&2; until [ -e started8 ]; do sleep 0.05; done"
                pilot.launch(task_id, f"touch started{task_id}; {script}")
            for task_id in task_ids:
                outcome = await pilot.receive_outcome(task_id)
                assert outcome.stderr.inline == b"%d\n" % task_id
                assert outcome.stdout.inline == b"%d\n" % SOFT_LIMIT

    asyncio.run(run_tasks())


@pytest.mark.parametrize("limit", range(100, 104))  # An attempt has 4 descriptors.
def test_start_is_refused_before_the_init_lacks_descriptors_to_inspect_leftovers(limit):
    prologue = f"""
import resource
from nodelease.agent import main
from nodelease.launch import leftovers
leftovers.GROUP_TIMEOUT_S = 600
resource.setrlimit(resource.RLIMIT_NOFILE, ({limit}, {limit}))
create_options = main.AgentOptions
main.AgentOptions = lambda *arguments, **options: create_options(*arguments, **options | {{"slots": 32}})
"""
    script = "exec > >(while kill -0 $$; do sleep 0.1; done 2>&-; sleep 0.2; cat); : >$0.started; "
    script += "until [ -e finish ]; do sleep 0.1; done; echo result"

    async def run_tasks():
        async with open_patched_site(prologue) as site:
            pilot = await site.grant_to_pilot(1)
            for task_id in range(1, 33):
                pilot.launch(task_id, ("bash", "-c", script, str(task_id)))

            def count_starts():
                batches = (each.outcomes for each in pilot.messages if isinstance(each, AttemptsEnded))
                return sum(map(len, batches)) + len(list(site.work_directory.glob("*.started")))

            await wait_until(lambda: count_starts() == 32)
            (site.work_directory / "finish").touch()
            return [await pilot.receive_outcome(task_id) for task_id in range(1, 33)]

    outcomes = asyncio.run(run_tasks())
    results = {
        (each.exit_code, each.stdout and each.stdout.inline) for each in outcomes if not each.node_error
    }
    assert results == {(0, b"result\n")}
    assert {"RLIMIT_NOFILE" in each.node_error for each in outcomes if each.node_error} == {True}
