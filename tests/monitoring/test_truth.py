"""The page says only what is so."""

import os
import resource
import signal
from pathlib import Path

from playwright.sync_api import Page, Request, expect

from cluster import SMALL, alarm, cluster, eventually


def test_inputs_that_are_left_out_are_not_called_unchanged(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        node.write("gw", {"a": 120})
        # What an explanation has of a reactor once it has run out of room.
        _, answer = node.settled("/v1/explain?signal=alarm")
        load = next(step for step in answer["signals"] if step["name"] == "load")
        load.update(causes=[], steady=[], left_out=2)
        page.route("**/v1/explain*", lambda route: route.fulfill(json=answer))
        page.goto(node.url)
        page.locator(".alarm").click()
        expect(page.locator("#causes")).to_contain_text("2 more are left out")
        assert "No input changed" not in page.locator("#causes").inner_text()


def test_a_dead_leader_is_not_shown_as_live(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        page.goto(node.url)
        expect(page.locator("#vantage:not(.stale)")).to_contain_text("led by n0")
        os.kill(node.pid, signal.SIGKILL)
        expect(page.locator("#verdict")).to_have_text("No answer")
        assert page.locator("#vantage.stale").count() == 1


def test_a_removed_alarm_is_not_called_cleared(page: Page, tmp_path: Path) -> None:
    graph = {"sources": [{"name": "a"}], "reactors": [alarm("kept", "a"), alarm("removed", "a")]}
    with cluster(tmp_path, 1, graph) as [node]:
        node.write("gw", {"a": 120})
        page.goto(node.url)
        row = page.locator("[data-alarm=removed]")
        row.hover()
        assert node.settled("/v1/graph", {"edit": {"remove": ["removed"]}, "drop_state": ["*"]})[0] == 200
        expect(page.locator(".alarm.over")).to_have_count(1)
        assert "graph changed" in row.inner_text()
        page.mouse.move(0, 0)
        expect(page.locator(".alarm b")).to_have_text(["kept"])


def test_a_failing_disk_is_named(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [host, _, failing]:
        page.goto(host.url)
        resource.prlimit(failing.pid, resource.RLIMIT_FSIZE, (1, 1))
        expect(page.locator("#trouble")).to_contain_text(f"Failing disks: {failing.name}")
        expect(page.locator(f"[data-node={failing.name}] .state")).to_have_text("disk failing")


def test_typing_during_a_stall_leaves_connections_for_the_status(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        sent: list[Request] = []
        page.on("request", lambda request: sent.append(request) if "alarms?search=f" in request.url else None)
        page.goto(node.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        # As in a stall, nothing answers these. With no time limit, only the next key stroke can end one.
        page.route("**/v1/alarms*", lambda _: None)
        page.evaluate("AbortSignal.timeout = () => new AbortController().signal")
        page.locator("#sift").press_sequentially("feeder seven")

        def are_ended() -> bool:
            page.wait_for_timeout(10)
            return len(sent) > 1 and all(request.failure for request in sent[:-1])

        eventually(are_ended)


def test_without_a_leader_no_node_is_said_to_run_nothing(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [host, *others]:
        page.goto(host.url)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        for node in others:
            os.kill(node.pid, signal.SIGKILL)
        expect(page.locator("[data-state=unknown]")).to_have_count(2)
        assert page.locator(".node .load").all_text_contents() == ["–"] * 3


def test_an_alarm_that_is_on_stays_listed_however_many_come_before_it(page: Page, tmp_path: Path) -> None:
    alarms = [alarm(f"{source}/{number}", source) for source in "ab" for number in range(150)]
    with cluster(tmp_path, 1, {"sources": [{"name": "a"}, {"name": "b"}], "reactors": alarms}) as [node]:
        node.write("first", {"b": 120})
        page.goto(node.url)
        expect(page.locator(".alarm")).to_have_count(150)
        node.write("second", {"a": 120})
        expect(page.locator("#active")).to_have_text("300of 300")
        assert [page.locator(rows).count() for rows in [".alarm", ".alarm.over"]] == [300, 0]
        node.write("third", {"b": 0})
        expect(page.locator(".alarm")).to_have_count(150)


def test_old_limits_are_not_given_as_the_present_ones(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        wave = node.write("gw", {"a": 120})
        assert (
            node.settled("/v1/graph", {"edit": {"retune": [{"name": "alarm", "params": {"on_above": 110}}]}})[0] == 200
        )
        page.goto(node.url)
        page.locator(".alarm").click()
        expect(page.locator("#causes p", has_text=f"Its limits in wave {wave:,}:")).to_contain_text("on_above 100")
        expect(page.locator("#causes p", has_text="Its limits now:")).to_contain_text("on_above 110")


def test_an_alarm_that_was_always_on_names_its_input(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 1, {"sources": [{"name": "a", "initial": 120}], "reactors": [alarm("on", "a")]}) as [node]:
        page.goto(node.url)
        page.locator(".alarm").click()
        expect(page.locator("#causes")).to_contain_text("Unchanged: a = 120")


def test_a_keyed_signal_is_explained_by_the_keys_that_changed(tmp_path: Path) -> None:
    graph = {"sources": [{"name": "a"}], "reactors": [{"name": "used", "kind": "total_by_key", "inputs": ["a"]}]}
    with cluster(tmp_path, 1, graph) as [node]:
        for seq, keys in enumerate([[1], [2], [1, 3]], 1):
            updates = [{"source": "a", "key": key, "value": 5 * key} for key in keys]
            assert node.settled("/v1/write", {"writer": "gw", "seq": seq, "updates": updates})[0] == 200
        used = node.settled("/v1/explain?signal=used")[1]["signals"][0]
        assert (used["before"], used["value"]) == ({"changed": {"1": 5, "3": None}}, {"changed": {"1": 10, "3": 15}})


def test_a_silent_node_greys_all_at_once_and_offers_no_dead_one(page: Page, tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [dead, other, host]:
        os.kill(dead.pid, signal.SIGKILL)
        page.goto(host.url)
        expect(page.locator("#trouble")).to_have_text("Down: n0.")
        expect(page.locator("#alarms:not(.stale)")).to_be_visible()
        os.kill(host.pid, signal.SIGSTOP)
        try:
            page.wait_for_function("() => document.title.startsWith('No answer')")
            assert page.locator("#alarms.stale").count() == 1
            assert page.locator("#trouble a").all_inner_texts() == [other.name]
        finally:
            os.kill(host.pid, signal.SIGCONT)
