import time
from decimal import Decimal

import pytest

from processes import KEYED, WAVEFRONT, Cluster, Json, Lab, Witness, load, meters, succeeds, torment
from servers import HOST, LOGIN, PASSWORD, TLS, USER, PgBouncer, Postgres, Server, make_keys

OUT = '[out]\nsignals = ["m/*", "all/*"]\nhistory = true\n'
HISTORY = """
    SELECT json_build_object('signal', signal, 'wave', wave, 'time_ms', extract(epoch FROM time) * 1000, 'value', value)
    FROM grid.history WHERE wave > (SELECT min(wave) FROM grid.history)"""
# One statement sees one commit, in which the meters must add up to the total.
ONE_WAVE = """
    SELECT sum(value) FILTER (WHERE signal LIKE 'm/%'), sum(value) FILTER (WHERE signal = 'all/total'),
           max(wave) <= (SELECT wave FROM grid.progress)
    FROM grid.latest"""


def head(server: Server) -> str:
    return f'name = "grid"\nserver = "{server.address}"\nusername = "postgres"\n'


def latest(server: Postgres) -> Json:
    if server.query("SELECT to_regclass('grid.latest')") == [(None,)]:
        return {}
    return {name: value for name, value in server.query("SELECT signal, json FROM grid.latest")}


def assert_history(server: Postgres, changes: list[Json]) -> None:
    def order(change: Json) -> tuple[int, str]:
        return change["wave"], change["signal"]

    assert sorted((row for (row,) in server.query(HISTORY)), key=order) == sorted(changes, key=order)


def test_history_is_exact_through_kills_and_restarts(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, meters("sum"))
    witness, connector = Witness(cluster, "m/*,all/*"), cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))

    def send(number: int) -> None:
        updates = [word for meter in range(8) for word in (f"m/{meter}", str(number + meter + 1))]
        succeeds(WAVEFRONT, "write", "--dir", cluster.folder, *updates)

    def total_of_one_wave() -> object:
        ((of_meters, total, is_within_progress),) = server.query(ONE_WAVE)
        assert of_meters == total and is_within_progress
        return total

    with load(send):
        torment(cluster, connector, server.restart, total_of_one_wave)
    values = cluster.read("m/*,all/*")
    connector.while_running(lambda: latest(server) == values)
    assert_history(server, witness.up_to(values))


def test_two_connectors_write_each_wave_once(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, meters("sum"))
    witness, first = Witness(cluster, "m/*,all/*"), cluster.connect("postgres", head(server) + OUT)
    first.while_running(lambda: latest(server))
    second = cluster.connect("postgres", head(server) + OUT, name="second")
    for meter in range(8):
        cluster.run("write", f"m/{meter}", 1)
        time.sleep(0.1)
    first.while_running(lambda: "has written meanwhile" in first.log() + second.log())
    values = cluster.read("m/*,all/*")
    first.while_running(lambda: latest(server) == values)
    assert_history(server, witness.up_to(values))


def test_values_of_each_type_removed_signals_and_tables_of_another_cluster(lab: Lab) -> None:
    sources: list[Json] = [
        {"name": "m/int", "initial": 2**63 - 1},
        {"name": "m/float", "type": "float", "initial": 1e-300},
        {"name": "all/'bool\"", "type": "bool", "initial": True},
        {"name": "m/empty", "starts_empty": True},
    ]
    server, cluster = Postgres(lab), Cluster(lab, {"sources": sources})
    connector = cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))
    assert latest(server) == cluster.read("*")
    numbers = server.query("SELECT value FROM grid.latest ORDER BY value")
    assert numbers == [(Decimal("1e-300"),), (1,), (2**63 - 1,), (None,)]
    cluster.apply({"sources": sources[1:]})
    connector.while_running(lambda: "m/int" not in latest(server))
    assert server.query("SELECT signal FROM grid.history WHERE json IS NULL") == [("m/int",)]
    connector.stop()

    cluster.connect("postgres", head(server) + OUT.replace('"m/*", ', "")).fails("other `signals`")
    other = Cluster(lab, meters("sum"), name="other")
    other.connect("postgres", head(server) + OUT).fails("another cluster")
    connector = other.connect("postgres", head(server) + OUT, "--from-snapshot")
    connector.while_running(lambda: latest(server) == other.read("m/*,all/*"))


def test_each_key_of_a_keyed_signal_has_a_row(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, KEYED)
    cluster.run("write", "m/1", 5, "--key", 2**64 - 1)
    connector = cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))

    def keys() -> Json:
        return server.query("SELECT key, value FROM grid.latest WHERE key IS NOT NULL ORDER BY key")

    for value in (1, 2):
        cluster.run("write", "m/1", value, "--key", 7)
    connector.while_running(lambda: keys() == [(7, 3), (2**64 - 1, 5)])
    # The connector meets a change of a key, the signal's removal and its return in one run of waves.
    connector.stop()
    cluster.run("write", "m/1", 1, "--key", 8)
    cluster.apply({"sources": KEYED["sources"]})
    cluster.apply(KEYED)
    cluster.run("write", "m/1", 4, "--key", 9)
    connector.start()
    connector.while_running(lambda: keys() == [(9, 4)])
    history = server.query("SELECT key, value FROM grid.history WHERE key < 10 ORDER BY wave")
    assert history == [(7, 1), (7, 3), (8, 1), (9, 4)]


