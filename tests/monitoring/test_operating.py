"""Clicks, keys and small screens, on a grid with names like Halvard's."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Locator, Page, expect

from cluster import Node, alarm, cluster

SUBS = range(200)
METERS = [f"region/north-east/substation/7/transformer/{n}" for n in range(8)]
GRID = {
    "sources": [{"name": name} for name in [*METERS, *(f"sub/{n}/in" for n in SUBS)]],
    "reactors": [
        {"name": "total", "kind": "sum", "inputs": METERS},
        *({"name": f"sub/{n}/load", "kind": "sum", "inputs": [f"sub/{n}/in"]} for n in SUBS),
        *(alarm(f"sub/{n}/alarm", f"sub/{n}/load") for n in SUBS),
    ],
}


@pytest.fixture(scope="module")
def grid(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    with cluster(tmp_path_factory.mktemp("grid"), 1, GRID) as [node]:
        yield node


def is_on_screen(page: Page, element: Locator) -> bool:
    box, screen = element.bounding_box(), page.viewport_size
    assert box and screen
    return 0 <= box["x"] <= screen["width"] - box["width"] and 0 <= box["y"] <= screen["height"] - box["height"] + 1


def test_a_click_explains_why_the_alarm_under_the_pointer_rose(page: Page, grid: Node) -> None:
    page.clock.install()
    page.goto(grid.url)
    rose = grid.write("first", {"sub/20/in": 120, "sub/50/in": 150})
    page.locator(".alarm", has_text="sub/50/alarm").hover()

    grid.write("second", {"sub/20/in": 0, "sub/50/in": 0, "sub/10/in": 110, "sub/30/in": 130, "sub/40/in": 140})
    expect(page.locator("[data-alarm='sub/40/alarm']")).to_be_visible()
    page.clock.fast_forward(60_000)
    grid.write("third", {"sub/5/in": 105})
    expect(page.locator("[data-alarm='sub/5/alarm']")).to_be_visible()
    page.mouse.down()
    page.mouse.up()
    expect(page.locator("#explained")).to_have_text("sub/50/alarm")
    expect(page.locator("#causes")).to_contain_text(f"sub/50/load crossed the limit with 150 in wave {rose:,}")
    expect(page.locator("#causes summary").first).to_contain_text("false → true")
    expect(page.locator("#causes")).to_contain_text("on_above 100")

    page.mouse.move(0, 0)
    expect(page.locator(".alarm b")).to_have_text([f"sub/{n}/alarm" for n in (10, 30, 40, 5)])


def test_a_search_puts_whole_words_first_and_takes_the_arrow_keys(page: Page, grid: Node) -> None:
    page.goto(grid.url)
    page.get_by_label("Find a signal").fill("sub/1")
    expect(page.locator("#found b").nth(2)).to_have_text("sub/1/alarm")
    for key in ["ArrowUp", *["ArrowDown"] * 3]:
        page.keyboard.press(key)
    expect(page.locator("#found [aria-selected=true] b")).to_have_text("sub/1/alarm")
    page.keyboard.press("Escape")
    expect(page.locator("#found")).to_be_hidden()
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    expect(page.locator("#focus b")).to_have_text("sub/1/alarm")


@pytest.mark.parametrize("width", [320, 420, 590])
def test_a_narrow_screen_shows_the_results_and_whole_names(page: Page, grid: Node, width: int) -> None:
    page.set_viewport_size({"width": width, "height": 700})
    page.goto(f"{grid.url}/#signal=total")
    expect(page.locator("#inputs b")).to_have_text(METERS)
    for name in page.locator("#inputs b").all():
        assert name.evaluate("name => name.scrollWidth <= name.clientWidth")
    page.get_by_label("Find a signal").fill("sub/1")
    expect(page.locator("#found")).to_contain_text("sub/1/alarm")
    assert is_on_screen(page, page.locator("#found"))
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_each_latency_has_its_label(page: Page, grid: Node) -> None:
    page.goto(grid.url)
    expect(page.locator("#latency .first")).to_have_text(re.compile(r"end to end [\d.,]+ ms"))
    grid.write("timed", {METERS[0]: 1})
    expect(page.locator("#latency .second")).to_have_text(re.compile(r"p99 of writes via this node [\d.,]+ ms"))


def test_an_alarm_that_is_older_than_the_history_is_explained(page: Page, tmp_path: Path) -> None:
    graph = {"sources": [{"name": "load"}], "reactors": [alarm("alarm", "load")]}
    with cluster(tmp_path, 1, graph, "--set", "history_s=1") as [node]:
        wave = node.write("gw", {"load": 130})
        page.goto(node.url)
        while node.settled("/v1/status")[1]["history_wave"] <= wave:
            page.wait_for_timeout(100)
        page.get_by_role("button", name="Why did it change?").click()
        expect(page.locator("#causes")).to_contain_text(f"load crossed the limit with 130 in wave {wave}")
        expect(page.locator("#causes")).to_contain_text(f"It rose in wave {wave}")
