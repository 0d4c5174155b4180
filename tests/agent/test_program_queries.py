import asyncio
import os
import pwd

from nodelease.agent import program_queries
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.protocol.node import ProgramQuery


async def check_concurrent_queries():
    answers, user = asyncio.Queue(), pwd.getpwuid(os.geteuid()).pw_name
    queries = program_queries.ProgramQueries(answers.put_nowait, PrivatePaths())
    query_ids = set(range(2 * program_queries.MAX_CHILD_COUNT))
    for query_id in query_ids:
        queries.start_lookup(ProgramQuery(query_id, user, "/absent", "/", None))
    async with asyncio.timeout(20):
        assert {(await answers.get()).query_id for _ in query_ids} == query_ids
        while queries._child_count:
            await asyncio.sleep(0.01)


def test_queries_beyond_the_limit_of_children_are_answered(monkeypatch):
    monkeypatch.setattr(program_queries, "LOOKUP_TIMEOUT_S", 20)
    asyncio.run(check_concurrent_queries())
