"""What all scripts share: their arguments and exit codes, node processes, and plain HTTP. Needs Python 3.11 and Linux.

Temporary folders stay if KEEP is set. All other traces of a script end with it.
"""

import atexit
import glob
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, suppress
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")
Answer = tuple[int, Any]

PROGRAM = os.path.abspath(next((word for word in sys.argv[1:] if not word.startswith("--")), ""))
CONTROL = "--control" in sys.argv
# That of a cluster of this release, once its upgrade is finished.
VERSION = 7
# A node that is started under these words ends even if its script is killed.
TIED = ("setpriv", "--pdeathsig", "KILL")
BREAKS = (OSError, http.client.HTTPException)
# The commands whose late copies `as_of` keeps from taking effect.
FENCED = re.compile(r"/v1/(sinks/[^/?]+(/commit)?|drain|dismiss)")

_processes: list[subprocess.Popen[Any]] = []
_folders: list[str] = []
_ports: set[int] = set()


class CannotRun(Exception):
    pass


def cannot_run(why: object) -> NoReturn:
    print("could not run:", why)
    sys.exit(2)


def exit_code(shows_bug: Callable[[], object]) -> int:
    """1 if the bug shows, 0 if it does not, and 2 if the script could not tell."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return int(bool(shows_bug()))
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        return 2


def conclude(shows_bug: Callable[[], object]) -> NoReturn:
    """Ends the script, whatever threads it has left."""
    code = exit_code(shows_bug)
    clean_up()
    sys.stdout.flush()
    os._exit(code)


@atexit.register
def clean_up() -> None:
    kill(_processes)
    for path in _folders:
        if os.environ.get("KEEP") and not path.startswith("/dev/shm"):
            print("kept", path)
        else:
            shutil.rmtree(path, ignore_errors=True)


def until(attempt: Callable[[], T], seconds: float = 20, step: float = 0.05) -> T | None:
    """The first true outcome."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if outcome := attempt():
            return outcome
        time.sleep(step)
    return None


def need(attempt: Callable[[], T], what: str, seconds: float = 30) -> T:
    if outcome := until(attempt, seconds):
        return outcome
    raise CannotRun(f"waited {seconds} s for {what}")


def folder(within: str | None = None) -> str:
    _folders.append(tempfile.mkdtemp(prefix="wf-", dir=within))
    return _folders[-1]


def free_port(host: str = "127.0.0.1") -> int:
    """Below the range of outgoing connections, so that it stays free while its server restarts."""
    for port in random.SystemRandom().sample(range(12_000, 30_000), 1000):
        with socket.socket() as probe, suppress(OSError):
            probe.bind((host, port))
            if port not in _ports:
                _ports.add(port)
                return port
    raise CannotRun("no free port")


def spawn(command: Iterable[object], **options: Any) -> subprocess.Popen[Any]:
    _processes.append(process := subprocess.Popen([str(word) for word in command], **options))
    return process


def kill(processes: Iterable[subprocess.Popen[Any]]) -> None:
    """All at the same moment."""
    victims = list(processes)
    for process in victims:
        process.kill()
    for process in victims:
        process.wait()


def pause(process: subprocess.Popen[Any]) -> None:
    """Returns once all its threads stand. On busy cores, they can answer a request that is sent after the signal."""
    process.send_signal(signal.SIGSTOP)
    if process.returncode is None:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def start_node(
    program: str,
    name: str,
    *flags: object,
    zone: str,
    dir: object,
    memory: str,
    log: object,
    peer: str,
    http: str,
    join: Iterable[str] = (),
    settings: Iterable[str] = (),
    env: Mapping[str, str] | None = None,
    under: Iterable[str] = (),
    group: int | None = None,
) -> subprocess.Popen[Any]:
    """`memory` is the folder for its anchor in memory. Deleting that is what a reboot adds to a crash."""
    os.makedirs(memory, exist_ok=True)
    command = [*under, program, "node", "--name", name, "--zone", zone, "--dir", dir, "--listen", peer, "--http", http]
    command += ["--join", others] if (others := ",".join(join)) else []
    command += [word for setting in settings for word in ("--set", setting)]
    env = {**os.environ, "RUNTIME_DIRECTORY": memory, **(env or {})}
    with open(str(log), "a") as out:
        return spawn([*command, *flags], stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env, group=group)


