"""What someone on shift does in a browser, on a running cluster."""

import getpass
import math
import re

import pytest
from playwright.sync_api import expect

from nodelease import ForbiddenError
from nodelease.client.config import load_client_config
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.tasks import TaskSpec
from nodelease.scheduler.api.output_tail import MAX_TAIL_BYTES, read_tail
from nodelease.verify.waiting import wait_until
from tests.administration.support import TIMEOUT_S, open_client, send_request
from tests.dashboard.support import find_row, find_value
from tests.dashboard.test_live_page import SLEEP, client, cluster, open_page

__all__ = ["client", "cluster", "open_page"]

pytestmark = pytest.mark.slow

IS_END_IN_VIEW = """(element) => {
    const range = document.createRange(), text = element.firstChild;
    range.setStart(text, text.length - 3);
    range.setEnd(text, text.length - 1);
    const line = range.getBoundingClientRect(), box = element.getBoundingClientRect();
    return line.top >= box.top && line.bottom <= Math.min(box.bottom + 1, innerHeight);
}"""


def test_user_extends_and_releases_only_her_own_request(cluster, client, open_page):
    secret, token = client.create_token(getpass.getuser(), "urgent")
    with open_client(cluster, secret) as own_client:
        own_client.request_urgent(SLEEP, id="scan", nodes=1, deadline_s=60, walltime_s=600)
    viewer_page, page = (
        open_page(cluster, client.create_token("nobody", "viewer")[0]),
        open_page(cluster, secret),
    )
    for each_page in (viewer_page, page):
        each_page.get_by_role("link", name="scan", exact=True).click()
        expect(find_value(each_page, "State")).to_have_text("running")
    expect(viewer_page.locator(".actions button")).to_have_count(0)
    page.get_by_label("Further minutes").fill("999999")
    page.get_by_role("button", name="Extend").click()
    expect(page.locator(".actions")).to_contain_text(re.compile("Refused: .*limit"))
    page.get_by_label("Further minutes").fill("5")
    page.get_by_role("button", name="Extend").click()
    expect(find_value(page, "Walltime")).to_have_text("15m")
    page.once("dialog", lambda dialog: dialog.dismiss())
    page.get_by_role("button", name="Release").click()
    assert client.get_urgent("scan").state == "running"
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Release").click()
    expect(find_value(page, "State")).to_have_text("cancelled")
    assert [e.kind for e in client.list_events() if e.token_id == token.id] == [
        "submitted",
        "extended",
        "cancelled",
    ]


def test_change_is_repeated_until_a_leader_answers(cluster, client, open_page):
    client.request_urgent(SLEEP, id="failover", nodes=1, deadline_s=60, walltime_s=600)
    page = open_page(cluster, load_client_config(cluster.client_config_path).token)
    page.get_by_role("link", name="failover", exact=True).click()
    error = {"error": "unavailable", "message": "this replica knows no leader"}
    page.route("**/extend", lambda route: route.fulfill(status=503, json=error), times=1)
    page.get_by_role("button", name="Extend").click()
    expect(page.locator(".actions [role=status]")).to_have_text("Extended.")
    assert client.get_urgent("failover").walltime_s == 1200
    client.release_urgent("failover")


def test_other_page_cannot_release_a_request(cluster, client, open_page):
    config = load_client_config(cluster.client_config_path)
    client.request_urgent(SLEEP, id="target", nodes=1, deadline_s=60, walltime_s=600)
    page, target = open_page(cluster), "/dashboard/v1/urgent/target/release"
    expect(find_row(page, "requests", "target")).to_be_visible()
    page.route("https://other.test/", lambda route: route.fulfill(body="<p>", content_type="text/html"))
    page.goto("https://other.test/")  # In the tab that has signed in.
    page.set_content(f'<form method="POST" action="{config.endpoints[0]}{target}"></form>')
    with page.expect_response(f"**{target}") as response:
        page.evaluate("document.forms[0].submit()")
    assert response.value.status == 401
    address = config.endpoints[0].removeprefix("https://")
    assert send_request(cluster, address, "POST", target, headers={"Origin": "https://other.test"})[0] == 403
    assert send_request(cluster, address, "POST", "/dashboard/v1/nodes/drain", {"nodes": []})[0] == 405
    assert client.get_urgent("target").state == "running"
    assert send_request(cluster, address, "POST", target, source_address="127.0.0.7")[0] == 200
    assert [
        e.source_address for e in client.list_events() if (e.kind, e.owner) == ("cancelled", "urgent:target")
    ] == ["127.0.0.7"]


