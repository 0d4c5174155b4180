"""Each interface, used as its documentation says, on tasks that do nothing. `interfaces.py` runs them.

A function submits `run.count` tasks, calls `run.mark_submitted`, fetches every result, and returns how many
are right. Commands are `true INDEX`, and functions return their argument.
"""

import asyncio
import http.client
import json
import os
import ssl
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from nodelease import AsyncClient, Client, Executor
from nodelease.client.config import load_client_config

SNAKEFILE = """
rule all:
    input: lambda _: expand("out/{{index}}", index=range({count}))
rule step:
    output: "out/{{index}}"
    shell: "echo {{wildcards.index}} > {{output}}"
"""


@dataclass
class Run:
    pilot: str
    count: int
    slot_count: int
    submitted_at_s: Any  # Shared with the parent process, as is the next.
    finished_count: Any  # Only for a peer that keeps the queue.

    def mark_submitted(self) -> None:
        self.submitted_at_s.value = time.monotonic()

    def count_completion(self, _: object) -> None:
        self.finished_count.value += 1


def echo_value(value):
    return value


def count_right_values(values) -> int:
    return sum(index == value for index, value in enumerate(values))


def run_cli(run: Run, *submit_arguments: str) -> int:
    def run_task_command(name: str, *arguments: str) -> bytes:
        command = [sys.executable, "-m", "nodelease", "task", name, "--pilot", run.pilot, *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout

    run_task_command("submit", *submit_arguments)
    run.mark_submitted()
    run_task_command("wait")
    return run_task_command("export").count(b'"state":"succeeded"')


def run_cli_array(run: Run) -> int:
    return run_cli(run, "--array", f"1-{run.count}", "--", "true")


def run_cli_file(run: Run) -> int:
    Path("tasks.jsonl").write_text("".join(f'{{"command": ["true", "{i}"]}}\n' for i in range(run.count)))
    return run_cli(run, "--file", "tasks.jsonl")


def run_sdk(run: Run) -> int:
    with Client() as client:
        client.submit_tasks(run.pilot, (["true", str(index)] for index in range(run.count)))
        run.mark_submitted()
        client.wait_for_tasks(run.pilot)
        return sum(task.state == "succeeded" for task in client.iterate_tasks(run.pilot))


def run_async_sdk(run: Run) -> int:
    async def run_tasks() -> int:
        async with AsyncClient() as client:
            await client.submit_tasks(run.pilot, (["true", str(index)] for index in range(run.count)))
            run.mark_submitted()
            await client.wait_for_tasks(run.pilot)
            return sum([task.state == "succeeded" async for task in client.iterate_tasks(run.pilot)])

    return asyncio.run(run_tasks())


class HttpClient:
    """A connection that uses only the standard library, and follows redirects."""

    def __init__(self) -> None:
        self._config = load_client_config(None)
        self._context = ssl.create_default_context(cafile=self._config.ca_file)
        self._connect(self._config.endpoints[0])

    def _connect(self, url: str) -> None:
        self._connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=self._context)

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        content = None if body is None else json.dumps(body)
        while True:
            self._connection.request(method, path, content, {"Authorization": f"Bearer {self._config.token}"})
            response = self._connection.getresponse()
            answer = response.read()
            if response.status == http.HTTPStatus.OK:
                return json.loads(answer)
            if response.status == http.HTTPStatus.TEMPORARY_REDIRECT:
                self._connect(response.headers["Location"])
            elif response.status != http.HTTPStatus.SERVICE_UNAVAILABLE:
                raise RuntimeError(f"{method} {path} got status {response.status}: {answer!r}")


def run_http(run: Run) -> int:
    client = HttpClient()

    def send_request(method: str, path: str, body: object = None) -> Any:
        return client.send_request(method, f"/v1/pilots/{run.pilot}/tasks{path}", body)

    send_request("GET", "/summary")  # Finds the pilot, so that the large body is sent once.
    send_request(
        "POST", "", {"key": "all", "tasks": [{"command": ["true", str(i)]} for i in range(run.count)]}
    )
    run.mark_submitted()
    while (counts := send_request("GET", "/summary?wait=10")["counts"])["queued"] or counts["running"]:
        pass
    right_count, after = 0, 0
    while after is not None:
        page = send_request("GET", f"?limit=10000&after={after}")
        right_count += sum(task["state"] == "succeeded" for task in page["tasks"])
        after = page["next_after"]
    return right_count


