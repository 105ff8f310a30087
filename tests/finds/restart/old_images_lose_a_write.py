#!/usr/bin/env python3
"""Five of eleven machines return on old images while a sixth is away, and an acknowledged write is lost.

Usage: old_images_lose_a_write.py PROGRAM [--control]. Needs only Python. The control sets old_images_max to the whole minority.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

program, control = sys.argv[1], "--control" in sys.argv
ROLLED_BACK, WITNESS, LATE = range(5), 5, range(6, 11)
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
started = []


def call(node, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    return json.load(direct.open(f"http://{nodes[node]['http']}{path}", data, timeout=3))


def until(seconds, attempt):
    deadline = time.time() + seconds
    while time.time() < deadline:
        with contextlib.suppress(OSError, ValueError):
            if result := attempt():
                return result
        time.sleep(0.1)


def write(seq, value):
    if not until(
        20,
        lambda: call(WITNESS, "/v1/write", {"writer": "w", "seq": seq, "updates": [{"source": "s", "value": value}]}),
    ):
        print("could not write")
        sys.exit(2)


def kill(which):
    for node in which:
        os.kill(nodes[node]["pid"], 9)
    time.sleep(0.3)


def boot(which):
    """Each gets an empty folder for its anchor in memory, as after a reboot."""
    for node in which:
        env = {**os.environ, "RUNTIME_DIRECTORY": tempfile.mkdtemp(dir=memory)}
        started.append(
            subprocess.Popen(nodes[node]["command"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )


with tempfile.TemporaryDirectory() as top, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    top = Path(top)
    (top / "graph.json").write_text(
        json.dumps(
            {"sources": [{"name": "s", "merge": "sum"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["s"]}]}
        )
    )
    up = [
        program,
        "up",
        "--nodes",
        "11",
        "--graph",
        top / "graph.json",
        "--dir",
        top / "c",
        *["--set", "old_images_max=5"] * control,
    ]
    started.append(
        subprocess.Popen(
            up, env={**os.environ, "RUNTIME_DIRECTORY": memory}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    )
    try:
        nodes = until(60, lambda: json.loads((top / "c/cluster.json").read_text())["nodes"]) or sys.exit(2)
        write(1, 5)
        time.sleep(3)
        for node in ROLLED_BACK:
            os.kill(nodes[node]["pid"], 19)
        kill(LATE)
        for node in ROLLED_BACK:
            shutil.copytree(nodes[node]["dir"], top / f"image{node}")
            shutil.copy(nodes[node]["dir"] + ".anchor", top / f"image{node}.anchor")
        for node in ROLLED_BACK:
            os.kill(nodes[node]["pid"], 18)
        write(2, 2)
        kill([*ROLLED_BACK, WITNESS])
        for node in ROLLED_BACK:
            shutil.rmtree(nodes[node]["dir"])
            shutil.copytree(top / f"image{node}", nodes[node]["dir"])
            shutil.copy(top / f"image{node}.anchor", nodes[node]["dir"] + ".anchor")
        boot([*ROLLED_BACK, *LATE])
        total = lambda: call(LATE[0], "/v1/read?signals=t")["values"]["t"]
        without = until(15, total)
        boot([WITNESS])
        time.sleep(5)
        after = until(30, total)
    finally:
        for process in started:
            process.kill()
            process.wait()
print(
    f"expected: a stall or 7 while the sixth is away, and then 7; got {without or 'a stall'}, and then {after or 'a stall'}"
)
sys.exit(0 if without in (None, 7) and after == 7 else 1)
