"""A TCP proxy stands before the database. One connection through it goes silent, as when the machine behind it vanishes
in a failover, and new ones work. The connector never writes again, and logs nothing.

Needs psycopg and PostgreSQL. With --control the proxy closes that connection.
"""

from lib import *


def test(lab):
    server, cluster = Postgres(lab), Cluster(lab, {"sources": [{"name": "bill"}]})
    proxy = Proxy(lab, server)
    connector = cluster.connect(
        "postgres", f'name = "grid"\nserver = "{proxy.address}"\nusername = "postgres"\n[out]\nsignals = ["bill"]\n'
    )
    need(lambda: server.latest() == {("bill", None): 0}, "the snapshot")
    if lab.control:
        proxy.cut()
    else:
        held, proxy.to_server, proxy.to_client = (
            (proxy.to_server, proxy.to_client),
            threading.Event(),
            threading.Event(),
        )
        proxy.to_server.set(), proxy.to_client.set(), [gate.clear() for gate in held]
    cluster.run("write", "bill", 7)
    wait(lambda: time.sleep(1) or server.latest() == {("bill", None): 7}, 100)
    got = server.latest()["bill", None]
    return verdict(got == 7, "7 within 100 s", f"{got}; its last words: {connector.last_words()}")


main(test)
