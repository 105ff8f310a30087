"""A Kafka broker of one process, in memory, for what Tansu lacks: transactions' markers, retention, a topic's
`max.message.bytes`, ACLs for groups, and SASL/PLAIN. It speaks old, plain versions of the protocol's requests.
A topic is a list of partitions, and starts with one.
"""

import io
import socket
import struct
import threading
import time

from lib import HOST, free_port

PRODUCE, FETCH, LIST_OFFSETS, METADATA, FIND_COORDINATOR, HANDSHAKE, VERSIONS, PRODUCER_ID, AUTHENTICATE = (
    0,
    1,
    2,
    3,
    10,
    17,
    18,
    22,
    36,
)
DESCRIBE_CONFIGS = 32
SPOKEN = {
    DESCRIBE_CONFIGS: (0, 0),
    PRODUCE: (3, 3),
    FETCH: (4, 4),
    LIST_OFFSETS: (0, 2),
    METADATA: (0, 1),
    FIND_COORDINATOR: (0, 0),
    HANDSHAKE: (0, 1),
    VERSIONS: (0, 0),
    PRODUCER_ID: (0, 0),
    AUTHENTICATE: (0, 0),
}
OUT_OF_RANGE, TOO_LARGE, TOPIC_DENIED, GROUP_DENIED, UNSUPPORTED_VERSION = 1, 10, 29, 30, 35


def pack(form, *values):
    return struct.pack(">" + form, *values)


def text(value):
    return pack("h", len(value)) + value.encode()


def array(items):
    items = list(items)
    return pack("i", len(items)) + b"".join(items)


def varint(number):
    number, out = (number << 1) ^ (number >> 63), b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


class Reader(io.BytesIO):
    def take(self, form):
        values = struct.unpack(">" + form, self.read(struct.calcsize(">" + form)))
        return values if len(values) > 1 else values[0]

    def text(self):
        return self.read(max(0, self.take("h"))).decode()

    def blob(self):
        return self.read(max(0, self.take("i")))

    def each(self, read):
        return [read() for _ in range(self.take("i"))]


class Log:
    def __init__(self):
        self.batches, self.first, self.end, self.aborted, self.open, self.bytes_max = [], 0, 0, [], {}, 1_048_588
        self.asked: list[int] = []

    def refusal(self, batch: bytes) -> int:
        return TOO_LARGE if len(batch) > self.bytes_max else 0

    def store(self, batch):
        count = struct.unpack_from(">i", batch, 23)[0] + 1
        self.batches.append((self.end + count, pack("q", self.end) + batch[8:]))
        self.end += count
        return self.end - count

    def append(self, values, producer=-1, key=None, flags=0):
        """With a producer's id, the records are part of its transaction."""

        def record(delta, value):
            value = value if isinstance(value, bytes) else str(value).encode()
            body = b"\0" + varint(0) + varint(delta) + (varint(len(key)) + key if key else varint(-1))
            body += varint(len(value)) + value + varint(0)
            return varint(len(body)) + body

        now, flags = int(time.time() * 1000), flags | (16 if producer >= 0 else 0)
        body = pack("hiqqqhi", flags, len(values) - 1, now, now, producer, 0 if producer >= 0 else -1, -1)
        body += array(record(*item) for item in enumerate(values))
        if producer >= 0:
            self.open.setdefault(producer, self.end)
        self.store(pack("qiibI", 0, len(body) + 9, 0, 2, crc32c(body)) + body)

    def end_transaction(self, producer, commit=True):
        """The marker takes an offset of its own."""
        if not commit:
            self.aborted.append((producer, self.open[producer], self.end))
        self.append([pack("hi", 0, 0)], producer, key=pack("hh", 0, int(commit)), flags=32)
        del self.open[producer]

    def expire(self):
        """As retention does with a partition that has been quiet for long enough."""
        self.batches, self.first = [], self.end

    @property
    def stable(self):
        return min([self.end, *self.open.values()])


