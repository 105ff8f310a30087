"""A load, and an operator who takes random steps and believes what the cluster says. Every frame is checked.

Usage: operate.py PROGRAM SEED NODES SECONDS [KEY=VALUE,...] [restored] [delays] [calm]. Exits 1 if a value is wrong or the cluster does not
go on. `calm` waits half a second before it asks for `can_lose`, which avoids the bug of status_counts_an_emptied_node.py.
"""

from lib import *

program, seed, count, seconds = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
settings = [word for word in (sys.argv[5:] or [""])[0].split(",") if word]
draw, steps, start = random.Random(seed), [], time.time()
Node.flags = ["--link-delay-ms", "1..30"] if "delays" in sys.argv else []
cluster = Cluster(program, count, settings).found(load_graph(own="checked" in program))
load = Load(cluster, size=1000, keys=10**7)
time.sleep(2)
load.stop()
if "restored" in sys.argv:
    cluster.command("backup", backup := cluster.root + "/b.wfa")
    cluster.stop()
    cluster = Cluster(program, count, settings).found(restore=backup)
load = Load(cluster, size=100, pause=0.02, earlier=[{**batch, "acked": 0} for batch in load.batches])


def note(*words):
    steps.append(f"{time.time() - start:.2f} " + " ".join(map(str, words)))


def fail(text):
    print(f"seed {seed}: {text}", *steps[-12:], sep="\n")
    for node in cluster.running():
        status = node.status()
        print(
            node.name,
            status.get("problems"),
            status.get("stall"),
            [(it["name"], it["up"], it["replica"], it["draining"]) for it in status.get("nodes", [])],
        )
    sys.exit(1)


def goes_on(seconds=12):
    before = len(load.batches)
    if not until(
        lambda: len(load.batches) > before + 6 and any(node.status().get("ready") for node in cluster.running()),
        seconds,
    ):
        fail("the cluster does not go on")


def settle():
    if not cluster.wait(60):
        fail("not all nodes are ready")


while time.time() - start < seconds and not load.faults:
    nodes, step = (
        cluster.running(),
        draw.choice(
            ["lose", "lose", "lose", "join", "drain", "reboot", "reboot", "power cut", "move", "zone", "backup"]
        ),
    )
    node = draw.choice(nodes)
    if step == "lose":
        # Whatever went before, `can_lose` is taken at its word.
        time.sleep(0.5 if "calm" in sys.argv else 0)
        status = node.status()
        lost = draw.sample(nodes, min(status.get("can_lose", 0), len(nodes) - 1))
        note(step, node.name, "says", status.get("can_lose"), [it.name for it in lost])
        for it in lost:
            it.process.kill()
        for it in lost:
            it.wipe()
        goes_on()
        for it in lost:
            if draw.random() < 0.6:
                it.start()
            else:
                note("replace", it.name, cluster.add().start().name, cluster.command("drain", it.name))
    elif step == "join" and len(nodes) < count + 2:
        note(step, cluster.add().start().name)
    elif step == "drain" and len(nodes) > max(2, count - 2):
        settle()
        note(step, node.name, cluster.command("drain", node.name))
        if not until(lambda: not node.runs(), 60) or node.process.poll():
            fail("a drained node did not end with status 0")
    elif step in ("reboot", "zone", "move"):
        settle()
        note(step, node.name)
        node.reboot()
        if step == "move" and len(nodes) > 2:
            node.http = cluster.address()
        node.start()
    elif step == "power cut":
        settle()
        cluster.stop()
        late = draw.sample(nodes, max(0, (len(nodes) - 1) // 2 - 1))
        for it in nodes:
            it.reboot()
            it in late or it.start()
        time.sleep(1)
        note(step, [it.name for it in late], cluster.command("recover", "--vouch"))
        for it in late:
            it.wipe().start()
        goes_on()
    elif step == "backup" and until(lambda: cluster.leader(), 5):
        acknowledged = max(batch["wave"] for batch in load.batches)
        code, text = cluster.command("backup", cluster.root + "/b.wfa", timeout=150)
        note(step, code, text[-90:])
        if not code and int(text.split("wave ")[1].split()[0]) < acknowledged:
            fail("the backup is older than a receipt")
    time.sleep(draw.choice([0.05, 0.1, 0.3, 0.6, 1]))
settle()
load.stop(30)
faults, silence, late = load.check()
if faults := faults + Model(load.batches).differences(cluster, keyed=False):
    fail(faults)
print(
    f"seed {seed}: ok, {len(steps)} steps, {len(load.batches)} batches, {len(load.frames)} frames; longest wait {silence} s, latest frame {late} s"
)
