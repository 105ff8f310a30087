#!/usr/bin/env python3
"""Random disk faults and changes of members under load, with a check of the record. Needs Linux, Python 3.9, and for `errors` a C compiler.

Usage: disk_faults.py PROGRAM SEED NODES SECONDS [FAULT,...|all] [KEY=VALUE ...]
Only a minority is harmed at a time, and each node is a replica again before the next fault.
With EXPORT=1 all history is exported after each fault, without a minority. With STACKED=1 nodes also restart during repairs.
LEAST is the size down to which it drains. DISK_MB gives each node a tmpfs (root or user namespaces), which the fault `full` fills.
"""

import signal

from lib import *

DISK = int(os.environ.get("DISK_MB", 0)) << 20
DISK and own_mounts()

FAULTS = [
    "wipe",
    "old",
    "flip",
    "cut",
    "drop",
    "zero",
    "restart_all",
    "harm_all",
    "grow",
    "drain",
    "evict",
    "pause",
    "rest",
    "errors",
]


def test(control):
    seed, count, seconds = map(int, sys.argv[2:5])
    faults = FAULTS if len(sys.argv) < 6 or sys.argv[5] == "all" else sys.argv[5].split(",")
    settings, chance = [word for word in sys.argv[6:] if "=" in word], random.Random(seed)
    c = Cluster(count, settings, prepare=small_disk(DISK) if DISK else failing_disk if "errors" in faults else None)
    log(c.dir)
    expires = DISK or any(s.startswith("history_") and not s.startswith("history_mem") for s in settings)
    load = Load(c, expires=expires, keys=int(os.environ.get("KEYS", 20000)), size=int(os.environ.get("SIZE", 30)))
    load.fill()
    evicts = any(s.startswith("evict") for s in settings)

    def harm(i, how):
        files = c.segments(i)
        if how == "wipe" or not files:
            return c.wipe(i)
        if how == "old":
            c.wipe(i)
            return os.path.exists(f"{c.dir}/copy{i}") and shutil.move(f"{c.dir}/copy{i}", c.folder(i))
        for path in chance.sample(files, min(len(files), chance.choice([1, 1, 2, 5, 20]))):
            size = os.path.getsize(path)
            log(f"   n{i} {how}", os.path.basename(path), "of", len(files))
            if how == "drop":
                os.remove(path)
            elif how == "cut":
                os.truncate(path, chance.randrange(size + 1))
            elif size:
                with open(path, "r+b") as file:
                    file.seek(at := chance.choice([0, chance.randrange(size), chance.randrange(size)]))
                    byte = file.read(1)[0]
                    file.seek(at)
                    file.write(bytes([byte ^ 16]) if how == "flip" else bytes(min(4096, size - at)))

    def export_without(few):
        "All of the history, blobs too, must be there without this minority. Gives what went wrong."
        for _ in range(100):
            if not any(c.status(i).get("missing_history", 1) for i in c.members):
                break
            sleep(0.3)
        else:
            return "the history was not refilled in 30 s"
        c.kill(*few)
        sleep(0.5)
        for _ in range(3):
            link = http.client.HTTPConnection(
                "127.0.0.1", c.ports[chance.choice([i for i in c.members if i not in few])][1], timeout=20
            )
            try:
                link.request("GET", "/v1/export")
                answer = link.getresponse()
                text = answer.read()
                if not (wrong := answer.status != 200 and f"{answer.status} {text}"):
                    break
            except (OSError, http.client.HTTPException) as error:
                wrong = repr(error)[:100]
            sleep(0.5)
        for i in few:
            c.start(i)
        if not wrong and c.whole(60) is None:
            c.show()
            return "not whole 60 s after their restart"
        return wrong

    def meanwhile(nodes):
        "A second, harmless fault during a change or a refill."
        if os.environ.get("STACKED") and chance.random() < 0.7:
            sleep(chance.random() * 0.6)
            nodes = [i for i in nodes if c.procs[i].poll() is None]
            some = chance.choice([nodes, chance.sample(nodes, 1), chance.sample(nodes, (len(nodes) - 1) // 2)])
            log("   meanwhile restarts", some)
            c.kill(*some)
            sleep(chance.choice([0, 1.5]))
            for i in some:
                c.start(i)

    began, steps, least = now(), 0, int(os.environ.get("LEAST", 3))
    while now() - began < seconds:
        fault, members = chance.choice(faults), list(c.members)
        few = chance.sample(members, (len(members) - 1) // 2)
        log(fault, few, "of", members)
        if fault in FAULTS[:6]:
            c.kill(*few)
            sleep(chance.choice([0, 0, 1]))
            for i in few:
                harm(i, fault)
                chance.random() < 0.3 and c.reboot(i)
                c.start(i)
        elif fault in ("restart_all", "harm_all"):
            c.kill(*members)
            chance.random() < 0.5 and c.reboot(*members)
            for i in members:
                if i in few and fault == "harm_all":
                    harm(i, chance.choice(FAULTS[:6]))
                elif chance.random() < 0.3:
                    shutil.rmtree(f"{c.dir}/copy{i}", ignore_errors=True)
                    shutil.copytree(c.folder(i), f"{c.dir}/copy{i}")
            for i in members:
                c.start(i)
        elif fault == "grow" and len(members) < count + 3:
            for i in [c.add() for _ in range(chance.choice([1, 2, 3]))]:
                c.start(i)
        elif fault == "drain" and len(members) > least:
            gone = chance.sample(members, chance.randint(1, len(members) - least))
            log("   drains", gone)
            for i in gone:
                for _ in range(50):
                    if (
                        c.request(chance.choice(members), "POST", "/v1/drain", {"node": f"n{i}"})[0] == 200
                        or c.procs[i].poll() is not None
                    ):
                        break
                    sleep(0.2)
            meanwhile([i for i in members if i not in gone])
            for i in gone:
                try:
                    c.procs[i].wait(60)
                except subprocess.TimeoutExpired:
                    c.show()
                    return f"n{i} was not drained in 60 s"
                c.members.remove(i)
                c.wipe(i)
        elif fault == "evict" and evicts and len(members) > 3:
            gone = few[: len(members) - 3]
            c.kill(*gone)
            c.wipe(*gone)
            c.members[:] = [i for i in members if i not in gone]
        elif fault == "pause":
            [c.procs[i].send_signal(signal.SIGSTOP) for i in few]
            sleep(2)
            [c.procs[i].send_signal(signal.SIGCONT) for i in few]
        elif fault == "errors":
            nodes, mask = (
                chance.choice([few, members]),
                sum(chance.sample([WRITE, SYNC, FOLDER_SYNC, DELETE, ANCHOR, SLOW], chance.randint(1, 3))),
            )
            log("   errors", nodes, mask, percent := chance.choice([3, 20, 60, 100]))
            fail(c, nodes, mask, percent)
            sleep(chance.choice([0.3, 1, 4]))
            if restarts := chance.random() < 0.8:
                c.kill(*nodes)
                chance.random() < 0.3 and c.reboot(*nodes)
            fail(c, nodes, 0)
            for i in nodes if restarts else []:
                c.start(i)
        elif fault == "full" and DISK:
            nodes, until = chance.choice([few, members]), now() + chance.choice([0.1, 1, 3, 12])
            log("   fills", nodes, "for", round(until - now(), 1))
            while now() < until:
                for i in nodes:
                    with open(f"{c.dir}/n{i}/other", "ab", buffering=0) as file:
                        try:
                            file.write(bytes(DISK))
                        except OSError:
                            pass
                sleep(0.1)
            restarts = chance.choice([[], [], nodes, few])
            c.kill(*restarts)
            chance.random() < 0.3 and c.reboot(*restarts)
            for i in restarts:
                c.start(i)
            sleep(chance.random())
            for i in nodes:
                os.remove(f"{c.dir}/n{i}/other")
        elif fault == "rest":
            load.resting = not load.resting and chance.random() < 0.6
        if fault != "drain":
            meanwhile(c.members)
        took = c.whole(60)
        if took is None:
            c.show()
            return f"not whole 60 s after {fault}"
        status = c.status(c.leader())
        first, last = status["history_wave"], status["saved_wave"]
        log(f"   whole after {took} s; history {first}..{last}; disk", status["usage"]["disk_bytes"])
        if first > 0 and not expires:
            return f"the history begins at {first} after {fault}"
        for wave in [first + 1] + [chance.randint(first + 1, last) for _ in range(3)]:
            code, answer = load.past(wave)
            if code != 200 and not (expires and code == 410):
                c.show()
                return f"wave {wave} after {fault}: {code} {answer}"
        if os.environ.get("EXPORT"):
            few = chance.sample(c.members, (len(c.members) - 1) // 2)
            if wrong := export_without(few):
                return f"an export without {few}, after {fault}: {wrong}"
        steps += 1
        sleep(chance.choice([0, 0, 0, 1]))
    log(steps, "faults")
    return load.check()[:5]


main(test)
