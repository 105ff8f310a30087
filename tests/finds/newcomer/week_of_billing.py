"""A load with its own checker: a week of quarter hours across a clock change is imported while imports are killed, nodes are
killed and paused, and the graph is edited. Totals, bills, daily statements and alarms are compared with plain arithmetic.
Run as `SCRIPT PROGRAM [SEED]`."""

import itertools
import random
import threading
from collections import defaultdict
from datetime import UTC, datetime, timedelta

from lib import *

rng = random.Random(int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 1)
SUBS, METERS, START = range(3), 60, datetime(2025, 10, 21, 22, tzinfo=UTC)
local = lambda at: at + timedelta(hours=2 if at < datetime(2025, 10, 26, 1, tzinfo=UTC) else 1)
price = lambda at: 4 if not 6 <= local(at).hour < 22 else 10
LIMIT = METERS * 540
graph = {
    "sources": [{"name": "sold", "merge": "sum"}],
    "reactors": [
        {
            "name": "price",
            "kind": "tariff",
            "params": {"zone": "Europe/Oslo", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]},
        }
    ],
}
for sub in SUBS:
    graph["sources"].append({"name": f"tx/{sub}", "merge": "sum_by_key"})
    graph["reactors"] += [
        {"name": f"out/{sub}/bill", "kind": "bill", "inputs": ["price", f"tx/{sub}"]},
        {
            "name": f"out/{sub}/day",
            "kind": "close",
            "inputs": [f"out/{sub}/bill"],
            "params": {"zone": "Europe/Oslo", "period": "day"},
        },
        {
            "name": f"out/{sub}/alarm",
            "kind": "threshold",
            "inputs": [f"tx/{sub}"],
            "params": {"on_above": LIMIT, "off_below": LIMIT - 2000},
        },
    ]

rows, sales, bills, days, alarms = [], [], defaultdict(int), defaultdict(int), defaultdict(list)
for step in range(7 * 96 + 4):
    at = START + timedelta(minutes=15 * step)
    for sub in SUBS:
        values = [rng.randrange(1000) for _ in range(METERS)]
        rows += [f"tx/{sub},{key},{it},{at:%Y-%m-%dT%H:%M:%SZ}\n" for key, it in enumerate(values)]
        bills[sub] += sum(values) * price(at)
        days[sub, local(at).date()] += sum(values) * price(at)
        is_on = len(alarms[sub]) % 2 == 1
        if (sum(values) < LIMIT - 2000) if is_on else (sum(values) > LIMIT):
            alarms[sub].append(not is_on)
    sales += [(rng.randrange(1, 10**6), at) for _ in range(rng.randrange(1, 200))]
HEAD = "source,key,value,time\n"
file("week.csv", HEAD + "".join(rows))
sale_rows = [f"sold,0,{it},{at:%Y-%m-%dT%H:%M:%SZ}\n" for it, at in sales]

counts, is_done, restarted = defaultdict(int), threading.Event(), []


def harm(members):
    dice = random.Random(rng.random())
    while not is_done.wait(dice.uniform(0.2, 1)):
        node, what = dice.choice(members), dice.choice(["kill", "pause", "edit"])
        counts[what] += 1
        if what == "edit":
            command("edit", "--source", f"a/{counts[what]}")
        elif what == "pause":
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(dice.uniform(0.3, 2))
            os.kill(node["pid"], signal.SIGCONT)
        else:
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.5)
            restarted.append(subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            node["pid"] = restarted[-1].pid


def import_in_fits(name, flags):
    for attempt in range(1, 200):
        try:
            done = command("import", name, *flags(), timeout=rng.uniform(0.02, 0.25) * attempt)
        except subprocess.TimeoutExpired:
            counts["imports killed"] += 1
            continue
        if done.returncode == 0:
            return
        print(done.stderr[-400:])
        counts["imports failed"] += 1
        if counts["imports failed"] > 5:
            return


with cluster(graph, 5):
    with open(TOP / "frames", "w") as out:
        watch = subprocess.Popen([PROGRAM, "watch", "out/*", "--json", "--dir", DIR], stdout=out)
    harmer = threading.Thread(target=harm, args=(nodes(),))
    try:
        time.sleep(1)
        harmer.start()
        import_in_fits("week.csv", lambda: ["--play"])
        # The file grows only by whole times, which steers clear of played_import_refuses_a_grown_file.
        for part in (0.2, 0.5, 0.8, 1):
            last = START + timedelta(days=7.1 * part)
            file("sales.csv", HEAD + "".join(row for row, (_, at) in zip(sale_rows, sales) if at < last))
            import_in_fits("sales.csv", lambda: rng.choice([[], ["--play"], ["--play"]]))
        is_done.set()
        harmer.join()
        time.sleep(4)
        problems = [f"bill {sub}" for sub in SUBS if value(f"out/{sub}/bill") != bills[sub]]
        problems += ["sold"] * (value("sold") != sum(it for it, _ in sales))
    finally:
        is_done.set()
        if harmer.is_alive():
            harmer.join()
        for process in [watch, *restarted]:
            process.kill()
            process.wait()

frames = [json.loads(line) for line in (TOP / "frames").read_text().splitlines()]
problems += ["waves"] * any(a["wave"] >= b["wave"] for a, b in itertools.pairwise(frames))
for sub in SUBS:
    seen = lambda what: [
        frame["values"][f"out/{sub}/{what}"] for frame in frames[1:] if f"out/{sub}/{what}" in frame["values"]
    ]
    closed = {
        (sub, local(datetime.fromtimestamp(it["start_ms"] / 1000, UTC)).date()): it["amount"] for it in seen("day")
    }
    problems += [f"day {key}" for key in days if key[0] == sub and closed.get(key) != days[key]]
    problems += [f"alarms {sub}"] * (seen("alarm") != alarms[sub])
verdict(
    bool(problems),
    f"{len(rows) + len(sales)} rows, {len(frames)} frames, {sum(map(len, alarms.values()))} alarm changes, {dict(counts)}; wrong: {problems}",
)
