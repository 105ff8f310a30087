"""The page misses no key's alarm, has each key once, and shows nothing old as live."""

import os
import re
import signal
from collections.abc import Iterator
from pathlib import Path
from uuid import uuid4

import pytest
from playwright.sync_api import Page, Route, expect

from cluster import Node, alarm, cluster
from test_keys import by_meter, send

STALE = re.compile("stale")
GRAPH = {
    "keys": {"meter": {"expected": 1000, "retain_days": 40}},
    "sources": [{"name": "meter/name", "per": "meter", "type": "name"}, {"name": "load", "per": "meter"}],
    "reactors": [
        alarm("high", "load") | {"per": "meter"},
        by_meter("level", "formula", "load", names=["p"], value="p"),
    ],
}
F_12 = 1798161028137145


def write(node: Node, loads: dict[int | str, int]) -> None:
    send(node, uuid4().hex, [{"source": "load", "key": key, "value": value} for key, value in loads.items()])


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Node]:
    with cluster(tmp_path, 1, GRAPH) as [node]:
        write(node, {7: 1, 8: 2})
        yield node


def test_an_alarm_that_came_and_went_while_the_stream_was_broken_shows_with_its_key(page: Page, node: Node) -> None:
    page.clock.install()
    page.goto(node.url)
    expect(page.locator("#alarm-note")).to_contain_text("All clear")
    held: list[Route] = []
    page.route("**/v1/subscribe?*", lambda route: held.append(route))
    while not held:
        # So long a silence ends the stream.
        page.clock.fast_forward(3000)
    write(node, {7: 1000})
    write(node, {7: 1})
    page.unroute("**/v1/subscribe?*")
    page.locator(".alarm.keyed", has_text="1 key cleared").click()
    expect(page.locator("#raised .row.over")).to_have_text(["7cleared"])


def test_a_key_that_gets_its_name_in_an_alarm_is_listed_once_and_clears(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#signal=high")
    write(node, {F_12: 1000})
    expect(page.locator("#raised .row b")).to_have_text([str(F_12)])
    write(node, {"F-12": 1})
    expect(page.locator("#alarm-note")).to_contain_text("All clear")

    names = ["n" + ("é-Meter" * 16).encode()[:size].decode(errors="ignore") for size in range(128)]
    keys = node.settled("/v1/names", {"space": "meter", "names": names})[1]["keys"]
    hashes = "async names => names.map((await import('./assets/key_of.js')).keyOf)"
    assert page.evaluate(hashes, names) == list(map(str, keys))


def test_the_list_under_the_pointer_tells_of_changes_and_moves_no_row(page: Page, node: Node) -> None:
    write(node, {8: 1000, 9: 1000})
    page.goto(f"{node.url}/#signal=high")
    page.locator("#raised .row[title='8']").hover()
    write(node, {7: 1000, 8: 1})
    expect(page.locator("#raised .row")).to_have_text(["8cleared", "9why?", "7why?"])


def test_a_search_finds_a_name_that_begins_with_its_key_space(page: Page, node: Node) -> None:
    write(node, {12: 3, "Meter 12": 4})
    page.goto(node.url)
    page.get_by_label("Find a signal or a key").fill("Meter 12")
    expect(page.locator("#found a b")).to_have_text(["meter Meter 12", "meter 12"])


def test_a_plot_follows_an_edit_and_greys_once_its_signal_is_gone(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#signal=level&key=7")
    expect(page.locator("#series .note")).to_contain_text("with a value")
    retune = {"retune": [{"name": "level", "params": {"names": ["p"], "value": "100 * p"}}]}
    # The plot's own age is then no reason to load it again.
    page.evaluate("(now => (performance.now = () => now))(performance.now()) && 0")
    with page.expect_request("**/v1/series?*"):
        assert node.settled("/v1/graph", {"edit": retune})[0] == 200
    assert node.settled("/v1/graph", {"edit": {"remove": ["level"]}, "drop_state": ["*"]})[0] == 200
    expect(page.locator("#series")).to_have_class(STALE)


def test_nothing_returns_to_full_colour_while_its_node_is_frozen(page: Page, node: Node) -> None:
    write(node, {7: 1000})
    page.goto(f"{node.url}/#signal=high&key=7")
    expect(page.locator("#series .note")).to_contain_text("reading")
    expect(page.locator("#raised .row")).to_have_count(1)
    os.kill(node.pid, signal.SIGSTOP)
    try:
        expect(page.locator("#verdict")).to_have_text("No answer")
        for _ in range(30):
            page.wait_for_timeout(100)
            assert page.locator("#series.stale, #raised.stale").count() == 2
    finally:
        os.kill(node.pid, signal.SIGCONT)
    expect(page.locator("#series.stale, #raised.stale")).to_have_count(0)
