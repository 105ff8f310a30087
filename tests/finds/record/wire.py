"""Sends all packets between lib.py's nodes over wire.c: real TCP with an MTU of 1,500, a delay and losses. Clients stay on loopback."""

import os
import subprocess


class Wire:
    def __init__(self, cluster, one_way_ms, congestion="cubic"):
        program = cluster.folder + "/wire"
        subprocess.run(["cc", "-O2", "-o", program, os.path.dirname(os.path.abspath(__file__)) + "/wire.c"], check=True)
        self.process = subprocess.Popen(
            [program, str(one_way_ms)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdout.readline()
        for command in (
            "link set wire up mtu 1500 txqueuelen 20000",
            "addr add 10.8.0.254/32 dev wire",
            "route add local 10.8.0.0/24 dev lo",
            f"route add 10.9.0.0/24 dev wire src 10.8.0.254 congctl {congestion}",
        ):
            subprocess.run(["ip", *command.split()], check=True)
        for node in cluster.nodes:
            node.peer = f"10.9.0.{node.number + 1}:7401"
            node.start = self.starter(node, node.start)
        if "--tls" not in cluster.flags:
            cluster.flags.append("--trusted-network")

    @staticmethod
    def starter(node, start):
        def run(*flags):
            advertised, node.peer = node.peer, node.peer.replace("10.9.", "10.8.")
            start("--advertise", advertised, *flags)
            node.peer = advertised

        return run

    def lose(self, percent):
        print(percent, file=self.process.stdin, flush=True)
