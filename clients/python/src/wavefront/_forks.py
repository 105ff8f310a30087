"""A forked process has its parent's connections and locks, but none of the threads. It must share none of them."""

import os
from typing import Protocol
from weakref import WeakSet


class _Inherited(Protocol):
    def start_afresh(self) -> None: ...


inherited = WeakSet[_Inherited]()


def _in_child() -> None:
    for heirloom in list(inherited):
        heirloom.start_afresh()


# Windows does not fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_in_child)
