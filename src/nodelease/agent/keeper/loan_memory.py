"""Ends a loan before its kernel timer, if its tasks have allocated more than the agent has allowed for."""

from nodelease.agent.teardown.memory import MIN_PROCESS_BYTES, read_anonymous_bytes, read_small_page_bytes
from nodelease.linux import iterate_descendants

EXIT_BYTES_PER_S = 5 * 2**30  # In small pages, on one core; see journal/heavy-victims.md.
MIN_CHECK_INTERVAL_S = 0.25
SLACK_FRACTION = 0.1  # The time until the next check. Tasks can allocate several times as fast as they exit.


def get_next_check_time(supervisor_pid: int, return_at_s: float, now_s: float) -> float | None:
    """Return None if the supervisor's descendants must be killed now to have exited by `return_at_s`."""
    max_bytes = (return_at_s - now_s - MIN_CHECK_INTERVAL_S) * EXIT_BYTES_PER_S
    if (byte_count := read_small_page_bytes()) > max_bytes:  # That of the whole machine is cheaper to read.
        sizes_bytes = map(read_anonymous_bytes, iterate_descendants(supervisor_pid))
        byte_count = min(byte_count, sum(size for size in sizes_bytes if size >= MIN_PROCESS_BYTES))
        if byte_count > max(max_bytes, 0):
            return None
    slack_s = (max_bytes - byte_count) / EXIT_BYTES_PER_S
    return now_s + max(MIN_CHECK_INTERVAL_S, SLACK_FRACTION * slack_s)
