"""Tries a request on one node after another."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, TypeVar

from ._errors import Denied, Error, Invalid, OtherCluster, Outdated, Unreachable
from ._forks import inherited
from ._routes import Routes
from ._search import STEP_S, Search
from ._transport import OTHER_CLUSTER, Failure, Request, Transport

T = TypeVar("T")

STATUS = Request("GET", "/v1/status")
SURVEY_EVERY_S = 5.0
# Old history has to be computed again, which may take this long.
PATIENCE_S_MAX = 60.0
# A tunnel may take a whole body at once, and then pass it on as slowly as a node allows.
SLOWEST_BYTES_PER_S = 2000
PROBE_PATIENCE_S = 4.0
# Advertised addresses that are tried at a time, until one has answered.
SCOUTS = 3
RETRY_PAUSE_S = (0.001, 0.04)
OVERLOAD_PAUSE_S = (0.005, 0.2)


def deadline_after(timeout_s: float | None) -> float:
    return math.inf if timeout_s is None else time.monotonic() + timeout_s


@dataclass
class Failures:
    """Of one request, in a row."""

    total: int = 0
    silences: int = 0
    # Whether some node has been silent. The next may be stopped too, so it must first show that it is ready.
    is_wary: bool = False
    search: Search | None = None

    def count(self, failure: Failure, was_probe: bool) -> float:
        """Returns the seconds to pause: twice as many each time, less up to a half so that clients drift apart."""
        self.total += 1
        self.silences += failure.is_silence and not was_probe
        self.is_wary |= failure.is_silence
        first_s, most_s = OVERLOAD_PAUSE_S if failure.is_overload else RETRY_PAUSE_S
        return min(first_s * 2.0 ** min(self.total - 1, 20), most_s) * random.uniform(0.5, 1)


class Cluster:
    def __init__(self, addresses: Iterable[str], transport: Transport, timeout_s: float) -> None:
        nodes = [transport.address(address) for address in addresses]
        if not nodes:
            raise Invalid("give the address of at least one node")
        self.transport = transport
        self.routes = Routes(nodes)
        self._timeout_s = timeout_s
        self._survey_at = math.inf
        self._advertised: set[str] = set()
        self._scouts: list[threading.Thread] = []
        self._lock = threading.Lock()
        inherited.add(self)
        self.retry(self._probe, deadline_after(timeout_s))
        # The first sinks stay where they start, so it is worth a moment to know whether they may use all nodes.
        for scout in self._scouts[:1]:
            scout.join(STEP_S)

    def start_afresh(self) -> None:
        self._lock = threading.Lock()
        self.routes.start_afresh()

    def call(self, request: Request) -> dict[str, Any]:
        """Makes a request that is safe to repeat."""
        deadline = deadline_after(self._timeout_s)
        return self.retry(lambda node, patience_s: self.transport.call(node, request, patience_s), deadline)

    def command(self, request: Request, as_of: int) -> None:
        """Makes a request of which no copy takes effect once this has returned. `as_of` is a wave that is saved."""
        while True:
            try:
                self.call(replace(request, target=f"{request.target}?as_of={as_of}"))
                return
            except Outdated as refusal:
                as_of = refusal.as_of

    def retry(
        self, attempt: Callable[[str, float], T], deadline: float, failures: Failures | None = None, body_bytes: int = 0
    ) -> T:
        """Calls `attempt` with a node and the seconds to wait for it, until it raises no `Failure`.

        The deadline is looked at between attempts. Cutting one short would blame a node that did no wrong.
        """
        failures = failures or Failures()
        while True:
            node, is_blamed = self.routes.choose()
            # Only a node that shows signs of life earns a longer wait, or a stopped one would hold us for long.
            is_probing = is_blamed or failures.is_wary or failures.search is not None
            try:
                if is_probing:
                    node, error = self._next_answer(failures, deadline)
                    if error:
                        raise error
                    is_probing, failures.search = False, None
                self.survey_if_due(node)
                patience_s = self.routes.patience_s(time.monotonic()) * 2.0 ** min(failures.silences, 20)
                outcome = attempt(node, min(patience_s, PATIENCE_S_MAX + body_bytes / SLOWEST_BYTES_PER_S))
            except Failure as failure:
                self.blame(node, failure)
                time.sleep(failures.count(failure, is_probing))
                if time.monotonic() >= deadline:
                    message = f"no node served the request in time; the last one tried was {node}: {failure}"
                    raise Unreachable(message) from failure
            else:
                self.routes.served(node)
                return outcome

    def blame(self, node: str, failure: Failure) -> None:
        is_refusal = failure.status is not None and not failure.is_overload
        if failure.is_other_cluster or (is_refusal and node not in self._advertised):
            # Behind a load balancer, only a new connection leads to another node.
            self.transport.close()
        if failure.is_other_cluster:
            if self.routes.met_other_cluster(time.monotonic(), node):
                raise OtherCluster(f"{node}: {failure}") from failure
        elif not failure.is_overload:
            self.routes.failed(time.monotonic(), node, answered=failure.status is not None)
            self._try_advertised()

    def survey_if_due(self, node: str) -> None:
        """Keeps up with nodes that join, so that the client outlives all that it was given."""
        now = time.monotonic()
        if now >= self._survey_at:
            self._survey_at = now + SURVEY_EVERY_S
            with suppress(Failure, Denied):
                self._probe(node, self.routes.patience_s(now))

    def _next_answer(self, failures: Failures, deadline: float) -> tuple[str, Exception | None]:
        failures.search = failures.search or Search(self.routes, lambda node: self._probe(node, PROBE_PATIENCE_S))
        while not (answer := failures.search.step()):
            if time.monotonic() >= deadline:
                raise Unreachable("no node served the request in time; those that were asked last are silent")
        return answer

    def _probe(self, node: str, patience_s: float) -> None:
        """Learns the members and the leader, and fails unless the node is ready."""
        status = self.transport.call(node, STATUS, patience_s)
        # While outputs stall, no other node would serve better.
        if not status.get("ready") and status.get("health") != "stalled":
            raise Failure(f"it is not ready, and waits for: {status.get('waiting_for')}", 503)
        with self._lock:
            self.transport.cluster_id = self.transport.cluster_id or status.get("cluster_id")
        self._check_cluster(status)
        members = [member for member in status["nodes"] if member["http"]]
        self._advertised = {member["http"] for member in members}
        leader = next((member["http"] for member in members if member["name"] == status["leader"]), None)
        self.routes.learn(time.monotonic(), {member["http"]: member["up"] for member in members}, leader)
        self._survey_at = time.monotonic() + SURVEY_EVERY_S
        self._try_advertised()

    def _check_cluster(self, status: dict[str, Any]) -> None:
        """For a request that was sent before the id was known, or to a node that is too old to refuse it."""
        if status.get("cluster_id") != self.transport.cluster_id:
            raise Failure(f"it is not of the cluster {self.transport.cluster_id}", OTHER_CLUSTER)

    def _try_advertised(self) -> None:
        """Lets the client use the addresses that nodes advertise, once one of them is seen to lead to its cluster."""

        def scout(node: str) -> None:
            with suppress(Failure, Error):
                self._check_cluster(self.transport.call(node, STATUS, PROBE_PATIENCE_S))
                self.routes.use_advertised()

        with self._lock:
            if not any(thread.is_alive() for thread in self._scouts):
                nodes = self.routes.untried(SCOUTS)
                self._scouts = [threading.Thread(target=scout, args=(node,), daemon=True) for node in nodes]
                for thread in self._scouts:
                    thread.start()
