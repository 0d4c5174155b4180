"""Hypothesis fails a test if an example or its generation takes too much wall time, as on a busy machine."""

from hypothesis import HealthCheck, settings

UNTIMED_SETTINGS = settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
