import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MS = 60_000


@pytest.fixture(scope="module")
def launch_browser():
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("needs chromium on PATH; .ci/run installs it")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield lambda **options: playwright.chromium.launch(executable_path=executable_path, **options)


@pytest.fixture(scope="module")
def browser(launch_browser):
    return launch_browser()


@pytest.fixture
def create_page():
    """Return `create_page(browser, **options)`. An uncaught exception in a page fails the test."""
    pages, errors = [], []

    def create(browser, **options):
        pages.append(page := browser.new_page(locale="en-US", timezone_id="UTC", **options))
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: errors.append(error))
        return page

    yield create
    for page in pages:
        page.close()
    assert errors == []
