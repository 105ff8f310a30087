"""`wavefront demo` on a terminal."""

import os
import re
from pathlib import Path

import pexpect
from playwright.sync_api import Page, expect

from cluster import PATIENCE_S, WAVEFRONT, nodes_in


def start(scratch: Path, *arguments: str) -> "pexpect.spawn[str]":
    return pexpect.spawn("env", [f"TMPDIR={scratch}", WAVEFRONT, "demo", *arguments], PATIENCE_S, encoding="utf-8")


def test_enter_kills_a_node_and_every_reading_still_counts(tmp_path: Path) -> None:
    with start(tmp_path, "--seconds", "6") as demo:
        demo.expect("calm")
        demo.sendline()
        demo.expect(r"Killed n\d")
        demo.expect("sent 168000 readings, and the grid counted 168000")
        demo.expect("differed in 0 waves")
        demo.expect(pexpect.EOF)
        assert demo.wait() == 0
    assert os.listdir(tmp_path) == []


def test_its_page_shows_the_node_die_and_return_until_ctrl_c(page: Page, tmp_path: Path) -> None:
    with start(tmp_path) as demo:
        demo.expect(r"Watch it +(http://\S+/)\s")
        assert isinstance(demo.match, re.Match)
        page.goto(demo.match[1])
        expect(page.locator("#verdict")).to_have_text("Healthy")
        expect(page.locator("#updates")).to_have_text(re.compile("[1-9]"))
        demo.sendline()
        expect(page.locator("#trouble")).to_contain_text(re.compile(r"Down: n\d\."))
        expect(page.locator("#verdict")).to_have_text("Healthy")

        nodes = nodes_in(next(tmp_path.iterdir()))
        demo.sendintr()
        demo.expect("their data is removed")
        demo.expect(pexpect.EOF)
        assert demo.wait() == 0
    assert os.listdir(tmp_path) == []
    assert not any(Path(f"/proc/{node.pid}").exists() for node in nodes)
