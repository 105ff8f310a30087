"""The signals of an [out] change and then leave the graph while the connector is stopped. It cannot start again, so the
last changes and the removal never get out, and `latest` shows a signal that is gone.

Needs psycopg and PostgreSQL. With --control one more signal matches, and stays.
"""

from lib import *


def test(lab):
    names = ["meter", "trial/bill"] + ["trial/other"] * lab.control
    server, cluster = Postgres(lab), Cluster(lab, {"sources": [{"name": name} for name in names]})
    set_up = f'name = "grid"\nserver = "{server.address}"\nusername = "postgres"\n'
    connector = cluster.connect("postgres", set_up + '[out]\nsignals = ["trial/*"]\nhistory = true\n')
    need(server.latest, "the snapshot")
    connector.stop()
    cluster.run("write", "trial/bill", 120)
    cluster.run("edit", "--remove", "trial/bill", "--drop-state", "trial/bill")
    connector.start()

    def history():
        return [
            value
            for (value,) in server.query("SELECT json FROM grid.history WHERE signal = 'trial/bill' ORDER BY wave")
        ]

    wait(lambda: history() == [0, 120, None] or not connector.runs(), 10)
    return verdict(
        history() == [0, 120, None], "history = [0, 120, None]", f"history = {history()}; {connector.last_words()}"
    )


main(test)
