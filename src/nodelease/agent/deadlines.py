"""The times of a node that depend on each other. An import fails if they contradict each other."""

import itertools

from nodelease.protocol.node import LOG_WAIT_TIMEOUT_S

# A containment that was asked to close is destroyed after this long, unless its supervisor is starved.
CLOSE_TIMEOUT_S = 2.0
MAX_CLOSE_EXTENSION_COUNT = 14  # A starved supervisor gets `CLOSE_TIMEOUT_S` again at most this often.
MAX_CLOSE_EXTENSION_S = MAX_CLOSE_EXTENSION_COUNT * CLOSE_TIMEOUT_S
EXIT_PROGRESS_TIMEOUT_S = 60.0  # A revoked node whose killed processes make no progress this long is faulty.

# From this long before the kernel timer, the keeper resumes a stopped supervisor.
RESUME_LEAD_S = 1.5
# Unless the supervisor runs within this time before the kernel timer, the command may have exited in time.
STALL_TOLERANCE_S = 1.0
# The agent closes the containment this long before the kernel timer would, so that output is collected.
ORDERLY_END_LEAD_S = 0.1
KEEPER_POLL_INTERVAL_S = ORDERLY_END_LEAD_S / 4
MAX_SIGNAL_DELAY_S = ORDERLY_END_LEAD_S / 2  # For the preparation of a large task's exit.

# The outcomes of a close are sent together, unless a process takes longer than this to die.
CLOSE_BATCH_S = 0.25
NOTICE_BATCH_S = 0.1  # The same for the notice of a Revoke.
# What a handoff does not need waits for the next Grant, but no longer than the keeper sleeps after a close.
MAX_DEFERRAL_S = CLOSE_TIMEOUT_S - RESUME_LEAD_S
COMMAND_START_DELAY_S = MAX_DEFERRAL_S / 2  # It then waits this long for the start of the first commands.

# After this time, the sync of a rank's log delays neither the end of its grant nor a restarted agent.
SLOW_LOG_THRESHOLD_S = 2.0
PENDING_EXIT_DELAY_S = 0.25  # After this time, that sync no longer keeps the node from its next owner.
# The exit code of a rank waits at most this long for its log, which is then recorded as incomplete.
RANK_LOG_TIMEOUT_S = 10.0

# The spool of a holder job ends with the job, so its stopping agent waits this long for its pilots.
CONFIRMATION_TIMEOUT_S = 5.0
# From a holder's leave time until the kernel kills its agent, and with it every task.
HOLDER_EXIT_TIMEOUT_S = CLOSE_TIMEOUT_S + CONFIRMATION_TIMEOUT_S


def require_increasing(**times_s: float) -> None:
    for (name, time_s), (next_name, next_time_s) in itertools.pairwise(times_s.items()):
        if time_s >= next_time_s:
            raise ValueError(f"{name}={time_s:g} must be less than {next_name}={next_time_s:g}")


require_increasing(
    orderly_end_lead_s=ORDERLY_END_LEAD_S,
    stall_tolerance_s=STALL_TOLERANCE_S,
    resume_lead_s=RESUME_LEAD_S,
    close_timeout_s=CLOSE_TIMEOUT_S,
    longest_close_s=CLOSE_TIMEOUT_S + MAX_CLOSE_EXTENSION_S,
    exit_progress_timeout_s=EXIT_PROGRESS_TIMEOUT_S,
)
require_increasing(
    notice_batch_s=NOTICE_BATCH_S, two_close_batches_s=2 * CLOSE_BATCH_S, close_timeout_s=CLOSE_TIMEOUT_S
)
require_increasing(
    pending_exit_delay_s=PENDING_EXIT_DELAY_S,
    slow_log_threshold_s=SLOW_LOG_THRESHOLD_S,
    rank_log_timeout_s=RANK_LOG_TIMEOUT_S,
    log_wait_timeout_s=LOG_WAIT_TIMEOUT_S,
)
