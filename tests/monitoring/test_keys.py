"""The page's panels for keyed signals, in a real browser. `SCREENSHOTS=folder` keeps a picture of each test's end."""

import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlencode

import pytest
from playwright.sync_api import Page, expect

from cluster import Node, cluster, eventually

MARKUP = '<img src=x onerror="alert(1)"> & #?=+%20 ø'
METERS = 10_000
LAST_KEY = 2**64 - 1
UNPRICED = 13
HOUR_MS = 3_600_000
DAY_MS = 24 * HOUR_MS
LINE = {"name": "<img src=x>", "of": "used", "price": 2}
# The first of the tables of statements.
CLOSE = "#statements .rows > :first-child"


def by_meter(name: str, kind: str, *inputs: str, **params: object) -> dict[str, object]:
    return {"name": name, "kind": kind, "per": "meter", "inputs": inputs} | ({"params": params} if params else {})


GRAPH = {
    # So many that a ranking goes through the keys in parts.
    "keys": {"meter": {"expected": 60_000, "retain_days": 400}},
    "sources": [
        {"name": "dial", "per": "meter"},
        {"name": "plan_of", "per": "meter", "initial": 0},
        {"name": "flat", "initial": 3},
        {"name": "events", "merge": "sum"},
    ],
    "reactors": [
        by_meter("used", "register", "dial"),
        by_meter("price", "lookup", "plan_of", "flat"),
        by_meter("bill", "bill", "price", "used"),
        by_meter(MARKUP, "close", "bill", zone="UTC", period="day"),
        by_meter("itemized", "invoice", "used", "dial", zone="UTC", period="day", meter="dial", lines=[LINE]),
        by_meter("heavy", "threshold", "used", on_above=METERS - 3, off_below=1),
        {"name": "by_key", "kind": "total_by_key", "inputs": ["events"]},
    ],
}


def send(node: Node, writer: str, updates: list[dict[str, object]]) -> None:
    status, answer = node.settled("/v1/write", {"writer": writer, "seq": 1, "updates": updates})
    assert status == 200, answer


def reading(key: int, value: int, at_ms: int, source: str = "dial") -> dict[str, object]:
    return {"source": source, "key": key, "value": value, "at_ms": at_ms}


@pytest.fixture(scope="module")
def start_ms() -> int:
    return (int(time.time() * 1000) // DAY_MS - 4) * DAY_MS


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory, start_ms: int) -> Iterator[Node]:
    """Each meter uses as much as its key. The last uses ten times each hour's number, for three days."""
    with cluster(tmp_path_factory.mktemp("keys"), 3, GRAPH) as nodes:
        send(nodes[0], "plans", [reading(UNPRICED, 5, start_ms - DAY_MS, "plan_of")])
        send(
            nodes[0], "all", [reading(key, key * at, start_ms + at * HOUR_MS) for key in range(METERS) for at in (0, 1)]
        )
        send(nodes[0], "one", [reading(LAST_KEY, 5 * at * (at + 1), start_ms + at * HOUR_MS) for at in range(73)])
        yield nodes[1]


@pytest.fixture(autouse=True)
def screenshot(page: Page, request: pytest.FixtureRequest) -> Iterator[None]:
    yield
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"{request.node.name}.png", full_page=True)


def test_it_ranks_the_keys_of_a_signal_without_fetching_them(page: Page, node: Node) -> None:
    sizes: list[int] = []
    # The one stream has no length, and brings only the keys that are in alarm.
    is_sized = re.compile("/v1/(?!subscribe.*only=true)").search
    page.on("response", lambda it: sizes.append(int(it.headers["content-length"])) if is_sized(it.url) else None)
    page.goto(f"{node.url}/#signal=bill")
    keys, values = page.locator("#ranking .row b"), page.locator("#ranking .value")
    expect(keys).to_have_text([str(key) for key in [LAST_KEY, *range(METERS - 1, METERS - 10, -1)]])
    expect(values.nth(1)).to_have_text("29,997")
    expect(page.locator("#ranking .note")).to_contain_text("10,001 keys, 1 in error")
    expect(page.locator("#focus .value")).to_have_text("by meter")
    expect(page.locator(".alarm")).to_have_text("heavy3 keys")
    expect(page.locator("#active")).to_have_text("3of 10,001")

    page.get_by_label("Which keys come first").select_option("lowest")
    expect(values).to_have_text([str(3 * key) for key in range(10)])
    page.get_by_label("Which keys come first").select_option("errors")
    expect(keys).to_have_text([str(UNPRICED)])
    keys.click()
    expect(page.locator("#focus .value")).to_contain_text("error: ")
    expect(page.locator("#series .note")).to_contain_text("1 cannot be plotted, such as error: ")
    expect(page.locator(f"{CLOSE} td .warn")).to_have_count(1)
    assert 0 < max(sizes) < 20_000


