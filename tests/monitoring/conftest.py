import os
import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, ConsoleMessage, Page, expect, sync_playwright

from cluster import PATIENCE_S

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert path, "install chromium, or name it in CHROMIUM"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


def is_fault(line: ConsoleMessage) -> bool:
    return line.type == "error" and "Failed to load resource" not in line.text


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test if the page throws, breaks its content policy, or asks more than one host."""
    with browser.new_context(viewport={"width": 1280, "height": 900}, ignore_https_errors=True) as context:
        page = context.new_page()
        page.set_default_timeout(PATIENCE_S * 1000)
        faults: list[str] = []
        hosts: set[str] = set()
        page.on("pageerror", lambda error: faults.append(str(error)))
        page.on("console", lambda line: faults.append(line.text) if is_fault(line) else None)
        page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
        yield page
        assert faults == [] and len(hosts) == 1