def test_failed_task_opens_at_its_last_error_and_has_its_earlier_attempts(cluster, client, open_page):
    client.start_pilot("failing", 1)
    script = 'seq 100000; seq 12000000 >&2; echo "error in attempt $NODELEASE_ATTEMPT" >&2; exit 3'
    client.submit_tasks("failing", [TaskSpec(command=("sh", "-c", script), retries=1)])
    client.wait_for_tasks("failing", timeout_s=TIMEOUT_S)
    page = open_page(cluster)
    page.get_by_role("link", name="failing", exact=True).click()
    page.locator("#tasks").get_by_role("link", name="1", exact=True).click()
    output = page.locator('pre[data-key*="stderr"]')
    expect(output).to_contain_text("12000000\nerror in attempt 2")
    expect(page.locator("pre")).to_have_count(2)
    assert output.evaluate(IS_END_IN_VIEW)
    page.locator("#attempts").get_by_role("link", name="1", exact=True).click()
    expect(output).to_contain_text("error in attempt 1")
    client.purge_tasks("failing", None)


def test_output_of_a_running_task_is_followed(cluster, client, open_page, tmp_path):
    client.start_pilot("running", 1)
    script = f"seq 3000000; until [ -e {tmp_path}/next ]; do sleep 0.1; done; seq 100; echo later; sleep 600"
    client.submit_tasks("running", [["sh", "-c", script]])
    page = open_page(cluster)
    page.goto(f"{page.url.partition('#')[0]}#/pilots/running/1")
    output = page.locator('pre[data-key*="stdout"]')
    expect(output).to_contain_text("2999999\n3000000")
    (tmp_path / "next").touch()
    expect(output).to_contain_text(re.compile(r"3000000\n1\n2\n.*100\nlater", re.DOTALL))
    assert output.evaluate(IS_END_IN_VIEW)


def test_failed_request_opens_on_the_rank_that_failed(cluster, client, open_page):
    script = 'echo "this is rank $NODELEASE_RANK"; [ $NODELEASE_RANK = 2 ] && exit 3; sleep 600'
    client.request_urgent(
        ["sh", "-c", script], id="broken", nodes=3, deadline_s=60, walltime_s=600, kill_on_failure=True
    )
    client.wait_for_urgent("broken", timeout_s=TIMEOUT_S)
    page = open_page(cluster)
    page.get_by_role("link", name="broken", exact=True).click()
    expect(page.locator("pre")).to_have_text("this is rank 2")
    page.locator("#ranks").get_by_role("link", name="1", exact=True).click()
    expect(page.get_by_role("heading", name="Output of rank 1")).to_be_visible()


def test_request_above_the_quota_has_a_row_and_a_page_with_its_reason(cluster, client, open_page):
    secret, _ = client.create_token("nobody", "urgent", urgent_node_quota=1)
    with open_client(cluster, secret) as own_client, pytest.raises(ForbiddenError) as error:
        own_client.request_urgent(SLEEP, id="large", nodes=2, deadline_s=60, walltime_s=60)
    page = open_page(cluster, secret)
    expect(find_row(page, "requests", "large")).to_contain_text(re.compile("rejected.*quota"))
    page.get_by_role("link", name="Urgent", exact=True).click()
    page.get_by_role("link", name="large", exact=True).click()
    expect(find_value(page, "Reason")).to_have_text(str(error.value))
    with open_client(cluster, client.create_token("daemon", "urgent")[0]) as other_client:
        assert other_client.get_overview().rejections == []


def test_pilot_whose_tasks_all_wait_opens_on_them(cluster, client, open_page):
    client.submit_job(SLEEP, id="holder", nodes=3, walltime_s=600)
    client.start_pilot("waiting", 1)
    client.submit_tasks(
        "waiting", [TaskSpec(command=("true",), key="first"), TaskSpec(command=("true",), after=("first",))]
    )
    wait_until(lambda: client.get_task_summary("waiting").is_pilot_active, TIMEOUT_S, "the first allocation")
    page = open_page(cluster)
    page.get_by_role("link", name="waiting", exact=True).click()
    for task_id in (1, 2):
        expect(find_row(page, "tasks", task_id)).to_contain_text(
            client.get_task("waiting", task_id).explanation[:20]
        )


@pytest.mark.parametrize("chunk_bytes", [2**16, 2**20])
@pytest.mark.parametrize("size", [0, 5, 2**16, 2**20, 2**20 + 1, 9 * 2**20 + 7, 10**9 + 3, 10**12])
def test_tail_of_any_log_takes_few_reads(size, chunk_bytes):
    offsets, pattern = [], bytes(range(251)) * (2**20 // 251 + 2)

    async def read_chunk(offset):
        offsets.append(offset)
        return pattern[offset % 251 :][: max(0, min(chunk_bytes, size - offset))]

    data, end = run_synchronously(read_tail(read_chunk, 0))
    assert len(offsets) <= 5 + 2 * math.log2(1 + size / 2**16)
    assert (data, end) == (run_synchronously(read_chunk(max(0, size - MAX_TAIL_BYTES))), size)
