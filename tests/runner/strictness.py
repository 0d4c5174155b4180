"""Turns results that would hide a failure into failures."""

import pytest


def require_strict_xfail(item):
    for mark in item.iter_markers("xfail"):
        if not mark.kwargs.get("strict", True) or "raises" not in mark.kwargs:
            pytest.fail(f"{mark} must be strict, and must name its exception in `raises`", pytrace=False)


class SkipPlugin:
    """Fails each skipped test or module, unless the test has the mark `optional_kernel_feature`."""

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item):
        report = yield
        if not hasattr(report, "wasxfail") and not item.get_closest_marker("optional_kernel_feature"):
            self._fail_if_skipped(report)
        return report

    @pytest.hookimpl(wrapper=True)
    def pytest_make_collect_report(self):
        report = yield
        self._fail_if_skipped(report)
        return report

    @staticmethod
    def _fail_if_skipped(report):
        if report.skipped:
            report.outcome, report.longrepr = "failed", f"this suite permits no skip: {report.longrepr}"
