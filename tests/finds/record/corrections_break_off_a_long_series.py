"""A series of all keys that is read slowly breaks off with no fault, if its readings are corrected meanwhile.

It takes a short history and a small cache of pages on disk. The control makes no corrections.
"""

import asyncio
import json
import random
import socket
import time

from lib import BROKEN, Cluster, _chunk, reactor, script

STEP, METERS, STEPS = 900_000, 200, 3000
GRAPH = {
    "keys": {"meter": {"expected": 1000, "retain_days": 100}},
    "sources": [{"name": "dial", "per": "meter"}],
    "reactors": [reactor("used", "register", ["dial"], "meter")],
}
SETTINGS = ["history_s=2", "page_memory_bytes=100000", "page_disk_bytes=0"]


@script(3, GRAPH, [word for it in SETTINGS for word in ("--set", it)])
async def test(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    node, first = cluster.nodes[0], (int(time.time() * 1000) // STEP - STEPS - 5) * STEP

    async def load() -> dict[int, list[int]]:
        dials = {key: [i * 1000 + random.randrange(900) for i in range(STEPS)] for key in range(METERS)}
        when = {"source": "dial", "at_ms": first, "step_ms": STEP}
        for low in range(0, METERS, 20):
            await cluster.write(*({**when, "key": key, "values": dials[key]} for key in range(low, low + 20)))
        return dials

    dials = await load()
    await asyncio.sleep(3)
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    link.connect(node.http)
    reader, writer = await asyncio.open_connection(sock=link)
    path = f"/v1/series?signal=dial&from_ms={first}&to_ms={first + STEPS * STEP}"
    writer.write(f"GET {path} HTTP/1.1\r\nHost: {node.host}:7400\r\n\r\n".encode())
    await reader.readuntil(b"\r\n\r\n")
    parts = [await _chunk(reader)]
    if not is_control:
        await load()
    await asyncio.sleep(10)
    try:
        while part := await asyncio.wait_for(_chunk(reader), 30):
            parts.append(part)
    except BROKEN:
        return True, "the whole series", f"a break after {sum(map(len, parts))} bytes"
    rows = {str(key): [[first + i * STEP, it] for i, it in enumerate(dial)] for key, dial in dials.items()}
    is_wrong = json.loads(b"".join(parts))["keys"] != rows
    return is_wrong, "the whole series", "other rows" if is_wrong else "that"
