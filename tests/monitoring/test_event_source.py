"""A browser's own `EventSource`, with no code that reconnects."""

import os
import signal
from pathlib import Path

from playwright.sync_api import Page

from cluster import SMALL, Node, cluster, eventually, running

FOLLOW = """() => {
    window.frames_ = [];
    window.source = new EventSource("/v1/subscribe?signals=load");
    source.onmessage = (event) => frames_.push(JSON.parse(event.data).values.load);
}"""


def follow(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/healthz")
    page.evaluate(FOLLOW)
    eventually(lambda: page.evaluate("frames_") == [0])


def receives(page: Page, frames: list[int]) -> bool:
    assert page.evaluate("source.readyState != EventSource.CLOSED")
    return bool(page.evaluate("frames_") == frames)


def test_it_outlasts_a_loss_of_the_majority(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 2, SMALL) as [host, other]:
        follow(page, host)
        with page.expect_response(lambda response: "subscribe" in response.url):
            os.kill(other.pid, signal.SIGKILL)
        assert host.call("/v1/subscribe?signals=load")[0] == 503
        with running(*other.command):
            host.write("gw", {"a": 5})
            eventually(lambda: receives(page, [0, 5]))


def test_it_resumes_after_a_quiet_spell_that_is_longer_than_the_history(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL, "--set", "history_s=8") as [node]:
        follow(page, node)
        last_frame = node.settled("/v1/status")[1]["saved_wave"]
        eventually(lambda: node.settled("/v1/status")[1]["history_wave"] > last_frame)
        os.kill(node.pid, signal.SIGKILL)
        eventually(lambda: node.call("/healthz")[0] == 0)
        with running(*node.command):
            node.write("gw", {"a": 5})
            eventually(lambda: receives(page, [0, 5]))