def test_it_finds_a_key_with_its_series_and_statements(page: Page, node: Node, start_ms: int) -> None:
    page.goto(node.url)
    page.get_by_label("Find a signal or a key").fill(str(LAST_KEY))
    page.keyboard.press("Enter")
    expect(page.locator("#focus .value")).to_have_text("26,280")
    expect(page.locator("#one-key .row", has_text="bill")).to_have_text("bill78,840")
    expect(page.locator("#series-title")).to_have_text(f"used of key {LAST_KEY}, by hour")
    expect(page.locator("#series .note")).to_contain_text("72 steps with growth")
    has_bars = """canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data
        .filter((red, at, all) => at % 4 == 0 && all[at + 2] > red + 100).length > 5000"""
    eventually(lambda: page.locator("#series canvas").evaluate(has_bars))
    amounts = page.locator(f"{CLOSE} td:nth-child(3)").filter(has_text=re.compile("[1-9]"))
    expect(amounts).to_have_text(["43,560", "26,280", "9,000"])

    page.locator("#one-key .row", has_text="dial").click()
    expect(page.locator("#series .note")).to_contain_text("73 readings")
    page.locator("#series .u-over").hover(position={"x": 500, "y": 50})
    expect(page.locator("#series output .value")).to_have_text("26,280")
    page.get_by_label("Earlier").click()
    expect(page.locator("#series .note")).to_contain_text(": 0 readings")
    page.get_by_label("Later").click()

    # A correction moves 100 from the second day to the first.
    send(node, "mend", [reading(LAST_KEY, 3100, start_ms + DAY_MS) | {"revision": 1}])
    expect(amounts).to_have_text(["43,560", "25,980", "9,300"])
    page.go_back()
    page.get_by_role("button", name="Why did it change?").click()
    expect(page.locator("#causes")).to_contain_text("It changed in wave")


def test_a_typed_key_is_shown_or_refused_and_names_stay_text(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#{urlencode({'signal': MARKUP, 'key': MARKUP})}")
    field, note = page.get_by_label("Key to show"), page.locator("#one-key .note")
    expect(note).to_contain_text("Type a key")
    for wrong in [MARKUP, "-1", str(2**64)]:
        field.fill(wrong)
        field.press("Enter")
        assert "whole number" in field.evaluate("field => field.validationMessage")
    field.fill("123456")
    field.press("Enter")
    expect(note).to_have_text("No signal of meter has this key.")
    field.fill(" 007 ")
    field.press("Enter")
    expect(note).to_contain_text("meter 7 in wave")
    page.reload()
    expect(page.locator("#statements h2 b")).to_have_text([f"{MARKUP} of key 7", "itemized of key 7"])
    expect(page.locator("#statements td:nth-child(3)", has_text="21")).to_have_count(1)
    expect(page.locator("#statements th").last).to_have_text("<img src=x>")
    expect(page.locator("#statements td").last).to_have_text("14 for 7")
    expect(page.locator("#one-key [aria-current=true] b")).to_have_text(MARKUP)
    expect(page.locator("main img")).to_have_count(0)


def test_a_keyed_output_is_ranked_too(page: Page, node: Node) -> None:
    send(node, "events", [{"source": "events", "key": key, "value": 10 - key} for key in range(3)])
    page.set_viewport_size({"width": 420, "height": 800})
    page.goto(f"{node.url}/#signal=by_key&key=2")
    expect(page.locator("#ranking .value")).to_have_text(["10", "9", "8"])
    expect(page.locator("#focus .value")).to_have_text("8")
    assert page.evaluate("document.documentElement.scrollWidth") == 420
