"""The page never calls a cluster healthy on old news."""

import os
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from playwright.sync_api import Page, expect

from cluster import SMALL, WAVEFRONT, cluster, eventually

SLOW = {
    "sources": [{"name": "in"}],
    "reactors": [{"name": "slow", "kind": "digest", "inputs": ["in"], "params": {"rounds": 2**32 - 1}}],
}


def test_outputs_stall_while_waves_are_saved(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SLOW, "--set", "reactor_timeout_ms=600000") as [node]:
        page.goto(node.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        node.write("gw", {"in": 1})
        expect(page.locator("#verdict")).to_have_text("Outputs stalled")
        expect(page).to_have_title(re.compile("stalled"))
        expect(page.locator("#age .bad")).to_have_text(re.compile(r"\d\.\d"))
        expect(page.locator("#verdict")).to_have_text("Healthy")


def test_no_node_is_healthy_while_another_refuses_most_writes(page: Page, tmp_path: Path) -> None:
    # Each batch takes a while to run, so the leader makes the next ones wait.
    graph = SLOW | {"reactors": [{"name": "slow", "kind": "digest", "inputs": ["in"], "params": {"rounds": 2 * 10**8}}]}
    settings = ["--set", "queue_bytes=1", "--set", "reactor_timeout_ms=600000"]
    with cluster(tmp_path, 3, graph, *settings) as [leader, busy, idle]:
        page.goto(idle.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        is_over = threading.Event()

        def flood(writer: int) -> None:
            seq = 1
            while not is_over.is_set():
                updates = [{"source": "in", "value": 2**60 + 100 * seq + writer}] * 2000
                seq += busy.call("/v1/write", {"writer": f"w{writer}", "seq": seq, "updates": updates})[0] == 200

        with ThreadPoolExecutor(32) as pool:
            try:
                pool.map(flood, range(32))
                problem = f"The cluster is behind: {busy.name} has just refused"
                expect(page.locator("#trouble")).to_contain_text(problem)
                assert page.locator("#verdict").inner_text() != "Healthy"
                eventually(lambda: problem in leader.call("/v1/status")[1])
            finally:
                is_over.set()
        expect(page.locator("#verdict")).to_have_text("Healthy")


def test_a_frozen_node_is_healthy_for_under_two_seconds(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        page.clock.install()
        page.goto(node.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        os.kill(node.pid, signal.SIGSTOP)
        try:
            # The page's clock, so that the machine's speed does not matter. An answer may be on its way.
            page.wait_for_timeout(200)
            page.clock.run_for(1600)
            assert page.locator("#verdict").inner_text() == "No answer"
        finally:
            os.kill(node.pid, signal.SIGCONT)
        expect(page.locator("#verdict")).to_have_text("Healthy")


def test_a_hidden_tab_gives_no_verdict(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        page.goto(node.url)
        expect(page).to_have_title("Healthy · Wavefront")
        page.evaluate("Object.defineProperty(document, 'hidden', {value: true})")
        expect(page).to_have_title("Paused · Wavefront")


def test_a_revoked_token_ends_the_verdict(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL, "--tls") as [node]:
        page.goto(node.url.replace("http:", "https:"))
        page.get_by_label("Token").fill((tmp_path / "keys/reader.token").read_text().strip())
        page.get_by_role("button", name="Use token").click()
        expect(page.locator("#verdict")).to_have_text("Healthy")
        subprocess.run([WAVEFRONT, "keys", "revoke", tmp_path / "keys", "reader"], check=True)
        expect(page.locator("#verdict")).to_have_text("Needs a token")
        expect(page.locator("#login-cause")).to_have_text("That token is unknown or revoked.")
        expect(page.locator("#figures")).to_have_class("stale")


def test_evicted_nodes_are_shown_until_they_are_dismissed(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 5, SMALL, "--set", "evict_after_s=2") as [host, _, _, *doomed]:
        page.goto(host.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        for node in doomed:
            os.kill(node.pid, signal.SIGKILL)
        expect(page.locator("[data-state=evicted]")).to_have_count(2)
        expect(page.locator("#verdict")).to_have_text("Degraded")
        expect(page.locator("#up")).to_have_text("3of 5")
        expect(page.locator("#trouble")).to_contain_text("wavefront dismiss")
        eventually(lambda: "wavefront_nodes_evicted 2" in host.call("/metrics")[1])

        assert host.settled("/v1/dismiss", {"node": "*"})[0] == 200
        expect(page.locator("#verdict")).to_have_text("Healthy")
        expect(page.locator("#up")).to_have_text("3of 3")
