"""The billing guide's query runs in DuckDB as it is printed."""

import re
import subprocess
import tomllib
from collections.abc import Callable

import duckdb
import pytest
from conftest import ROOT, LocalCluster


def test_duckdb_ranks_the_guides_invoices(start: Callable[..., LocalCluster], monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = start(1, graph=tomllib.loads((ROOT / "examples/billing.toml").read_text()))
    monkeypatch.chdir(cluster.folder)
    (cluster.folder / "examples").symlink_to(ROOT / "examples")
    guide = (ROOT / "docs/billing.md").read_text()
    for command in re.findall(r"^\$ wavefront (.*) --dir /tmp/billing$", guide, re.MULTILINE):
        subprocess.run([cluster.program, *command.split(), "--dir", "."], check=True, stdout=subprocess.DEVNULL)
    [(query, table)] = re.findall(r"```sql\n(.*?)```\n\n(.*?)\n\n", guide, re.DOTALL)
    rows = duckdb.sql(query).fetchall()
    assert [f"| {' | '.join(map(str, row))} |" for row in rows] == table.splitlines()[2:]
