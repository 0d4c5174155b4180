import asyncio

from tests.agent.harness import AGENT_SCRIPT, CURRENT_USER, open_site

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
