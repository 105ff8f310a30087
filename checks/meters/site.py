"""A cluster of three nodes, used through its commands."""

import json
import math
import subprocess
import time
from pathlib import Path
from typing import Any, Self

from wavefront import Client

Json = dict[str, Any]


class Site:
    def __init__(self, program: Path, folder: Path) -> None:
        self.folder, self.failures = folder, 0
        self._program = program
        self._up: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._up:
            self._up.terminate()
            self._up.wait()

    def start(self, sources: list[Json], reactors: list[Json]) -> Client:
        graph = self.save("graph.json", json.dumps({"sources": sources, "reactors": reactors}).encode())
        command = [str(self._program), "up", "--nodes", "3", "--graph", str(graph), "--dir", str(self.folder)]
        self._up = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        while not (listing := self.folder / "cluster.json").exists():
            if self._up.poll() is not None:
                raise RuntimeError("the cluster did not start")
            time.sleep(0.05)
        return Client(json.loads(listing.read_text())["nodes"][0]["http"])

    def save(self, name: str, content: bytes) -> Path:
        (self.folder / name).write_bytes(content)
        return self.folder / name

    def load(self, file: Path, *flags: str) -> None:
        command = [str(self._program), "import", str(file), *flags, "--dir", str(self.folder)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        print(f"{file.name}: {done.stdout.strip()}")
        self.expect("the import's complaint", done.stderr if done.returncode else None, None)

    def load_again(self, client: Client, patterns: str, file: Path, *flags: str) -> None:
        """Under its name the file is recognised. Under another, the cluster must know each reading."""
        before = client.read(patterns)
        for name in ([], ["--name", "again"]):
            self.load(file, *flags, *name)
        after = client.read(patterns)
        waves = range(before.wave + 1, after.wave + 1)
        with client.sink(patterns, after=before.wave, every_wave=True) as sink:
            changes = [frame.values for _, frame in zip(waves, sink, strict=False) if frame.values]
        self.expect("what importing again has changed", changes, [])

    def expect(self, what: str, found: object, right: object, tolerance: float = 0) -> None:
        """`tolerance` is relative, and only for results whose products are rounded."""
        is_close = (
            isinstance(found, float) and isinstance(right, float) and math.isclose(found, right, rel_tol=tolerance)
        )
        if found != right and not is_close:
            self.failures += 1
            print(f"WRONG {what}: {found!r}, not {right!r}")
        elif right:
            print(f"  {what}: {found!r}")


def reactor(name: str, kind: str, inputs: list[str], **params: object) -> Json:
    return {"name": name, "kind": kind, "inputs": inputs} | ({"params": params} if params else {})
