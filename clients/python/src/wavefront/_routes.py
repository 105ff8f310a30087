"""What a client knows of the nodes: which to use, and how long to wait for it. No I/O."""

import random
import threading
from collections.abc import Container, Iterable, Mapping

# Long enough to sit out a hiccup. An idle cluster makes a wave every 250 ms.
PATIENCE_S_MIN = 0.35
PATIENCE_S_MAX = 3.0
SLOWEST_HALF_LIFE_S = 1.0
# A node that refused is alive, so it is tried again before one that went silent up to this much earlier.
SILENCE_PENALTY_S = 1.0
# For this long a stranger at every given address may be a load balancer's stale entry, or a tunnel being moved.
OTHER_CLUSTER_S = 10.0


class Routes:
    """Shared by a client's writers and sinks, so that a failure which one of them meets spares the others.

    Blame never expires, since going back to a stopped node would cost another time-out. It ends when the node serves
    something, and a blamed node is used only while all are blamed.
    """

    def __init__(self, addresses: Iterable[str]) -> None:
        self._lock = threading.Lock()
        self._blame: dict[str, float] = dict.fromkeys(addresses, 0.0)
        self._given = frozenset(self._blame)
        # Behind a tunnel or a load balancer, the addresses that nodes advertise lead nowhere, or to strangers.
        self._keeps_to_given = True
        self._listed: set[str] = set()
        self._foreign_since: dict[str, float] = {}
        self._leader: str | None = None
        self._seed = random.getrandbits(64)
        self._slowest_s = self._slowest_at = 0.0

    def start_afresh(self) -> None:
        self._lock = threading.Lock()

    def choose(self) -> tuple[str, bool]:
        """The node to use, and whether it is blamed."""
        with self._lock:
            node = min(self._usable(), key=self._rank)
            return node, self._blame[node] > 0

    def choose_besides(self, others: Container[str]) -> str | None:
        with self._lock:
            return min((node for node in self._usable() if node not in others), key=self._rank, default=None)

    def _usable(self) -> Iterable[str]:
        return self._given if self._keeps_to_given else self._blame

    def untried(self, count: int) -> list[str]:
        """Some advertised addresses, unless one has been seen to lead to the cluster."""
        with self._lock:
            nodes = [node for node in self._blame if self._keeps_to_given and node not in self._given]
            return random.sample(nodes, min(count, len(nodes)))

    def use_advertised(self) -> None:
        with self._lock:
            self._keeps_to_given = False

    def _rank(self, node: str) -> tuple[float, bool, int]:
        """Going straight to the leader saves a hop."""
        return self._blame[node], node != self._leader, hash((self._seed, node))

    def learn(self, now: float, is_up: Mapping[str, bool], leader: str | None) -> None:
        with self._lock:
            self._leader = leader
            # Those that have left are forgotten, except the given ones, which are the way back to the cluster.
            self._listed = (self._listed & self._given) | set(is_up)
            self._blame = {node: blame for node, blame in self._blame.items() if node in is_up or node in self._given}
            self._blame |= dict.fromkeys(self._listed - set(is_up), now + SILENCE_PENALTY_S)
            for node, up in is_up.items():
                self._blame[node] = self._blame.get(node) or (0.0 if up else now + SILENCE_PENALTY_S)

    def served(self, node: str) -> None:
        with self._lock:
            self._blame[node] = 0.0
            self._foreign_since.clear()

    def met_other_cluster(self, now: float, node: str) -> bool:
        """Returns whether the client's own is gone from all the given addresses."""
        with self._lock:
            self._blame[node] = now + SILENCE_PENALTY_S
            self._foreign_since.setdefault(node, now)
            return all(self._foreign_since.get(given, now) + OTHER_CLUSTER_S <= now for given in self._given)

    def failed(self, now: float, node: str, *, answered: bool) -> None:
        with self._lock:
            self._blame[node] = now if answered else now + SILENCE_PENALTY_S
            if answered:
                self._foreign_since.pop(node, None)

    def took(self, now: float, seconds: float) -> None:
        with self._lock:
            if seconds >= self._slowest(now):
                self._slowest_s, self._slowest_at = seconds, now

    def patience_s(self, now: float) -> float:
        """How long to wait for an answer before trying again."""
        with self._lock:
            return min(max(2 * self._slowest(now), PATIENCE_S_MIN), PATIENCE_S_MAX)

    def _slowest(self, now: float) -> float:
        return float(self._slowest_s * 0.5 ** (max(now - self._slowest_at, 0) / SLOWEST_HALF_LIFE_S))
