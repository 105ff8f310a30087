"""The entry point."""

import json
import os
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, Self

from ._cluster import STATUS, Cluster
from ._errors import Invalid
from ._sink import Sink, sink_path
from ._transport import Request, Transport, get, post
from ._values import Frame, Gaps, Key, Only, Rows
from ._writer import Writer

_NAMES_PER_REQUEST_MAX = 1000


class Client:
    """A connection to a whole cluster. Threads may share it."""

    def __init__(
        self,
        addresses: str | Iterable[str] = "127.0.0.1:7400",
        *,
        ca: str | os.PathLike[str] | None = None,
        token: str | Callable[[], str] | None = None,
        timeout: float = 10.0,
        cluster_id: str | None = None,
    ) -> None:
        """Takes the `host:port` of one or more nodes, and learns the others from the first that is ready.

        `ca` is the path of the cluster's ca.pem, and switches TLS on. `token` may be a function, which is asked before
        each request. The two default to WAVEFRONT_CA and WAVEFRONT_TOKEN. `timeout` is how many seconds to keep trying
        to connect, read or commit.

        The client talks to one cluster only: that of `cluster_id` or WAVEFRONT_CLUSTER_ID, or else the first node's.
        """
        token = token or os.environ.get("WAVEFRONT_TOKEN") or None
        ask_token = (lambda: token.strip()) if isinstance(token, str) else token
        cluster_id = cluster_id or os.environ.get("WAVEFRONT_CLUSTER_ID")
        transport = Transport(ca or os.environ.get("WAVEFRONT_CA"), ask_token, cluster_id and cluster_id.lower())
        self._cluster = Cluster(addresses.split(",") if isinstance(addresses, str) else addresses, transport, timeout)

    @classmethod
    def local(cls, folder: str | os.PathLike[str], *, timeout: float = 10.0) -> Self:
        """Connects to the cluster that `wavefront up --dir` runs in this folder."""
        cluster = json.loads(Path(folder, "cluster.json").read_text())
        token = Path(cluster["token_file"]).read_text() if cluster.get("token_file") else None
        addresses = [node["http"] for node in cluster["nodes"]]
        return cls(addresses, ca=cluster.get("ca"), token=token, timeout=timeout, cluster_id=cluster.get("cluster_id"))

    @property
    def cluster_id(self) -> str:
        """Drawn when the cluster was founded or restored. Keep it with a sink's position or a writer's `seq`."""
        return self._cluster.transport.cluster_id or ""

    def writer(self, name: str | None = None, next_seq: int = 1) -> Writer:
        """A writer, by default under a new, random name.

        A program that keeps `next_seq` with its input can send its last batches again after a restart, and each still
        counts once.
        """
        return Writer(self._cluster, name, next_seq)

    def writer_for(self, seconds: float) -> Writer:
        """A writer for a program that runs often.

        The cluster forgets its name after this long, and then refuses its batches, saved or not. So choose far longer
        than any outage that the program waits out.
        """
        return Writer(self._cluster, None, 1, f"@until-{int((time.time() + seconds) * 1000)}")

    def sink(
        self,
        *patterns: str,
        after: int | None = None,
        name: str | None = None,
        every_wave: bool = False,
        keys: Iterable[Key] | None = None,
        only: Only | None = None,
    ) -> Sink:
        """A sink for the signals that match. It subscribes when its first frame is asked for.

        It starts with a snapshot, unless it goes on `after` a wave, or has a `name` under which a position was
        committed. With `every_wave`, it also delivers the waves in which none of the signals changed. With `keys`,
        it follows only those of keyed signals. With `only`, it follows the keys and signals that have such a value.
        """
        return Sink(self._cluster, _joined(patterns), after, name, every_wave, {"keys": _listed(keys), "only": only})

    def read(
        self,
        *patterns: str,
        wave: int | None = None,
        at_ms: int | None = None,
        keys: Iterable[Key] | None = None,
        only: Only | None = None,
    ) -> Frame:
        """A snapshot that is no older than any wave acknowledged or emitted before this call.

        With `wave` it is of that past wave, and with `at_ms` of the last wave that is not after that Unix time.
        With `keys`, it has only those of keyed signals. With `only`, it has the keys and signals with such a value.
        """
        request = get("/v1/read", signals=_joined(patterns), wave=wave, at=at_ms, keys=_listed(keys), only=only)
        return Frame.from_json(self._cluster.call(request))

    def series(
        self, signal: str, from_ms: int, to_ms: int, *, key: Key | None = None, step_ms: int | None = None
    ) -> Rows:
        """A source's readings, a total's growth, a level's values or a `close`'s statements, as fresh as a read.

        The rows begin from `from_ms` up to, but not including, `to_ms`. A level needs `step_ms`.
        A total's steps of 0 are left out, and so are the times at which a level had no value.
        """
        request = get("/v1/series", signal=signal, key=key, from_ms=from_ms, to_ms=to_ms, step_ms=step_ms)
        return Rows.from_json(self._cluster.call(request))

    def gaps(
        self, source: str, from_ms: int, to_ms: int, *, key: Key | None = None, every_ms: int | None = None
    ) -> Gaps:
        """The times from `from_ms` up to `to_ms` for which the keys of a source with `per` have no actual reading.

        A reading without an end covers the time to the next, but at most `every_ms`.
        """
        request = get("/v1/gaps", signal=source, key=key, from_ms=from_ms, to_ms=to_ms, every_ms=every_ms)
        return Gaps.from_json(self._cluster.call(request))

    def save_names(self, space: str, names: Iterable[str]) -> list[int]:
        """Saves names of this key space, and gives their keys. A write saves its names by itself."""
        requests = (post("/v1/names", {"space": space, "names": page}) for page in _pages(names))
        return [key for request in requests for key in self._cluster.call(request)["keys"]]

    def names(self, space: str, keys: Iterable[int]) -> list[str | None]:
        """Each key's name, if it has one. It is as fresh as a read."""
        requests = (get("/v1/names", space=space, keys=_listed(page)) for page in _pages(keys))
        return [name for request in requests for name in self._cluster.call(request)["names"]]

    def drop_sink(self, name: str) -> None:
        """Forgets a named sink's position, and lets go of the history that was kept for it."""
        self._cluster.command(Request("DELETE", sink_path(name)), as_of=0)

    def status(self) -> dict[str, Any]:
        """One node's view of the cluster."""
        return self._cluster.call(STATUS)

    def close(self) -> None:
        """Closes the idle connections."""
        self._cluster.transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _joined(patterns: tuple[str, ...]) -> str:
    if not patterns:
        raise Invalid("name at least one signal or pattern")
    return ",".join(patterns)


def _listed(keys: Iterable[Key] | None) -> str | None:
    if keys is None:
        return None
    texts = [str(key) for page in _pages(keys) for key in page]
    if not texts:
        raise Invalid("`keys` is empty: name at least one, or leave it out to get all")
    if bad := [text for text in texts if "," in text]:
        raise Invalid(f"{bad[0]!r} is no key: a name has no commas")
    return ",".join(texts)


def _pages(keys: Iterable[Key]) -> Iterator[list[Key]]:
    if isinstance(keys, str):
        raise Invalid(f"give a list of keys or names, such as [{keys!r}]")
    rest = iter(keys)
    while page := list(islice(rest, _NAMES_PER_REQUEST_MAX)):
        yield page
