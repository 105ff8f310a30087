# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# `replay --graph` tries a migration from euros to cents, which is then applied for real. Both must give `paid` the same value.
# The control has both kinds in cents from the start, so nothing is migrated.
from lib import *


def graph(suffix):
    reactors = [reactor("owed", "account" + suffix, ["meter"]), reactor("paid", "paid" + suffix, ["owed"])]
    return {"sources": [source("meter")], "reactors": reactors}


def test():
    tried, real = (Cluster(**graph("_v2" if CONTROL else ""), nodes=1) for _ in range(2))
    at = ["--http", f"127.0.0.1:{tried.http[0]}"]
    for c in (tried, real):
        c.write(("meter", 20))
    tried.command("backup", tried.dir + "/checkpoint.wfa", *at)
    real.must("POST", "/v1/graph", {"graph": graph("_v2")})
    real.write(("meter", 1))
    wave = tried.write(("meter", 1))["wave"]
    with open(file := tried.dir + "/other.json", "w") as out:
        json.dump(graph("_v2"), out)
    code, text = tried.command("replay", "--after", str(wave - 1), "--graph", file, "--json", *at)
    if code:
        raise CannotRun(text)
    would_be = tried.read() | {it["signal"]: it["last"]["would_be"] for it in json.loads(text)["divergences"]}
    return judge("what replay foretells is what the change gives", real.read(), would_be)


main(test)
