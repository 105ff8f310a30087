"""Subscribes, and after any failure goes on from its last wave on another node."""

import time
import weakref
from dataclasses import replace
from functools import partial
from typing import Self
from urllib.parse import quote

from ._cluster import PATIENCE_S_MAX, Cluster, Failures, deadline_after
from ._errors import Invalid, Unreachable
from ._forks import inherited
from ._streams import Streams
from ._transport import Failure, get, post
from ._values import Frame

# Every wave sends a frame, and an idle cluster makes one every 250 ms.
SILENCE_S_MIN = 0.6


def sink_path(name: str) -> str:
    return "/v1/sinks/" + quote(name, safe="")


class Sink:
    """Frames whose waves rise strictly, with none left out, whatever nodes fail meanwhile. One thread may read it."""

    def __init__(
        self,
        cluster: Cluster,
        signals: str,
        after: int | None,
        name: str | None,
        every_wave: bool,
        filters: dict[str, str | None],
    ) -> None:
        self._cluster = cluster
        self._signals = signals
        self._filters = filters
        self._position = after
        # No frame after this wave has been handed out, so none awaits a commit.
        self._quiet_after = after
        self._name = name
        self._every_wave = every_wave
        self._streams = Streams()
        weakref.finalize(self, self._streams.close)
        # The node whose frames come, unless it has fallen silent.
        self._node: str | None = None
        # Outlasts a call, so that polling with a short timeout cannot starve a first frame that is slow to compute.
        self._failures = Failures()
        inherited.add(self)

    def start_afresh(self) -> None:
        self._streams.forget()
        self._node, self._failures = None, Failures()

    @property
    def position(self) -> int | None:
        """The wave up to which all frames have been handed out. It moves on in quiet times too."""
        return self._position

    def next(self, *, timeout: float | None = None) -> Frame | None:
        """Waits for the next frame. Returns None once `timeout` seconds have passed, and loses nothing by that."""
        deadline = deadline_after(timeout)
        # However short the time, it looks at all that has arrived. Otherwise empty frames would pile up.
        waiting = self._streams.waiting()
        while True:
            waiting -= 1
            try:
                frame = self._read(deadline)
            except Unreachable:
                return None
            except BaseException:
                # An interruption may have left half a frame behind.
                self.close()
                raise
            if frame and (self._position is None or frame.wave > self._position):
                self._position = frame.wave
                if self._every_wave or frame.snapshot or frame.values or frame.removed:
                    self._quiet_after = frame.wave
                    return frame
                if self._quiet_after is None:
                    self._quiet_after = frame.wave - 1
            if waiting <= 0 and time.monotonic() >= deadline:
                return None

    def commit(self, wave: int) -> None:
        """Tells the cluster that this named sink is done with every wave up to this one."""
        if self._name is None:
            raise Invalid("only a named sink can commit")
        self._cluster.command(post(sink_path(self._name) + "/commit", {"wave": wave}), as_of=wave)

    def close(self) -> None:
        """Ends the subscription. A later call of `next` goes on from the same position."""
        self._streams.close()
        self._node = None

    def _read(self, deadline: float) -> Frame | None:
        if not self._node:
            return self._cluster.retry(self._subscribe, deadline, self._failures)
        self._cluster.survey_if_due(self._node)
        try:
            return self._streams.read(max(self._cluster.routes.patience_s(time.monotonic()), SILENCE_S_MIN))[1]
        except Failure as failure:
            self._cluster.blame(self._node, failure)
            self._node, self._failures.is_wary = None, failure.is_silence
            return None

    def _subscribe(self, node: str, patience_s: float) -> Frame | None:
        # Empty frames are signs of life, and keep the position from ageing out of the history.
        request = get(
            "/v1/subscribe", signals=self._signals, after=self._position, sink=self._name, empty="true", **self._filters
        )
        if not self._every_wave:
            quiet_after = "start" if self._quiet_after is None else str(self._quiet_after)
            request = replace(request, headers=(("Wavefront-Quiet-After", quiet_after),))
        self._streams.add(node, partial(self._cluster.transport.open, node, request, PATIENCE_S_MAX))
        self._node, frame = self._streams.read(patience_s)
        self._cluster.routes.served(self._node)
        self._failures = Failures()
        return frame

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Frame:
        frame = self.next()
        assert frame is not None, "there was no timeout"
        return frame

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
