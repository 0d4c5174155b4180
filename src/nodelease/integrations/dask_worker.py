"""The worker process of `NodeleaseCluster`. Its arguments are the scheduler's address and a signal number."""

import asyncio
import os
import signal
import sys

import distributed

CERTIFICATE_VARIABLE = "NODELEASE_DASK_CERTIFICATE"
KEY_VARIABLE = "NODELEASE_DASK_KEY"
CONNECT_TIMEOUT_S = 60


def format_worker_name(node: str, worker_id: int) -> str:
    return f"{node}-{worker_id}"


async def serve_until_signal(address: str, signal_number: int) -> None:
    certificate, key = os.environ.pop(CERTIFICATE_VARIABLE), os.environ.pop(KEY_VARIABLE)
    security = distributed.Security(
        require_encryption=True,
        tls_ca_file=certificate,
        tls_worker_cert=certificate,
        tls_worker_key=key,
        tls_client_cert=certificate,
        tls_client_key=key,
    )
    async with distributed.Worker(
        address,
        security=security,
        nthreads=int(os.environ["NODELEASE_SLOTS"]),
        name=format_worker_name(os.environ["NODELEASE_NODE"], int(os.environ["NODELEASE_TASK_ID"])),
        death_timeout=CONNECT_TIMEOUT_S,
    ) as worker:
        is_signalled = asyncio.Event()
        if signal_number not in (signal.SIGKILL, signal.SIGSTOP):
            asyncio.get_running_loop().add_signal_handler(signal_number, is_signalled.set)
        waits = [asyncio.create_task(is_signalled.wait()), asyncio.create_task(worker.finished())]
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        if is_signalled.is_set():
            await worker.close_gracefully()  # Copies its results to the other workers.


if __name__ == "__main__":
    asyncio.run(serve_until_signal(sys.argv[1], int(sys.argv[2])))
