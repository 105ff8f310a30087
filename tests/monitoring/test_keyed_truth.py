"""What the page says of keys is true now, and of the key that it names."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, Route, expect

from cluster import DIRECT, Node, alarm, cluster

GRAPH = {
    "keys": {space: {"expected": 100, "retain_days": 40} for space in ["meter", "feeder"]},
    "sources": [{"name": name, "per": "meter"} for name in ["load", "feeder_of"]],
    "reactors": [
        alarm("high", "load") | {"per": "meter"},
        {"name": "feeder/load", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "load"]},
    ],
}


def send(node: Node, writer: str, source: str, values: dict[int, int]) -> None:
    updates = [{"source": source, "key": key, "value": value} for key, value in values.items()]
    assert node.settled("/v1/write", {"writer": writer, "seq": 1, "updates": updates})[0] == 200


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Node]:
    with cluster(tmp_path, 1, GRAPH) as [node]:
        send(node, "map", "feeder_of", {7: 45, 8: 7})
        send(node, "first", "load", {7: 1, 8: 2})
        yield node


def test_no_alarm_waits_for_a_count_of_all_keys_and_a_brief_one_lingers(page: Page, node: Node) -> None:
    page.route("**/v1/top?name=high&limit=1", lambda _: None)
    page.goto(node.url)
    expect(page.locator("#alarm-note")).to_contain_text("All clear")
    send(node, "raise", "load", {7: 1000})
    expect(page.locator("#active")).to_have_text("1so far")
    expect(page.locator("#alarm-note")).not_to_contain_text("All clear")
    # No poll would see these two.
    for writer, values in [("clear", {7: 1}), ("both", {7: 1000, 8: 1000}), ("neither", {7: 1, 8: 1})]:
        send(node, writer, "load", values)
    expect(page.locator(".alarm.keyed.over")).to_contain_text("2 keys cleared")


def test_nothing_is_called_clear_while_the_keys_are_out_of_reach(page: Page, node: Node) -> None:
    def refuse(route: Route) -> None:
        route.fulfill(status=503, json={"error": "unavailable"})

    page.route("**/v1/subscribe?*", refuse)
    page.goto(node.url)
    expect(page.locator("#alarm-note")).to_contain_text("more alarms may be active")
    send(node, "raise", "load", {7: 1000})
    page.unroute("**/v1/subscribe?*")
    expect(page.locator("#active")).to_have_text("1of 2")


def test_a_key_stays_in_its_space_and_its_explanation_with_it(page: Page, node: Node) -> None:
    page.goto(node.url)
    page.get_by_label("Find a signal or a key").fill("meter 7")
    page.keyboard.press("Enter")
    expect(page.locator("#one-key .note")).to_contain_text("meter 7 in wave")
    page.goto(f"{node.url}/#signal=load&key=7")
    feeder = page.locator("#readers a", has_text="feeder/load")
    expect(feeder.locator(".value")).to_have_text("by feeder")
    expect(feeder).to_have_attribute("href", "#signal=feeder%2Fload")
    page.get_by_role("button", name="Why did it change?").click()
    expect(page.locator("#explained")).to_have_text("load of key 7")
    page.get_by_label("Key to show").fill("8")
    page.keyboard.press("Enter")
    expect(page.locator("#explanation")).to_be_hidden()


def test_a_search_that_gives_up_says_so_and_goes_further(page: Page, node: Node) -> None:
    # Each backup makes a checkpoint, and the node searches between 17 of them.
    for turn in range(20):
        send(node, f"others-{turn}", "load", dict.fromkeys(range(10, 100), turn))
        with DIRECT.open(f"{node.url}/v1/backup") as backup:
            backup.read()
    page.goto(f"{node.url}/#signal=load&key=7")
    page.get_by_role("button", name="Why did it change?").click()
    page.get_by_role("button", name="Look further back").click()
    expect(page.locator("#causes")).to_contain_text("Writer first wrote 1 to key 7")


def test_waiting_panels_leave_a_connection_for_the_status(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#signal=load&key=7")
    expect(page.locator("#series .note")).to_contain_text("reading")
    most_at_once = """async () => {
        const answering = fetch;
        let [open, most] = [0, 0];
        window.fetch = (url, { signal }) => url.includes("status") ? answering(url) : new Promise((_, fail) => {
            most = Math.max(most, ++open);
            signal.addEventListener("abort", () => (open--, fail(signal.reason)));
        });
        await new Promise((done) => setTimeout(done, 6000));
        return most;
    }"""
    assert 0 < page.evaluate(most_at_once) < 6


def test_the_filter_of_alarms_takes_keyed_ones_too(page: Page, node: Node) -> None:
    send(node, "raise", "load", {7: 1000})
    page.goto(node.url)
    for words, rows in [("high", 1), ("other", 0), ("", 1)]:
        page.locator("#sift").fill(words)
        expect(page.locator(".alarm.keyed")).to_have_count(rows)
        expect(page.locator("#active")).to_have_text("1of 2")


def test_the_longest_key_and_value_are_shown_whole(page: Page, node: Node) -> None:
    send(node, "long", "load", {2**64 - 1: 2**62})
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{node.url}/#signal=load")
    parts = page.locator("#ranking .row").first.locator("*")
    expect(parts).to_have_text([f"{2**64 - 1}", f"{2**62:,}"])
    assert parts.evaluate_all("all => all.map(it => it.scrollWidth - it.clientWidth)") == [0, 0]