def run_executor(run: Run) -> int:
    with Executor(run.pilot) as executor:
        values = executor.map(echo_value, range(run.count))
        run.mark_submitted()
        return count_right_values(values)


def run_parsl(run: Run, executor: Any) -> int:
    import parsl

    app = parsl.python_app(echo_value)
    with parsl.load(parsl.Config(executors=[executor], initialize_logging=False, strategy_period=0.1)):
        futures = []
        for index in range(run.count):
            futures.append(app(index))
            futures[-1].add_done_callback(run.count_completion)
        run.mark_submitted()
        return count_right_values(future.result() for future in futures)


def run_parsl_executor(run: Run) -> int:
    from nodelease.integrations.parsl import NodeleaseExecutor

    return run_parsl(run, NodeleaseExecutor(run.pilot))


def run_parsl_threads(run: Run) -> int:
    import parsl

    return run_parsl(run, parsl.ThreadPoolExecutor(max_threads=run.slot_count))


def run_parsl_provider(run: Run) -> int:
    import parsl

    from nodelease.integrations.parsl import NodeleaseProvider

    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    provider = NodeleaseProvider(run.pilot)
    return run_parsl(run, parsl.HighThroughputExecutor(provider=provider, address="127.0.0.1"))


def run_dask_executor(run: Run) -> int:
    import dask.local

    graph = {("echo", index): (echo_value, index) for index in range(run.count)}
    with Executor(run.pilot) as executor:
        get_values = dask.base.get_scheduler(scheduler=executor)
        return count_right_values(get_values(graph, list(graph), chunksize=1))


def run_dask_cluster(run: Run) -> int:
    import distributed

    from nodelease.integrations.dask import NodeleaseCluster

    class CompletionCounter(distributed.SchedulerPlugin):
        def transition(self, key, start, finish, *args, **kwargs):
            if finish == "memory":
                run.count_completion(key)

    with NodeleaseCluster(run.pilot, host="127.0.0.1") as cluster, distributed.Client(cluster) as client:
        cluster.scheduler.add_plugin(CompletionCounter())
        futures = client.map(echo_value, range(run.count), pure=False, batch_size=1000)
        run.mark_submitted()
        return count_right_values(client.gather(futures))


def run_snakemake(run: Run, *options: str) -> int:
    Path("Snakefile").write_text(SNAKEFILE.format(count=run.count))
    options += ("--scheduler", "greedy", "--max-jobs-per-timespan", "10000/1s")  # As advised for many jobs.
    options += ("--scheduler-subsample", "500")
    subprocess.run([sys.executable, "-m", "snakemake", *options, "--quiet", "all"], check=True)
    return count_right_values(int(Path("out", str(index)).read_text()) for index in range(run.count))


def run_snakemake_executor(run: Run) -> int:
    return run_snakemake(run, "--executor", "nodelease", "--nodelease-pilot", run.pilot, "--jobs", "500")


def run_snakemake_local(run: Run) -> int:
    return run_snakemake(run, "--cores", str(run.slot_count))


# By name: the function, and the peer's modules, whose import is not timed.
INTERFACES = {
    "cli-array": (run_cli_array, []),
    "cli-file": (run_cli_file, []),
    "sdk": (run_sdk, []),
    "async-sdk": (run_async_sdk, []),
    "http": (run_http, []),
    "executor": (run_executor, []),
    "parsl-executor": (run_parsl_executor, ["parsl"]),
    "parsl-provider": (run_parsl_provider, ["parsl"]),
    "dask-executor": (run_dask_executor, ["dask"]),
    "dask-cluster": (run_dask_cluster, ["distributed"]),
    "snakemake": (run_snakemake_executor, []),
    # The peers alone, on the client's machine.
    "parsl-threads": (run_parsl_threads, ["parsl"]),
    "snakemake-local": (run_snakemake_local, []),
}
PEER_QUEUES = ("parsl-provider", "dask-cluster", "parsl-threads", "snakemake-local")
