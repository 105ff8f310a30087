"""The alerting rules, and the metrics that they rest on, by Prometheus's own tool."""

import re
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from cluster import SMALL, WAVEFRONT, cluster, eventually
from test_monitors import MANUAL, scrape

RULES = Path(__file__).parents[2] / "deploy/alerts.yml"
CASES = Path(__file__).with_name("alerts.test.yml")


def test_each_alert_fires_when_it_should_and_is_in_the_manual() -> None:
    subprocess.run(["promtool", "test", "rules", CASES], check=True)
    for name in re.findall(r"alert: (\w+)", RULES.read_text()):
        assert f"alertname: {name}\n" in CASES.read_text() and f"`{name}`" in MANUAL.read_text()


def test_a_node_has_every_metric_that_the_rules_use(tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL, "--tls") as [node]:
        keys, address = tmp_path / "keys", node.url.removeprefix("http://")
        context = ssl.create_default_context(cafile=keys / "ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {(keys / 'admin.token').read_text().strip()}")]

        def call(path: str, body: bytes | None = None) -> str:
            return str(opener.open(f"https://{address}{path}", body).read().decode())

        call("/v1/sinks/billing/commit", b'{"wave": 1}')
        metrics = call("/metrics")
        assert set(re.findall(r"wavefront_\w+", RULES.read_text())) <= set(re.findall(r"wavefront_\w+", metrics))
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        assert "wavefront_healthy 1" in metrics

        subprocess.run([WAVEFRONT, "keys", "renew", keys, "--hosts", "127.0.0.1", "--days", "3"], check=True)
        eventually(lambda: "A certificate in node.pem on n0 expires within 3 days" in call("/v1/status"))
        metrics = call("/metrics")
        end = re.search(r'certificate_expiry_timestamp_seconds\{file="node.pem"\} (\d+)', metrics)
        assert end and round((int(end[1]) - time.time()) / 86400) == 3 and "wavefront_healthy 0" in metrics


def test_a_sinks_lag_and_the_readings_set_aside_are_counted(tmp_path: Path) -> None:
    with cluster(tmp_path, 1, SMALL) as [node]:
        wave = node.write("gw", {"a": 1})
        assert node.settled("/v1/sinks/billing/commit", {"wave": wave})[0] == 200
        next_year_ms = int(time.time() + 365 * 86400) * 1000
        updates = [{"source": source, "value": 1, "at_ms": next_year_ms} for source in "ab"]
        assert node.settled("/v1/write", {"writer": "gw", "seq": 2, "updates": updates})[0] == 200
        subprocess.run([WAVEFRONT, "backup", tmp_path / "forces-a-checkpoint.wfa", "--dir", tmp_path], check=True)
        eventually(lambda: scrape(node)["readings_set_aside"] == 2 and scrape(node)["sink_lag_seconds billing"] > 2)

        behind = scrape(node)
        assert behind["sink_lag_waves billing"] == behind["saved_wave"] - wave
        node.settled("/v1/sinks/billing/commit", {"wave": int(behind["saved_wave"])})
        assert scrape(node)["sink_lag_seconds billing"] < behind["sink_lag_seconds billing"]
