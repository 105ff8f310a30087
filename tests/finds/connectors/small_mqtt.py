"""An MQTT 5 broker for one subscriber, which delivers just what a script tells it to. It can do what mosquitto does not:
shorten a session's life, merge overlapping subscriptions, and repeat any message.
"""

import queue
import socket
import threading

from lib import HOST, Lab, Server, free_port

CONNECT, PUBACK, SUBSCRIBE, PING = 1, 4, 8, 12


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(data: bytes) -> bytes:
    return varint(len(data)) + data


class SmallMqtt(Server):
    def __init__(self, lab: Lab, expiry_s: int | None = None) -> None:
        self.port, self.has_session = free_port(), False
        self.granted = b"" if expiry_s is None else b"\x11" + expiry_s.to_bytes(4, "big")
        # The properties of each subscription, which are its identifier.
        self.subscriptions: set[bytes] = set()
        self.acknowledged: queue.Queue[int] = queue.Queue()
        listener = lab.enter_context(socket.create_server((HOST, self.port)))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    def accept(self, listener: socket.socket) -> None:
        try:
            while True:
                self.link = listener.accept()[0]
                threading.Thread(target=self.serve, args=[self.link], daemon=True).start()
        except OSError:
            pass

    def serve(self, link: socket.socket) -> None:
        try:
            with link, link.makefile("rb") as stream:
                while head := stream.read(1):
                    size = 0
                    for shift in range(0, 28, 7):
                        size |= ((byte := stream.read(1)[0]) & 127) << shift
                        if byte < 128:
                            break
                    link.sendall(self.answer(head[0] >> 4, stream.read(size)))
        except (OSError, IndexError):
            pass

    def answer(self, kind: int, body: bytes) -> bytes:
        if kind == CONNECT:
            was_there, self.has_session = self.has_session, True
            return b"\x20" + sized(bytes([was_there, 0]) + sized(self.granted))
        if kind == SUBSCRIBE:
            self.subscriptions.add(body[3 : 3 + body[2]])
            return b"\x90" + sized(body[:2] + b"\0\x01")
        if kind == PUBACK:
            self.acknowledged.put(int.from_bytes(body[:2], "big"))
        return b"\xd0\0" if kind == PING else b""

    def deliver(self, topic: str, payload: str, number: int, is_dup: bool = False, properties: bytes = b"") -> None:
        """As a match of all subscriptions. Returns once it is acknowledged."""
        body = len(topic).to_bytes(2, "big") + topic.encode() + number.to_bytes(2, "big")
        body += sized(b"".join(sorted(self.subscriptions)) + properties) + payload.encode()
        self.link.sendall(bytes([0x32 | 8 * is_dup]) + sized(body))
        assert self.acknowledged.get(timeout=60) == number
