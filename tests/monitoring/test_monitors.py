"""What monitoring systems read: metrics, health, logs and the status."""

import json
import os
import signal
import subprocess
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from cluster import DIRECT, SMALL, WAVEFRONT, Node, cluster, eventually, running

MANUAL = Path(__file__).parents[2] / "docs/monitoring.md"


def scrape(node: Node) -> dict[str, float]:
    """By the sample's name and its labels' values."""
    families = list(text_string_to_metric_families(node.call("/metrics")[1]))
    for family in families:
        assert family.documentation and f"`{family.name.removeprefix('wavefront_')}" in MANUAL.read_text()
    samples = [sample for family in families for sample in family.samples]
    return {" ".join([one.name.removeprefix("wavefront_"), *one.labels.values()]): one.value for one in samples}


def status(node: Node) -> tuple[int, str]:
    command = [WAVEFRONT, "status", "--http", node.url.removeprefix("http://")]
    printed = subprocess.run(command, capture_output=True, text=True, check=False)
    return printed.returncode, printed.stdout


def test_metrics_count_what_clients_do(tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        node.write("one", {"a": 1, "b": 2})
        wave = node.write("two", {"a": 3})
        assert node.settled("/v1/write", {"writer": "two", "seq": 9, "updates": []})[0] == 409
        with DIRECT.open(f"{node.url}/v1/subscribe?signals=load"):
            metrics = scrape(node)
        assert metrics["updates_received_total"] == 3
        assert metrics["batches_acknowledged_total"] == metrics["write_duration_seconds_count"] == 2
        assert metrics["refusals_total sequence_gap"] == metrics["events_total founded"] == 1
        assert metrics["subscriptions"] == metrics["ready"] == metrics["leader"] == 1
        assert metrics["saved_wave"] >= wave and metrics["hosted_reactors"] == 2
        for name in ["write_duration_seconds_sum", "disk_sync_duration_seconds_sum", "frames_total"]:
            assert metrics[name] > 0
        eventually(lambda: scrape(node)["subscriptions"] == 0)


def test_monitors_follow_the_loss_of_nodes(tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [first, second, last]:
        eventually(lambda: "3 of 3 nodes are up, and 1 more can be lost" in status(last)[1])
        eventually(lambda: scrape(last).get("nodes_spare") == 1 and last.call("/readyz")[0] == 200)

        os.kill(first.pid, signal.SIGKILL)
        eventually(lambda: "2 of 3 nodes are up, and NO more can be lost" in status(last)[1])
        eventually(lambda: scrape(last).get("nodes_spare") == 0 and last.call("/readyz")[0] == 200)

        os.kill(second.pid, signal.SIGKILL)
        eventually(lambda: "cannot tell which nodes are up" in status(last)[1])
        assert (status(last)[0], last.call("/readyz")[0], last.call("/healthz")[0]) == (1, 503, 200)
        metrics = scrape(last)
        assert metrics["ready"] == 0 and "nodes_up" not in metrics


def test_a_restart_that_waits_for_readiness_keeps_every_vote(tmp_path: Path) -> None:
    with cluster(tmp_path, 3, SMALL) as [_, _, node]:
        os.kill(node.pid, signal.SIGKILL)
        eventually(lambda: node.call("/healthz")[0] == 0)
        with running(*node.command):
            eventually(lambda: node.call("/readyz")[0] == 200)
            assert scrape(node)["replica"] == 1


def test_json_logs_hold_only_json_even_for_a_failure(tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        command = [*node.command, "--log-format", "json"]
        twin = subprocess.run(command, capture_output=True, text=True, check=False)
    [waiting, failure] = map(json.loads, twin.stderr.splitlines())
    assert "is taken" in waiting["message"]
    assert (twin.returncode, failure["level"], failure["event"]) == (1, "ERROR", "failed")
    assert "in use by another node" in failure["message"]
    with running(*command, stderr=subprocess.PIPE) as again:
        assert again.stderr
        assert next(line for line in map(json.loads, again.stderr) if line.get("event") == "elected")["timestamp"]


def test_the_page_routes_refuse_bad_input_by_name(tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        for path, code, cause in [
            ("/v1/signals?limit=201", 400, "from 1 to 200"),
            ("/v1/signal?name=load&limit=0", 400, "from 1 to 200"),
            ("/v1/signal?name=lode", 400, "lode"),
            ("/v1/alarms?serch=x", 400, "serch"),
            ("/assets/missing.js", 404, "missing.js"),
        ]:
            answer, body = node.settled(path)
            assert answer == code and cause in body["message"], path
        last_page = node.settled(f"/v1/signal?name=load&limit=1&inputs_from={2**64 - 1}")[1]["inputs"]
        assert (last_page["from"], [one["name"] for one in last_page["signals"]]) == (1, ["b"])
