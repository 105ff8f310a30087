"""The client against a cluster with certificates and tokens."""

import subprocess
from signal import SIGKILL

import pytest
from conftest import PATIENCE_S

from wavefront import Client, Denied, Invalid, Unreachable, Unsettled


def keys(cluster, *arguments):
    return subprocess.check_output([cluster.program, "keys", *arguments], cwd=cluster.folder, text=True).strip()


def connect(cluster, token):
    return Client(cluster.nodes[0]["http"], ca=cluster.file["ca"], token=token, timeout=PATIENCE_S)


def once_denial_is(is_denied, cluster, token):
    """Nodes take up changed tokens within a second or so."""
    while True:
        try:
            client = connect(cluster, token)
        except Denied:
            client = None
        if is_denied == (client is None):
            return client


def test_writers_and_sinks_move_between_nodes_over_tls(start, monkeypatch):
    cluster = start(3, "--tls")
    monkeypatch.setenv("WAVEFRONT_CA", cluster.file["ca"])
    monkeypatch.setenv("WAVEFRONT_TOKEN", (cluster.folder / "keys/admin.token").read_text())
    client = cluster.connect()
    sink = client.sink("total")
    next(sink)
    cluster.signal(cluster.leader(), SIGKILL)
    receipt = client.writer().write({"in/a": 1})
    assert next(sink).wave == receipt.wave


def test_the_wrong_token_or_certificate_gets_nothing(start):
    cluster = start(1, "--tls")
    address, token = cluster.nodes[0]["http"], lambda role: (cluster.folder / f"keys/{role}.token").read_text()
    for unknown in [None, "guess"]:
        with pytest.raises(Denied):
            connect(cluster, unknown)
    with pytest.raises(Denied):
        connect(cluster, token("reader")).writer().write({"in/a": 1})
    with pytest.raises(Denied):
        next(connect(cluster, token("writer")).sink("total"))
    with pytest.raises(Invalid, match="only over TLS"):
        Client(address, token=token("admin"))
    keys(cluster, "new", "other", "--hosts", "127.0.0.1")
    with pytest.raises(Unreachable, match="certificate verify failed"):
        Client(address, ca=cluster.folder / "other/ca.pem", token=token("admin"), timeout=2)
    assert connect(cluster, token("reader")).read("total").values == {"total": 0}


def test_a_writer_goes_on_with_a_new_token(start):
    cluster = start(1, "--tls")
    tokens = [keys(cluster, "token", "keys", "gateway", "--write", "in/*")]
    writer = once_denial_is(False, cluster, lambda: tokens[-1]).writer()
    writer.write({"in/a": 1})
    fresh = keys(cluster, "token", "keys", "gateway", "--write", "in/*")
    keys(cluster, "revoke", "keys", "gateway", "--keep-newest")
    once_denial_is(True, cluster, tokens[0])
    # Which of the two depends on whether the client notices its closed connection before it sends.
    with pytest.raises((Denied, Unsettled)):
        writer.write({"in/a": 2})
    tokens.append(fresh)
    if not writer.settle():
        writer.write({"in/a": 2})
    assert Client.local(cluster.folder, timeout=PATIENCE_S).read("total").values == {"total": 3}
