"""Settings that keep Hypothesis independent of the machine's speed and of earlier tests."""

from hypothesis import HealthCheck, settings
from hypothesis.internal.constants_ast import Constants

# By default, a test fails if an example or its generation takes too much wall time.
# The parent is explicit, because with `CI` set Hypothesis loads a profile that ignores `--seed`.
UNTIMED_SETTINGS = settings(
    settings.get_profile("default"),
    database=None,
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
)


def replace_local_constants(monkeypatch, collect_constants=Constants):
    """By default, Hypothesis draws constants from all imported modules, which depend on earlier tests."""
    providers = "hypothesis.internal.conjecture.providers"
    monkeypatch.setattr(f"{providers}._get_local_constants", collect_constants)
    monkeypatch.setattr(f"{providers}.CONSTANTS_CACHE", {})
