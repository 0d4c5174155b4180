"""A process that cancels the apps of a workflow that has ended without `NodeleaseExecutor.shutdown`.

Its standard input has the key of each submission on one line, and reaches its end when the workflow does.
"""

import contextlib
import sys
import time

from nodelease.client.client import QueueClient
from nodelease.protocol.errors import NotFoundError, UnavailableError

KEYS_PER_REQUEST = 1000
IN_FLIGHT_TIMEOUT_S = 5.0  # For the pilot to accept the submission that the workflow was sending at its end.
OUTAGE_TIMEOUT_S = 600.0
RETRY_INTERVAL_S = 0.2


def cancel_submissions(client: QueueClient, pilot: str, keys: list[str]) -> list[str]:
    """Cancel the newest first, because the oldest have probably finished. Return the unknown keys."""
    known_keys: set[str] = set()
    for start in reversed(range(0, len(keys), KEYS_PER_REQUEST)):
        if id_ranges := client.find_task_keys(pilot, keys[start : start + KEYS_PER_REQUEST]):
            client.cancel_tasks(pilot, id_ranges.values())
            known_keys.update(id_ranges)
    return [key for key in keys if key not in known_keys]


def main(pilot: str, config_path: str | None = None) -> None:
    with QueueClient(config_path) as client, contextlib.suppress(NotFoundError):  # The pilot was deleted.
        keys = sys.stdin.read().split()
        ended_at_s = time.monotonic()
        while keys and (elapsed_s := time.monotonic() - ended_at_s) < OUTAGE_TIMEOUT_S:
            with contextlib.suppress(UnavailableError):
                keys = cancel_submissions(client, pilot, keys)
                if not keys or elapsed_s > IN_FLIGHT_TIMEOUT_S:
                    break
            time.sleep(RETRY_INTERVAL_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
