"""A sink's subscriptions. A silent one stays open beside the next, as it may only be slow, and a new one is slower."""

import json
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from queue import Empty, SimpleQueue

from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from ._transport import Failure
from ._values import Frame

STREAMS_MAX = 3
# Beside a busy thread, each hand-over costs some milliseconds, so it must bring many frames.
BYTES_AHEAD_MAX = 4 << 20
READ_BYTES_MAX = 1 << 20


def _frames(response: BaseHTTPResponse, hear: Callable[[], None]) -> Iterator[bytearray]:
    buffer = bytearray()
    try:
        while chunk := response.read1(READ_BYTES_MAX):
            buffer += chunk
            if b"\n" in chunk:
                *lines, buffer = buffer.split(b"\n")
                yield from (line[5:] for line in lines if line.startswith(b"data:"))
                if b":holding" in lines:
                    hear()
            if buffer.startswith(b"data:"):
                hear()
    except HTTPError as error:
        raise Failure(error) from error
    raise Failure("it ended the stream", 503)


class _Stream:
    """One subscription on one node. It has a thread, since a read that has timed out cannot be taken up again."""

    def __init__(self, node: str) -> None:
        self.node = node
        self.heard_at = 0.0
        """When a part of a frame last came, or word that a new leader is taking over."""
        self._bytes_ahead = 0
        self._changed = threading.Condition()
        self._is_closed = False
        self._socket: socket.socket | None = None

    def run(self, subscribe: Callable[[], BaseHTTPResponse], events: "SimpleQueue[_Event]") -> None:
        try:
            with subscribe() as response:
                self._socket = getattr(response.connection, "sock", None)
                frames = _frames(response, self._hear)
                while self._wait_for_room():
                    text = next(frames)
                    self.count(len(text))
                    events.put((self, text))
        except Exception as error:
            # The connection may be back in the pool.
            self._socket = None
            events.put((self, error))

    def _hear(self) -> None:
        self.heard_at = time.monotonic()

    def _wait_for_room(self) -> bool:
        with self._changed:
            self._changed.wait_for(lambda: self._is_closed or self._bytes_ahead < BYTES_AHEAD_MAX)
            return not self._is_closed

    def count(self, more_bytes: int) -> None:
        with self._changed:
            self._bytes_ahead += more_bytes
            if self._bytes_ahead <= BYTES_AHEAD_MAX // 2:
                self._changed.notify()

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify()
        if self._socket:
            with suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)


_Event = tuple[_Stream, bytearray | Exception]


class Streams:
    """All go on from the same wave. The first to have a frame is kept, and the others are closed."""

    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        """Closing them in a forked process would end its parent's."""
        self._open: list[_Stream] = []
        self._events: SimpleQueue[_Event] = SimpleQueue()

    def add(self, node: str, subscribe: Callable[[], BaseHTTPResponse]) -> None:
        # The older ones have come further with their first frame.
        if len(self._open) == STREAMS_MAX:
            self._open.pop().close()
        self._open.append(stream := _Stream(node))
        threading.Thread(target=stream.run, args=(subscribe, self._events), daemon=True).start()

    def waiting(self) -> int:
        return self._events.qsize()

    def read(self, patience_s: float) -> tuple[str, Frame | None]:
        """A node and its frame, or None if that is still arriving. A `Failure` is the newest subscription's."""
        start = time.monotonic()
        deadline = start + patience_s
        while True:
            try:
                stream, event = self._events.get(timeout=max(deadline - time.monotonic(), 0))
            except Empty:
                # A frame that is still arriving is no silence, and another subscription would only share its link.
                for stream in self._open:
                    if stream.heard_at > start:
                        return stream.node, None
                raise Failure(TimeoutError(f"no frame came for {patience_s:.1f} s")) from None
            if stream not in self._open:
                continue
            if isinstance(event, bytearray):
                self._open.remove(stream)
                self.close()
                self._open.append(stream)
                stream.count(-len(event))
                return stream.node, Frame.from_json(json.loads(event))
            is_newest = stream is self._open[-1]
            self._open.remove(stream)
            if is_newest:
                raise event

    def close(self) -> None:
        while self._open:
            self._open.pop().close()
