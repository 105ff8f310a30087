"""The first snapshot of 20,000 signals goes to PostgreSQL as one statement. At 140 kbit/s that takes over a minute, which the server
counts as idle time against the connector's own `idle_in_transaction_session_timeout`. Every attempt is ended, and the tables stay empty.

Needs psycopg and PostgreSQL. It takes about 75 s. --control has ten times the speed.
"""

from lib import *


class Slow(Proxy):
    def pump(self, source, sink, gate):
        try:
            while data := source.recv(8192):
                time.sleep(len(data) / (175_000 if "--control" in sys.argv else 17_500))
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)


def test(lab):
    database = Postgres(lab)
    cluster = Cluster(lab, {"sources": [{"name": f"north/meter/{n}"} for n in range(20_000)]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{Slow(lab, database).address}"\nusername = "postgres"\n'
    cluster.connect("postgres", set_up + '[out]\nsignals = ["north/*"]\n')

    def is_ended():
        return "idle-in-transaction timeout" in database.process.log()

    wait(lambda: time.sleep(1) or is_ended() or database.latest(), 400)
    rows = len(database.latest())
    return verdict(rows == 20_000, "20000 rows", f"{rows} rows; ended as idle: {is_ended()}")


main(test)
