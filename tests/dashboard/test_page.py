"""The page in a browser, against a mock of the scheduler."""

import re
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from nodelease.protocol.resources import Loan
from tests.dashboard.support import (
    MOCK_ORIGIN,
    MOCK_TOKEN,
    MockScheduler,
    create_pilot,
    find_row,
    find_value,
    sign_in,
    submit_token,
)

PHONE = {"viewport": {"width": 390, "height": 800}, "has_touch": True, "is_mobile": True}


@pytest.fixture
def page(browser, create_page):
    return create_page(browser)


@pytest.fixture
def scheduler(page):
    return MockScheduler(page, {"tomo": 6, "zeolite": 2})


def test_loan_that_is_due_in_two_days_shows_its_date(page, scheduler):
    page.clock.set_fixed_time(now := datetime(2027, 1, 8, 15, 0, tzinfo=UTC))
    scheduler.overview.loans = [Loan("o1", "tomo", ["node000000"], now.timestamp() + 47 * 3600, "job:big")]
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#loans")).to_contain_text(re.compile(r"Jan 10, 02:00:00\sPM \(in 1d23h\)"))


@pytest.mark.parametrize(
    ("token", "expected"),
    [
        (f"\u201c{MOCK_TOKEN}\u201d", "Character 1 of the token is U+201C"),
        (f"{MOCK_TOKEN}\u200b", "Character 7 of the token is U+200B"),
        ("wrong", "The token is not accepted: it is unknown"),
    ],
)
def test_invalid_token_gets_an_error_and_the_form(page, scheduler, token, expected):
    sign_in(page, MOCK_ORIGIN, token)
    expect(page.get_by_role("alert")).to_contain_text(expected)
    page.reload()
    submit_token(page, f" {MOCK_TOKEN} ")
    expect(find_row(page, "pilots", "tomo")).to_be_visible()


def test_sign_out_leaves_no_token_and_no_data(page, scheduler):
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(find_row(page, "pilots", "tomo")).to_be_visible()
    with page.expect_event("load"):
        page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_have_value("")
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0
    assert "tomo" not in page.content()


def read_series(page):
    """Return the colour and the left edge of each series of the chart."""
    return page.eval_on_selector_all(
        "#chart path",
        "paths => Object.fromEntries("
        "paths.map(path => [path.dataset.key, [path.getAttribute('fill'), path.getBBox().x]]))",
    )


def test_chart_and_colours_survive_a_reload_and_an_outage_is_a_gap(page, scheduler):
    page.clock.install()
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#chart path")).to_have_count(2)
    scheduler.overview.owned_node_counts = {"pilot:argon": 6, "pilot:zeolite": 2}
    expect(page.locator("#chart path")).to_have_count(3)
    series = read_series(page)
    assert len({color for color, _ in series.values()}) == 3

    scheduler.is_down = True
    expect(page.locator("#alerts")).to_contain_text("This page shows the state of")
    page.clock.fast_forward(600_000)
    scheduler.is_down = False
    page.reload()
    expect(page.locator("#chart path")).to_have_count(3)
    assert {key: value[0] for key, value in read_series(page).items()} == {
        key: value[0] for key, value in series.items()
    }
    assert read_series(page)["pilot:tomo"][1] == 0
    is_outage_empty = page.evaluate(
        """() => {
          const gap = [...document.querySelectorAll("#chart .gap")].map((gap) => gap.getBBox())
            .find(({ width }) => width > 500);
          const point = new DOMPoint(gap.x + gap.width / 2, gap.height - 1);
          return [...document.querySelectorAll("#chart path")].every((path) => !path.isPointInFill(point));
        }"""
    )
    assert is_outage_empty


def test_label_of_a_node_follows_its_state(page, scheduler):
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    label = page.locator("#map-selection")
    expect(label).to_have_text("Select a node.")
    page.locator("#map").hover(position={"x": 5, "y": 5})
    expect(label).to_have_text("node000000: owned, pilot:tomo")
    scheduler.overview.nodes[0] = ("node000000", "quarantined", None, False)
    expect(label).to_have_text("node000000: quarantined")


def test_selection_and_focus_survive_updates(page, scheduler):
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    row = find_row(page, "pilots", "tomo")
    row.get_by_role("link").focus()
    row.get_by_text("6 of 6").select_text()
    scheduler.overview.pilots = [create_pilot("argon", 1), create_pilot("tomo", 6, running=1234)]
    expect(row).to_contain_text("1,234")
    expect(find_value(page, "Running tasks")).to_have_text("1,234")
    assert page.evaluate("getSelection().toString()") == "6 of 6"
    expect(row.get_by_role("link")).to_be_focused()


def test_keyboard_reaches_a_node(page, scheduler):
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    expect(page.locator("#map-selection")).to_have_text("Select a node.")
    page.get_by_role("button", name="Sign out").focus()
    for key in ("Tab", "ArrowRight", "ArrowRight", "ArrowRight", "ArrowLeft", "Enter"):
        page.keyboard.press(key)
    expect(page).to_have_url(f"{MOCK_ORIGIN}/#/nodes/node000001")


def test_touch_reaches_the_last_of_100000_nodes_on_a_phone(browser, create_page):
    page = create_page(browser, **PHONE)
    MockScheduler(page, {"tomo": 99_990, "zeolite": 10})
    sign_in(page, MOCK_ORIGIN, MOCK_TOKEN)
    label, node_map = page.locator("#map-selection"), page.locator("#map")
    expect(label).to_have_text("Select a region to zoom in.")
    assert page.evaluate("document.documentElement.scrollWidth") == PHONE["viewport"]["width"]
    for _ in range(3):  # The first cell of the last row.
        node_map.tap(position={"x": 0.5, "y": node_map.bounding_box()["height"] - 0.75})
    expect(label).to_contain_text("to 100,000 of 100,000")
    for _ in range(25):
        node_map.press("ArrowRight")
    expect(label).to_contain_text("node099999: owned, pilot:zeolite")
    for _ in range(2):
        page.get_by_role("button", name="Zoom out").tap()
    expect(label).to_have_text("node099999: owned, pilot:zeolite")
