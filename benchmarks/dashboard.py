"""What the dashboard costs at a large size: the browser's drawing time, and urgent requests beside viewers.

The nodes are model agents. Requests with and without viewers alternate in blocks. It needs chromium on PATH.
"""

import contextlib
import gc
import multiprocessing
import random
import shutil
import sys
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from playwright.sync_api import Page, sync_playwright
from scale import THREAD_SWITCH_INTERVAL_S, start_local_site, summarize_times
from scale_run import PHASE_TIMEOUT_S, ScaleRun, wait_for_nodes

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.verify.workload import Workload

BLOCK_REQUEST_COUNT = 25
# Parses the present overview and draws its map, and returns the milliseconds of each frame.
DRAW_SCRIPT = """async () => {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const text = await (await fetch("dashboard/v1/overview", { headers })).text();
  const { updateMap } = await import("./node_map.js");
  const times = [];
  for (let index = 0; index < 30; index++) {
    const start = performance.now();
    updateMap(JSON.parse(text).nodes);
    document.body.offsetHeight;
    times.push(performance.now() - start);
    await new Promise(requestAnimationFrame);
  }
  return times;
}"""


@contextlib.contextmanager
def open_pages(config_path: Path) -> Iterator[list[Page]]:
    """Open the dashboard of each replica."""
    config = load_client_config(config_path)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        pages = [browser.new_page(ignore_https_errors=True) for _ in config.endpoints]
        for page, endpoint in zip(pages, config.endpoints, strict=True):
            page.goto(endpoint)
            page.fill("#token", config.token)
            page.get_by_role("button", name="Sign in").click()
            page.locator("#pilots td").first.wait_for()
        yield pages


def run_viewers(config_path: Path, is_open: Event, is_ended: Event) -> None:
    with open_pages(config_path):
        is_open.set()
        is_ended.wait()


@contextlib.contextmanager
def start_viewers(config_path: Path) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    is_open, is_ended = context.Event(), context.Event()
    process = context.Process(target=run_viewers, args=(config_path, is_open, is_ended))
    process.start()
    try:
        if not is_open.wait(PHASE_TIMEOUT_S):
            sys.exit("dashboard: the pages did not load")
        yield
    finally:
        is_ended.set()
        process.join()


def measure_answers(workload: Workload, node_count: int) -> list[float]:
    times_s = []
    for _ in range(BLOCK_REQUEST_COUNT):
        time.sleep(random.uniform(0.0, 0.2))  # Not in phase with the viewers.
        call = workload.request_urgent(node_count, duration_s=0.05, labels={"agent": "model"})
        times_s.append(call.answered_at_s - call.sent_at_s if call.status == "granted" else float("inf"))
    return times_s


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=10_000, help="of the whole cluster")
    parser.add_argument("--pilots", type=parse_count, default=100, help="pilots, of uneven size")
    parser.add_argument(
        "--request-nodes", type=parse_count, default=10, help="few, so that a delay stands out"
    )
    parser.add_argument(
        "--blocks", type=parse_count, default=12, help=f"of {BLOCK_REQUEST_COUNT} requests, of each kind"
    )
    parser.add_argument("--screenshot", type=Path, help="a PNG file to write")
    parser.set_defaults(slots=1, agents_per_process=500, gateways=0, fault_duration=0.0)
    options = parser.parse_args()
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.disable()
    with start_local_site(options) as site:
        with Client(site.config_path, timeout_s=PHASE_TIMEOUT_S) as client:
            wait_for_nodes(client, options.nodes)
        with Workload(site.config_path, site.evidence_directory, task_duration_s=600.0) as workload:
            ScaleRun(site.config_path, workload, options).fill_cluster()
            times_s: dict[str, list[float]] = {"without viewers": [], "with viewers": []}
            for _ in range(options.blocks):
                times_s["without viewers"] += measure_answers(workload, options.request_nodes)
                with start_viewers(site.config_path):
                    times_s["with viewers"] += measure_answers(workload, options.request_nodes)
            with open_pages(site.config_path) as [page, *_]:
                if options.screenshot:
                    page.screenshot(path=options.screenshot)
                draw_times_s = [time_ms / 1000 for time_ms in page.evaluate(DRAW_SCRIPT)]
            verdict = workload.finish(PHASE_TIMEOUT_S)
    print(f"gate: {verdict.format_summary()}")
    if verdict.is_passed:
        for title, values_s in times_s.items():
            print(f"seconds until the grant, {title}, of {len(values_s)}: {summarize_times(values_s)}")
        print(f"seconds to parse an overview and draw its map: {summarize_times(draw_times_s)}")
    return verdict.is_passed


if __name__ == "__main__":
    run_main(main)
