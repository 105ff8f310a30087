"""The page reaches every key of an alarm, says why each is on, plots its level, and fits a narrow window."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from cluster import Node, cluster, eventually
from test_keys import HOUR_MS, MARKUP, by_meter, reading, screenshot, send

__all__ = ["screenshot"]

RAISED = 500
FAILED = 777
LAST_KEY = 2**64 - 1
LONG = "substation/north-harbour/transformer/overloaded-for-longer-than-allowed"
LIMITS = {"on_above": 10, "off_below": 5, "on_delay_ms": 300}
GRAPH = {
    "keys": {space: {"expected": 1000, "retain_days": 40} for space in ["meter", "feeder"]},
    "sources": [{"name": name, "per": "meter"} for name in ["load", "feeder_of"]]
    + [{"name": "rating", "per": "feeder"}, {"name": "used", "per": "meter", "merge": "sum"}],
    "reactors": [
        by_meter("allowed", "lookup", "feeder_of", "rating"),
        by_meter("loading", "formula", "load", "allowed", names=["p", "rating"], value="p / rating"),
        by_meter(LONG, "threshold", "loading", **LIMITS),
        by_meter("daily", "close", "used", zone="UTC", period="day"),
        {"name": "all", "kind": "group_sum", "inputs": ["load"]},
    ],
}


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    """The loads are 50 hours old. All are too high but that of key 1000, and one key has no rating."""
    at_ms, keys = int(time.time() * 1000) - 50 * HOUR_MS, [*range(RAISED - 1), LAST_KEY, FAILED, 1000]
    with cluster(tmp_path_factory.mktemp("alarms"), 1, GRAPH) as [node]:
        mappings = [reading(key, 9 if key == FAILED else 3, at_ms, "feeder_of") for key in keys]
        send(node, "grid", [*mappings, reading(3, 2, at_ms, "rating"), reading(LAST_KEY, 2**62, at_ms, "used")])
        send(node, "meters", [reading(key, 4 if key == 1000 else 50, at_ms, "load") for key in keys])
        yield node


def test_it_reaches_every_key_in_alarm(page: Page, node: Node) -> None:
    page.goto(node.url)
    page.locator(".alarm.keyed").click()
    keys, note, seen = page.locator("#raised .row b"), page.locator("#raised .note"), list[str]()
    while len(seen) <= RAISED:
        expect(note).to_contain_text(f"{len(seen) + 1}–{min(len(seen) + 48, RAISED + 1)} of {RAISED + 1} keys")
        seen += keys.all_text_contents()
        if len(seen) <= RAISED:
            page.get_by_label("Next keys").click()
    assert seen == [str(key) for key in [*range(RAISED - 1), LAST_KEY, FAILED]]
    expect(page.get_by_label("Next keys")).to_be_disabled()
    expect(page.locator("#raised .row").last).to_have_text(f"{FAILED}failed")
    page.get_by_label("Filter keys in alarm").fill("498")
    expect(keys).to_have_text(["498"])


def test_why_gives_the_limits_and_the_crossing_and_its_links_keep_the_key(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#signal={LONG}")
    page.locator("#raised .row[title='42']").click()
    causes = page.locator("#causes")
    for told in ["on_above 10", "on_delay_ms 300", "loading crossed the limit with 25 in", "meters wrote 50 to key 42"]:
        expect(causes).to_contain_text(told)
    expect(causes.get_by_role("link", name="allowed", exact=True)).to_have_attribute("href", "#signal=allowed&key=42")
    expect(page.locator("#series-title")).to_contain_text("loading of key 42")
    causes.get_by_role("link", name="loading").first.click()
    expect(page.locator("#focus")).to_contain_text("loadingformula, key 4225")
    expect(page.locator("#explanation")).to_be_visible()

    # Behind a lookup, the key is that of the other space.
    page.goto(f"{node.url}/#signal=allowed&key=42")
    expect(page.locator("#focus b")).to_have_text("allowed")
    page.get_by_role("button", name="Why did it change?").click()
    causes.get_by_role("link", name="rating").click()
    expect(page.locator("#focus")).to_contain_text("ratingsource, key 32")
    expect(page.locator("#explanation")).to_be_visible()


def test_it_plots_a_levels_day_and_a_plain_one_when_asked(page: Page, node: Node) -> None:
    page.goto(f"{node.url}/#signal=loading&key=1000")
    page.get_by_label("Length of the series").select_option("1")
    page.get_by_label("Earlier").click()
    expect(page.locator("#series-title")).to_have_text("loading of key 1000, by quarter hour")
    expect(page.locator("#series .note")).to_contain_text(": 96 steps with a value.")
    has_line = """canvas => canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data
        .filter((red, at, all) => at % 4 == 0 && all[at + 2] > red + 100).length > 50"""
    eventually(lambda: page.locator("#series canvas").evaluate(has_line))

    page.goto(f"{node.url}/#signal=all")
    expect(page.locator("#series")).to_be_hidden()
    page.get_by_role("button", name="Plot its past").click()
    expect(page.locator("#series-title")).to_have_text("all, by quarter hour")
    expect(page.locator("#series .note")).to_contain_text("steps with a value.")


def test_names_and_amounts_fit_a_narrow_window(page: Page, node: Node) -> None:
    page.set_viewport_size({"width": 360, "height": 800})
    page.goto(f"{node.url}/#signal={LONG}&key={LAST_KEY}")
    page.get_by_role("button", name="Why did it change?").click()
    expect(page.locator("#causes")).to_contain_text("crossed the limit")
    expect(page.locator("#statements td:nth-child(3)", has_text=f"{2**62:,}")).to_have_count(1)
    expect(page.locator("#raised .row")).to_have_count(48)
    are_cut = """all => all.filter(it => it.checkVisibility())
        .filter(it => it.scrollWidth > it.clientWidth + 1 || it.getBoundingClientRect().right > innerWidth - 16)
        .map(it => it.textContent)"""
    parts = page.locator(":is(#graph, #alarms, #raised, #ranking, #one-key, #series, #explanation) :is(b, .value)")
    assert parts.or_(page.locator("#statements :is(b, td:nth-child(3))")).evaluate_all(are_cut) == []
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_keys_go_by_their_names(page: Page, tmp_path: Path) -> None:
    names = ["LV1.101 Load 1", MARKUP, "__proto__"]
    graph = {
        "keys": GRAPH["keys"],
        "sources": [
            *({"name": f"{space}/name", "per": space, "type": "name"} for space in ["meter", "feeder"]),
            {"name": "feeder_of", "per": "meter", "maps_to": "feeder"},
            {"name": "load", "per": "meter"},
        ],
        "reactors": [
            by_meter("high", "threshold", "load", **LIMITS),
            {"name": "feeder/load", "kind": "group_sum", "per": "feeder", "inputs": ["feeder_of", "load"]},
        ],
    }
    at_ms = int(time.time() * 1000) - 3 * HOUR_MS
    with cluster(tmp_path, 1, graph) as [node]:
        values = {"feeder_of": "F-12", "load": 50}
        updates = [reading(0, 0, at_ms, it) | {"key": name, "value": values[it]} for name in names for it in values]
        send(node, "meters", updates)
        page.goto(f"{node.url}/#signal=high")
        expect(page.locator("#raised .row b")).to_have_text(sorted(names))
        for name in names:
            page.locator("#raised .row", has_text=name).click()
            expect(page.locator("#causes")).to_contain_text(f"wrote 50 to key {name}")
            expect(page.locator("#one-key .row", has_text="feeder_of")).to_contain_text("F-12")
            page.locator("#causes").get_by_role("link", name="load").first.click()
            expect(page.locator("#focus")).to_contain_text(f"loadsource, key {name}50")
            page.go_back()
        expect(page.locator("main img")).to_have_count(0)

        page.get_by_label("Find a signal or a key").fill("feeder F-12")
        page.keyboard.press("Enter")
        expect(page.locator("#series-title")).to_contain_text("feeder/load of key F-12")
        expect(page.locator("#series .note")).to_contain_text(": 3 steps with a value.")
        for typed, note in [("F-13", "No signal of feeder has"), ("1798161028137145", "feeder F-12 in wave")]:
            page.get_by_label("Key to show").fill(typed)
            page.keyboard.press("Enter")
            expect(page.locator("#one-key .note")).to_contain_text(note)
        page.get_by_label("Key to show").fill("a,b")
        page.keyboard.press("Enter")
        expect(page.locator("#graph-note")).to_contain_text("a name has no commas")
