"""The limits on submissions and launches when the store fills."""

from nodelease.protocol.errors import RefusedError

# The rest of the store's quota is left to results and to handoffs.
MAX_STORE_USAGE_FRACTION = 0.6
# Between it and the limit above, the space is reserved for those whose open work is at most this share.
MAX_LARGE_SHARE_USAGE_FRACTION = 0.5
MAX_SMALL_SHARE = 0.01
MAX_UNRESERVED_SHARE = (
    0.001  # Of a pilot's writes that no reading shows yet. It reserves further submissions.
)
MAX_LAUNCH_USAGE_FRACTION = 0.9  # Above it no task starts, because each one adds its result to the store.
# A pilot with a large share of stored results starts no task above the first minus that share, or above the
# second if that is higher. So its uncounted results block no submission, and others' queues do not stop it.
MAX_RESULT_USAGE_FRACTION = 0.55
MAX_LARGE_RESULT_USAGE_FRACTION = 0.4
LAUNCH_USAGE_INTERVAL_S = 0.5
MAX_STORE_USAGE_AGE_S = 0.1  # Short, so that a flood cannot fill the rest between two readings.


def may_start_tasks(store_usage_fraction: float, result_share: float, pilot_count: int) -> bool:
    """`result_share` is the size of the pilot's results that no archive has taken, divided by the quota."""
    if (share := result_share * pilot_count) <= MAX_SMALL_SHARE:
        return store_usage_fraction <= MAX_LAUNCH_USAGE_FRACTION
    return store_usage_fraction <= max(MAX_RESULT_USAGE_FRACTION - share, MAX_LARGE_RESULT_USAGE_FRACTION)


def require_store_space(store_usage_fraction: float) -> None:
    if store_usage_fraction > MAX_STORE_USAGE_FRACTION:
        raise RefusedError(
            f"the store is at {store_usage_fraction:.0%} of store_quota_mb, and submissions are refused "
            f"above {MAX_STORE_USAGE_FRACTION:.0%}; ask an administrator to raise the quota"
        )


def require_small_share(store_usage_fraction: float, share: float, description: str) -> None:
    """`share` is the size of `description`, divided by `store_quota_mb`. In a flood, the usage lags it."""
    if max(store_usage_fraction, share) > MAX_LARGE_SHARE_USAGE_FRACTION and share > MAX_SMALL_SHARE:
        raise RefusedError(
            f"the store is above {MAX_LARGE_SHARE_USAGE_FRACTION:.0%} of store_quota_mb, and {description} "
            f"take more than {MAX_SMALL_SHARE:.0%} of it; submit again when some have ended"
        )


def require_pilot_share(store_usage_fraction: float, share: float, pilot_count: int) -> None:
    """A user's k-th pilot gets at most `MAX_SMALL_SHARE` / k, so 10,000 pilots still fit in the reserve."""
    if store_usage_fraction > MAX_LARGE_SHARE_USAGE_FRACTION and share * pilot_count > MAX_SMALL_SHARE:
        raise RefusedError(
            f"the store is above {MAX_LARGE_SHARE_USAGE_FRACTION:.0%} of store_quota_mb, and the pilot's "
            f"unfinished and recent tasks would take more than {MAX_SMALL_SHARE:.0%} of it divided by its "
            f"user's {pilot_count=}; submit fewer, wait until some have ended, or delete other pilots"
        )
