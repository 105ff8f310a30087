"""Looks for a node that is ready, without waiting for those that are stopped."""

import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue

from ._routes import Routes

# An answer gets this long before another node is asked too.
STEP_S = 0.05


class Search:
    """Each question has a thread of its own, and stays open while further nodes are asked."""

    def __init__(self, routes: Routes, probe: Callable[[str], None]) -> None:
        self._routes = routes
        self._probe = probe
        self._open: list[str] = []
        self._answers: SimpleQueue[tuple[str, Exception | None]] = SimpleQueue()

    def step(self) -> tuple[str, Exception | None] | None:
        """Asks one more node. Gives any node that has answered and why it is not ready, or None if none has."""
        if self._answers.empty() and (node := self._routes.choose_besides(self._open)):
            self._open.append(node)
            threading.Thread(target=self._ask, args=(node,), daemon=True).start()
        try:
            node, error = self._answers.get(timeout=STEP_S)
        except Empty:
            return None
        if error is None:
            for outrun in self._open[: self._open.index(node)]:
                self._routes.failed(time.monotonic(), outrun, answered=False)
        self._open.remove(node)
        return node, error

    def _ask(self, node: str) -> None:
        try:
            self._probe(node)
        except Exception as error:
            self._answers.put((node, error))
        else:
            self._answers.put((node, None))
