"""A program makes a client, and then workers with `multiprocessing`, which forks by default on Linux.

Each worker has a writer and a source of its own. All inherit the client's idle connection, and read each other's answers.
Needs the Python client. With --control each worker makes a client of its own.
"""

import multiprocessing

import wavefront
from lib import CONTROL, Cluster, run

WORKERS, client, addresses = 4, None, None


def work(number):
    """Gives the reads that showed another signal, and the receipts of another batch."""
    own, name = wavefront.Client(addresses) if CONTROL else client, f"m/{number}"
    writer, reads, receipts = own.writer(), 0, []
    for count in range(1, 101):
        try:
            receipts.append((writer.write({name: 1}), name, count))
            reads += list(own.read(name).values) != [name]
        except Exception as error:
            return reads, receipts, repr(error)
    return reads, receipts, None


def main():
    global client, addresses
    with Cluster({"sources": [{"name": f"m/{n}", "merge": "sum"} for n in range(WORKERS)]}) as cluster:
        addresses = cluster.http
        client = wavefront.Client(addresses)
        client.read("m/*")
        with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
            done = pool.map(work, range(WORKERS), 1)
        judge = wavefront.Client(addresses)
        receipts = [it for _, own, _ in done for it in own]
        true = lambda receipt, name, count: (
            judge.sink(name, after=receipt.wave - 1, every_wave=True).next().values.get(name) == count
        )
        got = {
            "reads of another signal": sum(it[0] for it in done),
            "false receipts": sum(not true(*it) for it in receipts),
            "exceptions": [it[2] for it in done if it[2]],
        }
        print(judge.read("m/*").values, [len(it[1]) for it in done])
        return {"reads of another signal": 0, "false receipts": 0, "exceptions": []}, got


run(main)
