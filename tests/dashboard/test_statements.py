"""What the page states about runs, owners and output, against a mock of the scheduler."""

import re
import time
from email.utils import formatdate

import pytest
from playwright.sync_api import expect

from nodelease.protocol.history import Usage, UsageReport
from nodelease.protocol.resources import Event, Loan, Principal, Rank, Reservation, UrgentRequest
from tests.dashboard.support import MOCK_ORIGIN, MOCK_TOKEN, MockScheduler, find_row, find_value, sign_in


@pytest.fixture
def page(browser, create_page):
    return create_page(browser)


@pytest.fixture
def scheduler(page):
    return MockScheduler(page, {"tomo": 6, "zeolite": 2})


def open_request(page, scheduler, **fields):
    defaults = {
        "id": "scan",
        "user": "alice",
        "state": "failed",
        "status": "granted",
        "requested_node_count": 3,
        "nodes": [],
        "argv": ("true",),
        "walltime_s": 9.0,
        "reason": None,
        "submit_time": 1.0,
        "ranks": [],
        "start_time": None,
        "end_time": None,
        "secured_node_count": 3,
        "deadline_time": 2.0,
        "timeline": {},
        "reclaimed_node_counts": {},
        "estimated_waste_slot_s": 0.0,
    }
    scheduler.resources["urgent/scan"] = UrgentRequest(**defaults | fields)
    sign_in(page, f"{MOCK_ORIGIN}/#/urgent/scan", MOCK_TOKEN)


def test_user_sees_whose_tasks_and_which_nodes_are_counted(page, scheduler):
    scheduler.overview.principal = Principal("alice", "urgent")
    scheduler.overview.status.urgent_booked_node_count = 3
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(find_value(page, "Your running tasks")).to_have_text("8")
    expect(page.locator("#figures")).to_contain_text("3 booked for later")


def test_legend_counts_each_node_once_and_links_the_exact_owner(page, scheduler):
    scheduler.overview.owned_node_counts = {"pilot:tomo": 6, "urgent:scan": 2}
    scheduler.overview.leaving_node_counts = {"pilot:tomo": 1}
    scheduler.overview.status.node_counts = {"owned": 7, "quarantined": 1}
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#legend li")).to_have_text(["urgent:scan 2", "pilot:tomo 5", "quarantined 1"])
    expect(page.get_by_role("link", name="urgent:scan")).to_have_attribute("href", "#/urgent/scan%40")


def test_present_pilots_have_distinct_colors(page, scheduler):
    scheduler.overview.owned_node_counts = {"pilot:tomo": 6, "pilot:zeolite": 2} | {
        f"pilot:p{n}": 1 for n in range(6)
    }
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#legend li")).to_have_count(8)
    scheduler.overview.owned_node_counts = {"pilot:tomo": 6, "pilot:zeolite": 2, "pilot:ninth": 1}
    expect(page.locator("#legend li")).to_have_count(3)
    assert len({swatch.get_attribute("fill") for swatch in page.locator("#legend rect").all()}) == 3


def test_ranks_are_numbered_as_in_the_reason_and_free_nodes_have_no_return(page, scheduler):
    ranks = [Rank(index, f"n{index}", "exited", int(index == 2)) for index in range(3)]
    open_request(page, scheduler, ranks=ranks, ranks_per_node=2, nodes=["n0", "n1", "n2"])
    expect(find_row(page, "ranks", "4-5")).to_contain_text("n2")
    expect(page.get_by_role("heading", name="Return of the nodes")).to_have_count(0)


@pytest.mark.parametrize(
    ("state", "expected_text"),
    [("cancelled", "cancelled before its grant"), ("refused", "refused; 3 nodes could be secured")],
)
def test_answer_without_a_grant(page, scheduler, state, expected_text):
    open_request(page, scheduler, state=state, status="refused")
    expect(find_value(page, "Answer")).to_have_text(expected_text)


def test_end_of_a_long_output_is_shown_and_read_once(page, scheduler):
    scheduler.resources["urgent/scan/logs"] = b"line\n" * 600_000 + b"the error"
    open_request(page, scheduler, ranks=[Rank(0, "n0", "exited", 1)])
    expect(page.locator("pre")).to_contain_text("the error")
    scheduler.resources["urgent/scan/logs"] += b" goes on"
    expect(page.locator("pre")).to_contain_text("the error goes on")
    assert scheduler.read_offsets.count(0) == 1


def test_cut_list_of_events_says_so(page, scheduler):
    scheduler.resources["events"] = [Event(n, 1.0, "granted", None, [], None, "") for n in range(200)]
    sign_in(page, f"{MOCK_ORIGIN}/#/events", MOCK_TOKEN)
    expect(page.locator("#page")).to_contain_text("These are the newest 200")


def test_due_time_follows_the_clock_of_the_scheduler(page, scheduler):
    server_time = time.time() + 600
    scheduler.headers = {"Date": formatdate(server_time, usegmt=True)}
    scheduler.overview.loans = [Loan("o1", "tomo", ["node000000"], server_time + 3630, "job:big")]
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#loans")).to_contain_text("(in 1h)")


