"""Sends one batch under one number, until some node answers."""

import time
from dataclasses import dataclass

from ._cluster import Cluster
from ._errors import AlreadySaved, Denied, Error, Invalid, Rejected
from ._transport import Request, to_json
from ._values import Receipt

EMPTY = b"[]"


@dataclass(eq=False)
class Sending:
    updates: bytes
    is_in_doubt: bool = False
    """Some attempt under its number was not refused for certain."""
    was_new: bool = False
    """No earlier run had got past it."""


def send(
    cluster: Cluster, writer: str, seq: int, batch: Sending, deadline: float
) -> Receipt | AlreadySaved | Rejected | Invalid | Denied:
    def attempt(node: str, patience_s: float) -> Receipt:
        was_in_doubt, batch.is_in_doubt = batch.is_in_doubt, True
        sent_at = time.monotonic()
        try:
            saved = cluster.transport.call(node, request, patience_s)
        except Error:
            batch.is_in_doubt = was_in_doubt
            raise
        now = time.monotonic()
        cluster.routes.took(now, now - sent_at)
        return Receipt(saved["wave"], saved["time_ms"], saved["index"])

    body = b'{"writer":%b,"seq":%b,"updates":%b}' % (to_json(writer), to_json(seq), batch.updates)
    request = Request("POST", "/v1/write", body)
    try:
        return cluster.retry(attempt, deadline, body_bytes=len(body))
    except (AlreadySaved, Rejected, Invalid, Denied) as refusal:
        return refusal


def count_saved(cluster: Cluster, writer: str, deadline: float) -> int:
    """A batch that is far ahead is never saved, and its refusal tells the next number."""
    answer = send(cluster, writer, 2**53, Sending(EMPTY), deadline)
    assert isinstance(answer, Error)
    if isinstance(answer, Rejected) and answer.expected:
        return answer.expected - 1
    raise answer
