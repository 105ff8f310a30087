#!/usr/bin/env python3
"""A quiet named sink that has committed every frame stops all writes once it has connected again. Python's always does.

Imports lib.py of tests/finds/storage. Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
PROGRAM is checks/program. Three nodes with disks of 24 MB restart in turn under a Rust sink, a Python sink and one that
acts as an EventSource. Each has a twin that does not commit its last frame, and must keep its position.
In the control no node restarts, and the Python sinks take every wave.
"""

import urllib.request
from contextlib import suppress
from http.client import HTTPException
from itertools import cycle

from lib import *
from wavefront import Client

own_mounts()
GRAPH = {"sources": [{"name": "meter", "merge": "sum"}, {"name": "alarm", "merge": "last"}], "reactors": []}
CLIENTS = ("rust", "python", "browser")


def python(addresses: list[str], name: str, every_wave: bool) -> None:
    sink = Client(addresses).sink("alarm", name=name, every_wave=every_wave)
    for frame in sink:
        if every_wave and name in CLIENTS and frame.wave % 10 == 0:
            sink.commit(frame.wave)


def browser(addresses: list[str], name: str) -> None:
    headers = {"Accept": "text/event-stream"}
    for address in cycle(addresses):
        request = urllib.request.Request(f"http://{address}/v1/subscribe?signals=alarm&sink={name}", headers=headers)
        with suppress(OSError, HTTPException):
            for line in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request):
                if line.startswith(b"id: "):
                    headers["Last-Event-ID"] = line[4:].decode().strip()
        time.sleep(0.1)


def test(control: bool) -> "str | None":
    c = Cluster(3, [], GRAPH, prepare=small_disk(24 << 20))
    addresses, owed = [f"127.0.0.1:{c.ports[i][1]}" for i in c.members], [f"{name}-owed" for name in CLIENTS]

    def ask(method: str, names: "tuple[str, ...] | list[str]", end: str = "", wave: int = 0) -> None:
        for name in names:
            if c.request(0, method, f"/v1/sinks/{name}{end}", {"wave": wave} if wave else None)[0] != 200:
                raise CannotRun(f"no {method} of {name}")

    first = c.write("a", 1, [{"source": "alarm", "value": 1}])["wave"]
    ask("POST", [*CLIENTS, *owed], "/commit", first)
    for end in ("", "-owed"):
        job = {"addresses": addresses, "spread": False, "role": "sink", "patterns": ["alarm"], "every_wave": False}
        command = [sys.argv[1], "client", json.dumps(job | {"name": f"rust{end}"})]
        atexit.register(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL).kill)
        threading.Thread(target=python, args=(addresses, f"python{end}", control), daemon=True).start()
        threading.Thread(target=browser, args=(addresses, f"browser{end}"), daemon=True).start()
    sleep(2)
    last = c.write("a", 2, [{"source": "alarm", "value": 2}])["wave"]
    ask("POST", CLIENTS, "/commit", last)
    sleep(3)
    for i in [] if control else c.members:
        c.kill(i)
        c.start(i)
        c.whole(20)
    for seq in range(1, 401):
        rows, tries = [{"source": "meter", "value": random.getrandbits(48) - 2**47} for _ in range(10000)], 0
        while (answer := c.request(0, "POST", "/v1/write", {"writer": "w", "seq": seq, "updates": rows}))[0] != 200:
            sleep(0.2)
            if (tries := tries + 1) == 25 and owed and "sink" in str(answer):
                sinks = {it["name"]: it["wave"] for i in c.members for it in c.status(i).get("sinks", [])}
                if any(sinks[name] >= last for name in owed):
                    return f"expected: those that owe wave {last} stay before it. Got: {sinks}"
                ask("DELETE", owed)
                owed = []
            elif tries > 100:
                return f"expected: 400 batches are saved. Got: {seq - 1}, and then {answer}"
        sleep(0.03)
    return "expected: the sinks that owe a commit stop writes. Got: no refusal" if owed else None


main(test)