class SmallKafka:
    def __init__(self, lab, *topics, listen=HOST, advertise=None):
        self.logs, self.port, self.advertised = {topic: [Log()] for topic in topics}, free_port(), advertise or listen
        self.denies_groups, self.logins, self.address = False, [], f"{listen}:{self.port}"
        # None if the user may not describe the topics.
        self.policy: str | None = "delete"
        for host in {listen, self.advertised}:
            listener = lab.enter_context(socket.create_server((host, self.port)))
            threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    def accept(self, listener):
        for _ in range(10_000):
            try:
                threading.Thread(target=self.serve, args=[listener.accept()[0]], daemon=True).start()
            except OSError:
                return

    def serve(self, link):
        try:
            with link, link.makefile("rb") as stream:
                while len(size := stream.read(4)) == 4:
                    ask = Reader(stream.read(struct.unpack(">i", size)[0]))
                    (kind, version, number), _ = ask.take("hhi"), ask.text()
                    answer = pack("i", number) + self.answer(kind, version, ask, link)
                    link.sendall(pack("i", len(answer)) + answer)
        except OSError:
            pass

    def answer(self, kind, version, ask, link):
        me = pack("i", 1) + text(self.advertised) + pack("i", self.port)

        def by_partition(one):
            def topic():
                name = ask.text()
                return text(name) + array(ask.each(lambda: pack("i", at := ask.take("i")) + one(self.logs[name][at])))

            return array(ask.each(topic))

        def produce(log):
            batch = ask.blob()
            code = log.refusal(batch)
            return pack("hqq", code, -1 if code else log.store(batch), -1)

        def fetch(log):
            offset, _ = ask.take("qi")
            log.asked.append(offset)
            if not log.first <= offset <= log.end:
                return pack("hqqii", OUT_OF_RANGE, -1, -1, -1, 0)
            stable = log.stable
            data = b"".join(batch for after, batch in log.batches if offset < after <= stable)
            aborted = array(pack("qq", producer, first) for producer, first, last in log.aborted if last >= offset)
            time.sleep(0 if data else 0.05)
            return pack("hqq", 0, log.end, stable) + aborted + pack("i", len(data)) + data

        if kind == VERSIONS:
            return pack("h", UNSUPPORTED_VERSION if version else 0) + array(
                pack("hhh", k, *v) for k, v in SPOKEN.items()
            )
        if kind == METADATA:

            def partitions(name):
                return array(
                    pack("hii", 0, at, 1) + array([pack("i", 1)]) * 2 for at in range(len(self.logs.get(name, [])))
                )

            topics = (
                pack("h", 0 if name in self.logs else 3) + text(name) + b"\0" + partitions(name)
                for name in ask.each(ask.text)
            )
            return array([me + pack("h", -1)]) + pack("i", 1) + array(topics)
        if kind == FIND_COORDINATOR:
            return pack("hi", GROUP_DENIED, -1) + text("") + pack("i", -1) if self.denies_groups else pack("h", 0) + me
        if kind == DESCRIBE_CONFIGS:
            entries = array([text("cleanup.policy") + text(self.policy) + bytes(3)] if self.policy else [])
            error = pack("hh", 0 if self.policy else TOPIC_DENIED, -1)
            return pack("i", 0) + array(ask.each(lambda: error + pack("b", ask.take("b")) + text(ask.text()) + entries))
        if kind == PRODUCER_ID:
            return pack("ihqh", 0, 0, 1000, 0)
        if kind == HANDSHAKE:
            return pack("h", 0) + array([text("PLAIN")])
        if kind == AUTHENTICATE:
            self.logins.append((link.getsockname()[0], ask.blob()))
            return pack("hhi", 0, -1, 0)
        if kind == LIST_OFFSETS:
            _, committed = ask.take("ib")
            return pack("i", 0) + by_partition(
                lambda log: pack(
                    "hqq", 0, -1, log.first if ask.take("q") == -2 else log.stable if committed else log.end
                )
            )
        if kind == PRODUCE:
            ask.text(), ask.take("hi")
            return by_partition(produce) + pack("i", 0)
        if kind == FETCH:
            ask.take("iiiib")
            return pack("i", 0) + by_partition(fetch)
        raise OSError(f"request {kind} is not spoken")
