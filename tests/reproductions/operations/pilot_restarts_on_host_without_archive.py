"""A pilot restarts forever on the one service host that cannot read its archived tasks.

Steps: a pilot's results move to `archive_directory`. service1 then restarts with an empty directory in its
    place, as after a failed mount, and service2 has the shared one. The user reads the results. In the
    control run, service1 has the shared directory too.
Promise: TASK-11 (results stay readable), OWN-14.
Expected: the pilot moves to service2, and answers.
Got: its process exits on service1 once a second, and every call ends with `unavailable`.
Cause: `apply_service_report` in scheduler/owners/incarnations.py avoided a host only if the process had never
    renewed its lease, which it does before it reads its queue.
"""

import sys
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import archive_results, call_or_none, start_site
from support import Result, poll_until, read_words, require_control, run_reproduction, wait_until


def check_results(is_mounted):
    with start_site(1, slots=4, store_count=1, service_count=2) as site:
        archive_results(site, "tomo")
        site.stop_daemons(site.services)
        Path("empty").mkdir()
        Path("unmounted.toml").write_text(site.config_path.read_text().replace('"archive"', '"empty"'))
        (log_path := site.get_data_directory("service1") / "pilot-tomo.log").unlink(missing_ok=True)
        with mock.patch.object(site, "config_path", site.config_path if is_mounted else "unmounted.toml"):
            site.start_daemon("service1")
        wait_until(lambda: read_words(log_path), "the pilot had started on service1", 60)
        site.start_daemon("service2")
        summary = poll_until(lambda: call_or_none(site.client.get_task_summary, "tomo"), 60)
        return Result(summary is not None, f"with {is_mounted=}, the pilot has answered with {summary=}")


def check_failover():
    require_control(check_results(is_mounted=True))
    return check_results(is_mounted=False)


run_reproduction(check_failover)
