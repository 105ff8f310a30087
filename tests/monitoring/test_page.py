"""The page at `/`, in a real browser."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from cluster import SMALL, WAVEFRONT, Node, alarm, cluster, eventually, running

MARKUP = '<img src=x onerror="alert(1)"> & #?=+%20 ø'
LARGEST = 2**63 - 1
# 46,000 signals. One has 2,000 inputs, and one 2,000 readers.
LARGE = {
    "sources": [{"name": name} for name in [MARKUP, "hot", "big", *(f"meter/{n}" for n in range(43_992))]],
    "reactors": [
        {"name": "wide", "kind": "sum", "inputs": [f"meter/{n}" for n in range(2000)]},
        {"name": "double", "kind": "sum", "inputs": ["big", "big"]},
        *(alarm(f"hot/{n}/alarm", "hot") for n in range(2000)),
        alarm("wide/alarm", "wide"),
        alarm("double/alarm", "double"),
        alarm(f"<b>{MARKUP}</b>", MARKUP),
    ],
}


@pytest.fixture(scope="module")
def large(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    with cluster(tmp_path_factory.mktemp("large"), 3, LARGE) as nodes:
        yield nodes[2]


def find(page: Page, name: str) -> None:
    page.get_by_label("Find a signal").fill(name)
    page.keyboard.press("Enter")
    expect(page.locator("#focus b")).to_have_text(name)


def test_it_shows_nodes_and_plots(page: Page, large: Node) -> None:
    page.goto(large.url)
    expect(page.locator("#verdict")).to_have_text("Healthy")
    expect(page.locator("#spare")).to_have_text("1node")
    expect(page.locator("#reactors")).to_contain_text("2,005")
    for node in large.settled("/v1/status")[1]["nodes"]:
        expect(page.locator(f"[data-node={node['name']}] .chip")).to_have_text([str(cell) for cell in node["cells"]])
    expect(page.locator("[data-state=leader]")).to_have_count(1)
    for plot in ["#rate", "#latency"]:
        expect(page.locator(f"{plot} output").first).to_have_text(re.compile("[1-9]"))
    has_a_line = """canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data
        .some((red, at, all) => at % 4 == 0 && all[at + 2] > red + 100)"""
    eventually(lambda: all(plot.evaluate(has_a_line) for plot in page.locator("canvas").all()))
    expect(page.locator("canvas")).to_have_count(2)


def test_it_pages_through_thousands_of_neighbours_with_live_values(page: Page, large: Node) -> None:
    page.goto(large.url)
    page.get_by_label("Find a signal").fill("METER")
    expect(page.locator("#found")).to_contain_text("and 43,982 more")
    find(page, "wide")
    expect(page.locator("h3.inputs")).to_contain_text("1–8 of 2,000 inputs")
    page.get_by_label("Next inputs").click()
    expect(page.locator("#inputs b")).to_have_text([f"meter/{n}" for n in range(8, 16)])
    page.get_by_label("Filter neighbours").fill("1999")
    expect(page.locator("#inputs b")).to_have_text(["meter/1999"])
    large.write("paging", {"meter/1999": 7, "meter/0": 5})
    expect(page.locator("#inputs .value")).to_have_text("7")
    expect(page.locator("#focus .value")).to_have_text("12")

    page.locator("#inputs a").click()
    expect(page.locator("#readers b")).to_have_text(["wide"])
    page.go_back()
    expect(page.locator("#focus b")).to_have_text("wide")
    find(page, "hot")
    expect(page.locator("h3.readers")).to_contain_text("1–8 of 2,000 readers")


def test_alarms_come_and_go(page: Page, large: Node) -> None:
    page.goto(large.url)
    page.get_by_label("Filter alarms").fill("hot/")
    large.write("raise", {"hot": 101})
    expect(page.locator("#alarm-note")).to_contain_text("The first 200 of 2,000")
    page.get_by_label("Filter alarms").fill("hot/1777/")
    expect(page.locator(".alarm b")).to_have_text(["hot/1777/alarm"])
    large.write("clear", {"hot": 0})
    expect(page.locator(".alarm")).to_have_count(0)


def test_names_stay_text(page: Page, large: Node) -> None:
    page.goto(large.url)
    large.write(MARKUP, {MARKUP: 101})
    page.locator(".alarm", has_text=f"<b>{MARKUP}</b>").click()
    expect(page.locator("#focus b")).to_have_text(f"<b>{MARKUP}</b>")
    expect(page.locator("#causes .written b")).to_have_text(MARKUP)
    find(page, MARKUP)
    page.reload()
    expect(page.locator("#focus b")).to_have_text(MARKUP)
    expect(page.locator("main img, b b")).to_have_count(0)


def test_large_numbers_are_exact_and_errors_are_shown(page: Page, large: Node) -> None:
    page.goto(f"{large.url}/#signal=big")
    large.write("overflow", {"big": LARGEST})
    expect(page.locator("#focus .value")).to_have_text(f"{LARGEST:,}")
    expect(page.locator("#readers .value")).to_contain_text("error: ")
    expect(page.locator(".alarm.failed b")).to_have_text("double/alarm")
    page.goto(f"{large.url}/#signal=missing")
    expect(page.locator("#graph-note")).to_have_text('the graph has no signal "missing"')
    expect(page.locator("#focus")).to_have_count(0)


def test_an_alarm_is_explained_down_to_the_write(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        page.goto(node.url)
        expect(page.locator("#alarm-note")).to_contain_text("All clear")
        page.get_by_role("button", name="Why did it change?").click()
        expect(page.locator("#causes")).to_contain_text("It has no change on record")
        node.write("gw-1", {"a": 60})
        wave = node.write("gw-2", {"b": 70})
        page.locator(".alarm").click()
        causes = page.locator("#causes")
        expect(causes).to_contain_text(f"It changed in wave {wave:,}")
        expect(causes.locator("summary")).to_have_text(
            ["alarmthresholdfalse → true", "loadsum60 → 130", "bsource0 → 70"]
        )
        expect(causes).to_contain_text("Writer gw-2 wrote 70")
        expect(causes).to_contain_text("Unchanged: a = 60")


def test_it_follows_nodes_that_die_and_return(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [first, second, host]:
        page.goto(f"{host.url}/#signal=load")
        verdict = page.locator("#verdict")
        expect(verdict).to_have_text("Healthy")

        os.kill(host.pid, signal.SIGKILL)
        expect(verdict).to_have_text("No answer")
        expect(page.locator("#trouble a", has_text="n1")).to_have_attribute("href", f"{second.url}/#signal=load")
        expect(page.locator("#around")).to_have_class("stale")
        with running(*host.command):
            expect(verdict).to_have_text("Healthy")

            os.kill(first.pid, signal.SIGKILL)
            expect(page.locator("#trouble")).to_have_text("Down: n0.")
            expect(verdict).to_have_text("Degraded")
            expect(page.locator("[data-state=down] b")).to_have_text("n0")
            expect(page.locator("#spare")).to_have_text("0nodes")
            second.write("gw", {"a": 42})
            expect(page.locator("#focus .value")).to_have_text("42")

            os.kill(second.pid, signal.SIGKILL)
            expect(verdict).to_have_text("Not serving")
            expect(page.locator("[data-state=unknown]")).to_have_count(2)
            expect(page.locator("#graph-note")).to_have_text("the cluster cannot answer just now")
            expect(page.locator("#alarm-note")).to_have_text("Out of date: the cluster cannot answer just now")


def test_it_asks_for_a_token_until_it_gets_one_that_reads_everything(page: Page, tmp_path: Path) -> None:
    def offer(token: str) -> None:
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Use token").click()

    with cluster(tmp_path, 1, SMALL, "--tls") as [node]:
        page.goto(node.url.replace("http:", "https:"))
        offer("wrong")
        expect(page.locator("#login-cause")).to_contain_text("unknown or revoked")
        offer((tmp_path / "keys/writer.token").read_text().strip())
        expect(page.locator("#login-cause")).to_have_text("That token may not read every signal.")
        expect(page.locator("#focus")).to_have_count(0)

        offer((tmp_path / "keys/reader.token").read_text().strip())
        expect(page.locator("#focus b")).to_have_text("alarm")
        page.reload()
        expect(page.locator("#focus b")).to_have_text("alarm")
        expect(page.locator("#login")).to_be_hidden()

        subprocess.run([WAVEFRONT, "keys", "revoke", tmp_path / "keys", "reader"], check=True)
        expect(page.locator("#login")).to_be_visible()
