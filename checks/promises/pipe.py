"""A child process that takes and prints lines of JSON."""

import json
import queue
import subprocess
import threading
from typing import Self

from .record import Json
from .session import Session


class Pipe:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process
        self._lines: queue.SimpleQueue[Json] = queue.SimpleQueue()
        threading.Thread(target=self._read, daemon=True).start()

    @classmethod
    def to_rust_client(cls, session: Session, holder: str, spread: bool, **role: object) -> Self:
        job = json.dumps({"addresses": session.addresses, "spread": spread, **role})
        return cls(session.spawn([str(session.program), "client", job], holder))

    def _read(self) -> None:
        assert self._process.stdout
        assert self._process.stderr
        for line in self._process.stdout:
            if line.endswith("\n"):
                self._lines.put(json.loads(line))
        self._lines.put({"failed": f"the process ended with {self._process.wait()}: {self._process.stderr.read()}"})

    def send(self, message: object) -> None:
        print(json.dumps(message), file=self._process.stdin, flush=True)

    def receive(self, timeout: float) -> Json | None:
        try:
            message = self._lines.get(timeout=timeout)
        except queue.Empty:
            return None
        if "failed" in message:
            raise RuntimeError(message["failed"])
        return message

    def close(self) -> None:
        self._process.kill()
