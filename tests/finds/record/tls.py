"""Makes lib.py's cluster and client use TLS."""

import asyncio
import json
import ssl
import subprocess

import lib


def use(cluster):
    keys = cluster.folder + "/keys"
    subprocess.run(
        [cluster.program, "keys", "new", keys, "--hosts", ",".join(it.host for it in cluster.nodes)],
        check=True,
        capture_output=True,
    )
    cluster.flags += ["--tls", keys + "/node"]
    context, token = ssl.create_default_context(cafile=keys + "/ca.pem"), open(keys + "/admin.token").read().strip()

    async def _open(address, path, body, method):
        reader, writer = await asyncio.open_connection(
            *address, limit=1 << 26, ssl=context, server_hostname="localhost"
        )
        try:
            data = b"" if body is None else json.dumps(body).encode()
            head = f"{method or ('GET' if body is None else 'POST')} {path} HTTP/1.1\r\nHost: {address[0]}\r\n"
            head += f"Authorization: Bearer {token}\r\nConnection: close\r\nContent-Length: {len(data)}\r\n\r\n"
            writer.write(head.encode() + data)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            return int(head.split()[1]), b"chunked" in head, reader, writer
        except BaseException:
            writer.transport.abort()
            raise

    lib._open = _open
    return keys
