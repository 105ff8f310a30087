"""One HTTP request to one node."""

import io
import json
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from os import PathLike
from typing import Any
from urllib.parse import urlencode

import urllib3
from urllib3.exceptions import HTTPError, ReadTimeoutError

from ._errors import Invalid, refusal
from ._forks import inherited

CONNECTIONS_KEPT_PER_NODE = 16
NODES_KEPT = 16
URL_BYTES_MAX = 60_000
BODY_BYTES_MAX = 16 << 20
HELD = 202
OTHER_CLUSTER = 421


class Failure(Exception):
    """This node did not serve the request. Another may, or this one later."""

    def __init__(self, cause: object, status: int | None = None) -> None:
        super().__init__(str(cause))
        self.status = status
        self.is_silence = any(
            # A time-out in sending comes wrapped.
            isinstance(it, ReadTimeoutError | TimeoutError)
            for it in (cause, *getattr(cause, "args", ()))
        )
        self.is_overload = status == 429
        self.is_other_cluster = status == OTHER_CLUSTER


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | None = None
    headers: tuple[tuple[str, str], ...] = ()

    def __post_init__(self) -> None:
        # A node hangs up on these, which would look like a failure that is worth retrying.
        if len(self.target) > URL_BYTES_MAX:
            raise Invalid(f"a request's names may take {URL_BYTES_MAX} bytes: use patterns with * in them")
        if len(self.body or b"") > BODY_BYTES_MAX:
            raise Invalid(f"a batch may take {BODY_BYTES_MAX} bytes: split it")


def get(path: str, **query: str | int | None) -> Request:
    return Request("GET", path + "?" + urlencode({name: value for name, value in query.items() if value is not None}))


def post(path: str, body: object) -> Request:
    return Request("POST", path, to_json(body))


def to_json(value: object) -> bytes:
    try:
        return json.dumps(value, allow_nan=False, separators=(",", ":")).encode()
    except (TypeError, ValueError) as error:
        raise Invalid(f"a value cannot be written: {error}") from error


class Transport:
    def __init__(self, ca: str | PathLike[str] | None, token: Callable[[], str] | None, cluster_id: str | None) -> None:
        if token and not ca:
            raise Invalid("a token is sent only over TLS: give the cluster's ca.pem as `ca`, or in WAVEFRONT_CA")
        self._token = token
        self.cluster_id = cluster_id
        """Goes with every request, and a node of another cluster refuses that."""
        self._scheme = "https" if ca else "http"
        self._tls = ssl.create_default_context(cafile=ca) if ca else None
        self.start_afresh()
        inherited.add(self)

    def start_afresh(self) -> None:
        self._pools = urllib3.PoolManager(NODES_KEPT, maxsize=CONNECTIONS_KEPT_PER_NODE, ssl_context=self._tls)

    def address(self, text: str) -> str:
        """As `host:port`."""
        if text.startswith("https://") and self._scheme != "https":
            raise Invalid(f"{text!r} needs the cluster's ca.pem as `ca`, or in WAVEFRONT_CA")
        address = text.removeprefix("http://").removeprefix("https://").removesuffix("/")
        host, _, port = address.rpartition(":")
        if not host or not port.isdecimal():
            raise Invalid(f"{text!r} is not an address: use host:port")
        return address

    def open(self, node: str, request: Request, patience_s: float) -> urllib3.BaseHTTPResponse:
        """An answer of 200 or `HELD`, with its body unread."""
        headers = {"Content-Type": "application/json", "Content-Length": str(len(request.body))} if request.body else {}
        headers.update(request.headers)
        headers["Wavefront-Holds"] = "true"
        if self._token:
            headers["Authorization"] = f"Bearer {self._token()}"
        if self.cluster_id:
            headers["Wavefront-Cluster"] = self.cluster_id
        try:
            pool = self._pools.connection_from_url(f"{self._scheme}://{node}")
            response = pool.urlopen(
                request.method,
                request.target,
                # A file goes in blocks, each of which gets the whole patience.
                request.body and io.BytesIO(request.body),
                headers,
                retries=False,
                redirect=False,
                timeout=patience_s,
                preload_content=False,
            )
        except HTTPError as error:
            raise Failure(error) from error
        if response.status in (200, HELD):
            return response
        raise _error(response.status, _json(response))

    def call(self, node: str, request: Request, patience_s: float) -> dict[str, Any]:
        response = self.open(node, request, patience_s)
        # Each blank line before a held answer renews the patience.
        match response.status, _json(response):
            case 200, body:
                return body
            case _, {"status": 200, "body": dict(held)}:
                return held
            case _, {"status": int(status), "body": dict(held)}:
                raise _error(status, held)
        raise _error(response.status, {})

    def close(self) -> None:
        self._pools.clear()


def _error(status: int, body: dict[str, Any]) -> Exception:
    if "error" not in body or "message" not in body:
        return Failure(f"its answer of {status} is not a Wavefront node's")
    if status >= 500 or status in (408, OTHER_CLUSTER, 429):
        return Failure(body["message"], status)
    return refusal(body)


def _json(response: urllib3.BaseHTTPResponse) -> dict[str, Any]:
    try:
        return dict(json.loads(response.read()))
    except HTTPError as error:
        raise Failure(error) from error
    except (TypeError, ValueError) as error:
        raise Failure(f"its answer of {response.status} is not a Wavefront node's") from error
