"""Which suite runs a test. `ci` contains `quick`, and every other test is in `release`."""

import pytest

from tests.slow import is_slow

SUITES = ("quick", "ci", "release")
# Their tests need root and the programs that .ci/run installs.
SLOW_PREFIXES = ("tests/reproductions/", "tests/peers/")
RELEASE_PREFIXES = ("tests/fault_harness/", "tests/operations/")
SLOW_TIMEOUT_S = 900  # A batch of seeds takes one minute on an idle core, and up to five on a shared one.
# For a pytest that a test starts. One that deletes its numbered directory frees the number, and at its exit
# removes the lock of the next one with that number, whose directory a third one then deletes.
NESTED_OPTIONS = ("-p", "no:cacheprovider", "-o", "tmp_path_retention_policy=all")


def find_suite(item):
    """Return the smallest suite that contains `item`. A mark overrides the default of its directory."""
    if item.get_closest_marker("release"):
        return "release"
    if item.get_closest_marker("slow"):
        return "ci"
    if item.nodeid.startswith(RELEASE_PREFIXES):
        return "release"
    return "ci" if item.nodeid.startswith(SLOW_PREFIXES) or is_slow(item.nodeid) else "quick"


def select_suite(config, items, suite):
    """Mark each item with its suite, and keep those of `suite`, or all if it is None."""
    selected, deselected = [], []
    for item in items:
        item_suite = find_suite(item)
        if item_suite != "quick":
            item.add_marker(pytest.mark.slow if item_suite == "ci" else pytest.mark.release)
        if item_suite == "ci" and not item.get_closest_marker("timeout"):
            item.add_marker(pytest.mark.timeout(SLOW_TIMEOUT_S))
        is_selected = suite in (None, item_suite) or (suite, item_suite) == ("ci", "quick")
        (selected if is_selected else deselected).append(item)
    config.hook.pytest_deselected(items=deselected)
    items[:] = selected