def test_keys_go_when_their_signal_turns_plain_and_lost_tables_are_not_begun_anew(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, KEYED)
    cluster.run("write", "m/1", 5, "--key", 7)
    connector = cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))
    cluster.apply(KEYED | {"reactors": [KEYED["reactors"][0] | {"kind": "count"}]})
    connector.while_running(lambda: server.query("SELECT key FROM grid.latest WHERE key IS NOT NULL") == [])
    connector.stop()
    server.query("DROP SCHEMA grid CASCADE")
    connector.start()
    connector.fails("the database has none")
    assert server.query("SELECT to_regnamespace('grid')") == [(None,)]
    connector = cluster.connect("postgres", head(server) + OUT, "--from-snapshot")
    connector.while_running(lambda: latest(server) == cluster.read("m/*,all/*"))


def test_two_outputs_behind_a_pooler_keep_to_their_own_tables(lab: Lab) -> None:
    firsts = {"north": 1000, "south": 2000}
    server, cluster = Postgres(lab), Cluster(lab, {"sources": [{"name": it, "initial": n} for it, n in firsts.items()]})
    set_up = head(PgBouncer(lab, server)) + '[out]\nsignals = ["grid"]\nhistory = true\n'
    connectors = {}
    for name in firsts:
        connectors[name] = cluster.connect("postgres", set_up.replace("grid", name), name=name)
        connectors[name].says("connected")

    def history(name: str) -> list[tuple[object, ...]]:
        is_there = server.query(f"SELECT to_regclass('{name}.history')") != [(None,)]
        return server.query(f"SELECT signal, value FROM {name}.history ORDER BY wave") if is_there else []

    connectors["north"].while_running(lambda: all(map(history, firsts)))
    for step in range(1, 50):
        cluster.run("write", *(word for name, first in firsts.items() for word in (name, first + step)))
    expected = [[(name, first + step) for step in range(50)] for name, first in firsts.items()]
    for connector in connectors.values():
        connector.while_running(lambda: list(map(history, firsts)) == expected)
        assert "disconnected" not in connector.log()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_subscriber_follows_published_tables(lab: Lab, is_old: bool) -> None:
    server, cluster = Postgres(lab), Cluster(lab, KEYED)
    connector = cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))
    if is_old:
        server.query("ALTER TABLE grid.latest DROP id")
        server.query("ALTER TABLE grid.history DROP id")
    server.query("CREATE PUBLICATION whole FOR TABLE grid.latest, grid.history")
    cluster.run("write", "m/1", 5, "--key", 7)
    connector.while_running(lambda: latest(server)["m/1"] == 5)

    server.query("CREATE DATABASE copy")
    server.query("SELECT pg_create_logical_replication_slot('whole', 'pgoutput')")
    columns = "signal text, key numeric, value numeric, json json, wave bigint, time timestamptz, id bigint PRIMARY KEY"
    server.query(f"CREATE SCHEMA grid CREATE TABLE latest ({columns}) CREATE TABLE history ({columns})", "copy")
    origin = f"CONNECTION 'host={HOST} port={server.port} user=postgres dbname=postgres'"
    server.query(f"CREATE SUBSCRIPTION whole {origin} PUBLICATION whole WITH (create_slot = false)", "copy")

    def is_copied() -> bool:
        rows = "SELECT * FROM grid.latest UNION ALL SELECT * FROM grid.history ORDER BY id, wave, signal, key"
        return server.query(rows) == server.query(rows, "copy")

    connector.while_running(is_copied)
    cluster.run("write", "m/1", 6, "--key", 7)
    connector.while_running(lambda: latest(server)["m/1"] != 5)
    assert server.query("DELETE FROM grid.history WHERE value = 5 RETURNING id")
    connector.while_running(is_copied)


def test_a_refusal_that_would_come_again_stops_it(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, meters("sum"))
    connector = cluster.connect("postgres", head(server) + OUT)
    connector.while_running(lambda: latest(server))
    server.query("ALTER TABLE grid.latest REPLICA IDENTITY NOTHING; CREATE PUBLICATION whole FOR ALL TABLES")
    cluster.run("write", "m/1", 5)
    connector.fails("replica identity")


def test_tls_and_credentials_of_a_user_who_owns_only_its_schema(lab: Lab) -> None:
    make_keys(lab)
    server, cluster = Postgres(lab, has_tls=True), Cluster(lab, meters("sum"))
    server.query(f"CREATE USER {USER} PASSWORD '{PASSWORD}'; CREATE SCHEMA grid AUTHORIZATION {USER}")
    set_up = f'name = "grid"\nserver = "{server.address}"\ndatabase = "postgres"\n' + LOGIN + TLS + OUT
    cluster.connect("postgres", set_up.replace('"password"', '"guess"')).fails("password authentication failed")
    cluster.connect("postgres", set_up.replace("ca.pem", "stranger.pem")).fails("UnknownIssuer")
    cluster.connect("postgres", set_up).while_running(lambda: latest(server) == cluster.read("m/*,all/*"))
