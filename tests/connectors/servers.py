"""Real servers, each in a test's own folder."""

import getpass
import itertools
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import psycopg
import trustme

from processes import Lab, Process, succeeds

# A loopback address for this process alone, so that nobody takes the port of a server that is down.
HOST = f"127.{128 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
PORTS = itertools.count(7500)
USER, PASSWORD = "grid", "open sesame"
# Neither PostgreSQL nor PgBouncer runs as root.
DATABASE_OWNER = "postgres" if os.geteuid() == 0 else None
LOGIN = f'username = "{USER}"\npassword_file = "password"\n'
TLS = '[tls]\nca = "ca.pem"\ncertificate = "client.pem"\nkey = "client.pem"\n'


def make_keys(lab: Lab) -> None:
    authority = trustme.CA()
    authority.cert_pem.write_to_path(lab.folder / "ca.pem")
    trustme.CA().cert_pem.write_to_path(lab.folder / "stranger.pem")
    for name, host in [("server", HOST), ("client", USER)]:
        authority.issue_cert(host).private_key_and_cert_chain_pem.write_to_path(lab.folder / f"{name}.pem")
    lab.file("password", PASSWORD + "\n")
    lab.file("guess", "wrong\n")


def program(name: str) -> str:
    debian = ["/usr/sbin", *map(str, Path("/usr/lib/postgresql").glob("*/bin"))]
    found = shutil.which(name, path=os.pathsep.join([os.environ["PATH"], *debian]))
    assert found, f"{name} is missing: .ci/connectors installs it"
    return found


class Server:
    stop_signal = signal.SIGKILL
    port: int
    process: Process

    @property
    def address(self) -> str:
        return f"{HOST}:{self.port}"

    def is_ready(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((HOST, self.port)) == 0

    def start(self, lab: Lab, name: str, *arguments: object, user: str | None = None) -> None:
        self.process = Process(lab, name, program(name), *arguments, user=user)
        lab.callback(lambda: self.process.stop(self.stop_signal))
        self.process.while_running(self.is_ready)

    def restart(self) -> None:
        self.process.stop(self.stop_signal)
        self.process.start()
        self.process.while_running(self.is_ready)


class Mosquitto(Server):
    # It writes its queues to disk only when it is asked to stop.
    stop_signal = signal.SIGTERM

    def __init__(self, lab: Lab, *settings: str, port: int | None = None) -> None:
        self.port = port or next(PORTS)
        lines = [f"user {getpass.getuser()}", "persistence true", "max_queued_messages 0", "set_tcp_nodelay true"]
        lines += ["allow_anonymous true", f"listener {self.port} {HOST}", *settings]
        self.start(lab, "mosquitto", "-c", lab.file("mosquitto.conf", "\n".join(lines) + "\n"))


class Tansu(Server):
    """A broker of Kafka's protocol."""

    def __init__(self, lab: Lab, topics: dict[str, int], storage: str = "sqlite://tansu.db") -> None:
        self.port = next(PORTS)
        self.url = f"tcp://{self.address}"
        urls = ["--listener-url", self.url, "--advertised-listener-url", self.url]
        self.start(lab, "tansu", "broker", "--silent", "--storage-engine", storage, *urls)
        for topic, partitions in topics.items():
            self.ask("topic", "create", topic, "--partitions", str(partitions))

    def ask(self, *words: str) -> None:
        subprocess.run([program("tansu"), *words, "--broker", self.url], check=True)


class Stunnel(Server):
    """TLS with client certificates, for a server that has none."""

    def __init__(self, lab: Lab, server: Server) -> None:
        self.port = next(PORTS)
        lines = ["foreground = yes", "syslog = no", "[tls]", f"accept = {self.address}", f"connect = {server.address}"]
        lines += ["cert = server.pem", "CAfile = ca.pem", "verifyChain = yes"]
        self.start(lab, "stunnel4", lab.file("stunnel.conf", "\n".join(lines) + "\n"))


class Postgres(Server):
    # It stops without a checkpoint, and recovers as after a crash.
    stop_signal = signal.SIGQUIT

    def __init__(self, lab: Lab, has_tls: bool = False, port: int | None = None) -> None:
        self.port = port or next(PORTS)
        data = lab.folder / "postgres"
        data.mkdir()
        shutil.chown(data, DATABASE_OWNER or os.geteuid())
        initdb = [program("initdb"), "--no-sync", "-E", "UTF8", "-A", "trust", "-U", "postgres", str(data)]
        subprocess.run(initdb, user=DATABASE_OWNER, cwd=data, check=True, stdout=subprocess.DEVNULL)
        flags = ["-D", str(data), "-h", HOST, "-p", str(self.port), "-k", "", "--wal_level=logical"]
        if has_tls:
            key = Path(shutil.copy(lab.folder / "server.pem", data))
            shutil.chown(key, DATABASE_OWNER or os.geteuid())
            key.chmod(0o600)
            flags += ["-l", f"--ssl_cert_file={key}", f"--ssl_key_file={key}", f"--ssl_ca_file={lab.folder}/ca.pem"]
            rules = (
                "host all postgres 127.0.0.0/8 trust\nhostssl all all 127.0.0.0/8 scram-sha-256 clientcert=verify-ca"
            )
        else:
            rules = "host all all 127.0.0.0/8 trust"
        (data / "pg_hba.conf").write_text(rules + "\n")
        self.start(lab, "postgres", *flags, user=DATABASE_OWNER)

    def is_ready(self) -> bool:
        return succeeds(program("pg_isready"), "-h", HOST, "-p", self.port)

    def query(self, statement: str, database: str = "postgres") -> list[tuple[object, ...]]:
        with psycopg.connect(
            host=HOST, port=self.port, user="postgres", dbname=database, sslmode="disable", autocommit=True
        ) as session:
            cursor = session.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []


class PgBouncer(Server):
    """It pools by transaction, and hands out its connections in turn."""

    def __init__(self, lab: Lab, server: Postgres) -> None:
        self.port = next(PORTS)
        lines = ["[databases]", f"postgres = host={HOST} port={server.port}", "[pgbouncer]", "unix_socket_dir ="]
        lines += [f"listen_addr = {HOST}", f"listen_port = {self.port}", "auth_type = trust", "auth_file = pooled"]
        lines += ["pool_mode = transaction", "server_round_robin = 1", "min_pool_size = 3"]
        lab.file("pooled", '"postgres" ""\n')
        self.start(lab, "pgbouncer", lab.file("pgbouncer.ini", "\n".join(lines) + "\n"), user=DATABASE_OWNER)