def test_long_output_opens_at_its_last_line_and_claims_no_end(page, scheduler):
    scheduler.resources["urgent/scan/logs"] = b"line\n" * 20_000 + b"the latest"
    open_request(page, scheduler, state="running", ranks=[Rank(0, "n0", "running", None)])
    expect(page.locator("pre")).to_contain_text("the latest")
    hidden_height = page.locator("pre").evaluate("""(element) => {
        const range = document.createRange();
        range.selectNodeContents(element);
        return range.getBoundingClientRect().bottom - element.getBoundingClientRect().bottom;
    }""")
    assert hidden_height <= 1
    expect(page.locator("#page")).to_contain_text("The last 65,536 of the 100,010 bytes written so far.")
    expect(page.locator("#page")).not_to_contain_text("the end")


def test_rank_on_a_quarantined_node_is_marked_and_listed_first(page, scheduler):
    ranks = [Rank(index, f"n{index}", "running", None) for index in range(12)]
    ranks[11].quarantine_reason = "its agent has disconnected"
    open_request(page, scheduler, state="running", ranks=ranks)
    row = page.locator("#ranks tbody tr").first
    expect(row).to_contain_text("n11quarantined, last known as running")
    expect(row).to_contain_text("its agent has disconnected")


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("scan", "jobs/scan"),
        ("job:scan", "jobs/scan@"),
        ("urgent:scan@bob", "urgent/scan@bob"),
        ("pilot:tomo", "pilots/tomo"),
    ],
)
def test_search_finds_an_owner_as_the_page_writes_it_and_follows_its_state(page, scheduler, name, path):
    scheduler.resources[path] = {"state": "queued"}
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    page.locator("#search input").fill(name)
    page.locator("#search input").press("Enter")
    expect(page.locator("#page")).to_contain_text(f"{name}: queued")
    scheduler.resources[path] = {"state": "running"}
    expect(page.locator("#page")).to_contain_text(f"{name}: running")
    del scheduler.resources[path]
    expect(page.locator("#page")).to_contain_text("No node, pilot")
    expect(page.locator("#page")).not_to_contain_text("running")


def test_work_of_workers_is_not_shown_as_zero(page, scheduler):
    fields = {"kind": "pilot", "pilot": "tomo", "worker_slot_s": 9.0, "killed_worker_count": 1}
    usage = Usage(user="alice", measured_killed_slot_s=7200.0, **fields)
    scheduler.resources["usage"] = UsageReport(1.0, 2.0, [], [usage])
    sign_in(page, f"{MOCK_ORIGIN}/#/usage", MOCK_TOKEN)
    expect(find_row(page, "usage", "alice")).to_contain_text("not measuredat least 2.00")
    scheduler.resources["pilots/tomo"] = pilot = scheduler.overview.pilots[0]
    pilot.worker_slot_s, pilot.killed_worker_count = 9.0, 1
    page.get_by_role("link", name="pilot:tomo").click()
    expect(find_value(page, "Work lost")).to_have_text("not measured")


def test_repeated_local_time_has_its_offset(browser):
    with browser.new_page(locale="en-US", timezone_id="Europe/Berlin") as page:
        times = [1856392200.0 + 3600 * hours for hours in range(-1, 3)]  # 01:30 to 03:30 on 2028-10-29.
        events = [Event(index, time, "granted", None, [], None, "") for index, time in enumerate(times)]
        MockScheduler(page, {}).resources["events"] = events
        sign_in(page, f"{MOCK_ORIGIN}/#/events", MOCK_TOKEN)
        expected_texts = (r"03:30:00\sAM$", r"GMT\+1$", r"GMT\+2$", r"01:30:00\sAM$")
        expect(page.locator("#events td:nth-child(2)")).to_have_text([re.compile(t) for t in expected_texts])


def test_interrupted_run_is_not_shown_as_failed(page, scheduler):
    open_request(page, scheduler, is_interrupted=True)
    scheduler.resources["urgent/scan"].state = "failed"  # As in the scheduler's JSON.
    page.reload()
    expect(find_value(page, "State")).to_have_text("interrupted")


def test_overview_states_a_shortage_and_the_condition_of_its_available_nodes(page, scheduler):
    fields = {"name": "shift", "user": "alice", "state": "active", "node_count": 8, "used_node_count": 0}
    fields |= {"start_time": 1.0, "end_time": 2.0, "labels": {}, "gpus": 0, "memory_mb": 0}
    scheduler.overview.reservations = [Reservation(**fields, missing_node_count=3)]
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator(".error", has_text="active, lacks 3")).to_be_visible()
    expect(page.locator("#figures")).to_contain_text("for a short request, now")


def test_request_does_not_hold_a_node_that_it_has_lost(page, scheduler):
    scheduler.resources["urgent/scan/returns"] = []
    ranks = [Rank(0, "n1", "running", None), Rank(1, "n2", "lost", None)]
    fields = {
        "nodes": ["n1", "n2"],
        "ranks": ranks,
        "lost_node_count": 1,
        "reclaimed_node_counts": {"tomo": 2},
    }
    open_request(page, scheduler, state="running", **fields)
    expect(page.get_by_text("The recent events name no next owner.")).to_be_visible()
    scheduler.overview.requests = [scheduler.resources["urgent/scan"]]
    page.goto(f"{MOCK_ORIGIN}/#/")
    expect(page.get_by_text("3 of 3, 1 lost")).to_be_visible()
