import asyncio
from collections import Counter
from unittest.mock import Mock

from nodelease.config import SiteConfig
from nodelease.scheduler.service.leader import Leader


def test_waiters_of_one_topic_resume_in_separate_iterations_and_delay_no_other_topic():
    iteration, resumptions = 0, []

    async def wait_for_topic(leader, topic):
        await leader.wait_until(topic, lambda: iteration > 0, 60)
        resumptions.append((topic, iteration))

    async def run_waiters():
        nonlocal iteration
        leader = Leader(
            SiteConfig(store=[], scheduler=[], tls_directory="", output_directory=""), Mock(), Mock()
        )
        topics = ["job:popular"] * 100 + ["urgent:scan"]
        waiters = asyncio.gather(*(wait_for_topic(leader, topic) for topic in topics))
        await asyncio.sleep(0)
        leader._run_steps = run_steps
        await asyncio.gather(leader.run(Mock()), waiters)

    async def run_steps(deliver):
        nonlocal iteration
        deliver(Mock(changed_topics=["job:popular", "urgent:scan"], records=[]))
        while len(resumptions) < 101:
            iteration += 1
            await asyncio.sleep(0)

    asyncio.run(run_waiters())
    assert max(Counter(resumptions).values()) == 1
    assert dict(resumptions)["urgent:scan"] <= 3