def founding(nodes: int, graph_file: object) -> list[object]:
    return ["--found", "--nodes", nodes, "--graph", graph_file]


def shifted_clock(seconds: float, library: str) -> dict[str, str]:
    """The environment in which a program's clock is off by so much."""
    if not (found := glob.glob(f"/usr/lib/*/faketime/{library}.so.1")):
        raise CannotRun("faketime is not installed")
    return {"LD_PRELOAD": found[0], "FAKETIME": f"{seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def release(version: str) -> str:
    """The program of an earlier release, which `run` builds."""
    variable = f"WAVEFRONT_{version.replace('.', '_')}"
    if not os.path.exists(path := os.environ.get(variable, "")):
        raise CannotRun(f"set {variable} to the program of {version}")
    return path


def connect(address: str, timeout: float) -> closing[http.client.HTTPConnection]:
    return closing(http.client.HTTPConnection(address, timeout=timeout))


def exchange(
    link: http.client.HTTPConnection, method: str, path: str, body: object, headers: Mapping[str, str] | None = None
) -> tuple[int, bytes]:
    """Text and bytes go as they are, and any other body as JSON."""
    link.request(method, path, body if isinstance(body, str | bytes | None) else json.dumps(body), headers or {})
    answer = link.getresponse()
    return answer.status, answer.read()


def call(address: str, method: str, path: str, body: object = None, timeout: float = 5) -> Answer:
    """Sends a request once. Gives the status and the JSON, or 0 and the cause."""
    try:
        with connect(address, timeout) as link:
            status, text = exchange(link, method, path, body)
        return status, json.loads(text)
    except (*BREAKS, ValueError) as error:
        return 0, {"error": repr(error)}


def ask(
    addresses: Iterable[str], method: str, path: str, body: object = None, seconds: float = 30, timeout: float = 10
) -> Answer:
    """Repeats a request as docs/http.md says, on one node after the other. Gives the final answer, or the last.

    A command gets an `as_of` and an edit a `base`, so that a copy which was given up on does nothing later.
    """
    addresses, end = list(addresses), time.monotonic() + seconds
    if method != "GET" and FENCED.fullmatch(path):
        path += "?as_of=0"
    if path == "/v1/graph" and isinstance(body, dict) and "base" not in body:
        base = ask(addresses, "GET", path, None, seconds, timeout)[1].get("id")
        # The first releases have no ids.
        body = body if base is None else body | {"base": base}
    answer: Answer = 0, {"error": "no node runs"}
    for address in itertools.cycle(addresses):
        code, said = answer = call(address, method, path, body, timeout)
        if code == 409 and said["error"] == "outdated":
            path = re.sub(r"as_of=\d+", f"as_of={said['as_of']}", path)
        elif code not in (0, 429, 503):
            break
        if time.monotonic() > end:
            break
        time.sleep(0.04)
    return answer


def must(addresses: Iterable[str], method: str, path: str, body: object = None, **limits: float) -> Any:
    """As `ask`, for a step without which the script cannot go on. Gives the JSON."""
    code, answer = ask(addresses, method, path, body, **limits)
    if code != 200:
        raise CannotRun(f"{method} {path[:80]} got {code} {answer}")
    return answer


def subscription(address: str, query: str, timeout: float) -> Iterator[tuple[int, Any]]:
    """Gives (200, frame) for each frame until the connection breaks, or one refusal with its status."""
    with suppress(*BREAKS, ValueError), connect(address, timeout) as link:
        link.request("GET", f"/v1/subscribe?{query}")
        answer = link.getresponse()
        if answer.status != 200:
            yield answer.status, json.loads(answer.read())
            return
        while (line := answer.readline()).endswith(b"\n"):
            if line.startswith(b"data:"):
                yield 200, json.loads(line[5:])


def reactor(
    name: str, kind: str, inputs: Iterable[str] = (), per: str | None = None, **params: object
) -> dict[str, Any]:
    more = {field: it for field, it in (("per", per), ("params", params)) if it}
    return {"name": name, "kind": kind, "inputs": list(inputs), **more}
