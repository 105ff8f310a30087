"""Promise (history.md, "With another graph"): "To see what another graph would have done, give its file." The only limit that
it names is that a source cannot change its type.
Trigger: in the other graph, the invoice charges another total. The refusal asks for a date, which `replay` cannot take.
In the control, it has one more line of the same total."""

import json
import time

from lib import CONTROL, Cluster, judge, main, reactor, source

DAY = 86_400_000


def test():
    day, keys = (int(time.time() * 1000) // DAY - 3) * DAY, {"meter": {"expected": 100, "retain_days": 40}}
    sources = [source("dial", per="meter"), source("dial_out", per="meter")]

    def reactors(*totals):
        lines = [{"name": f"line {n}", "of": total, "price": 3} for n, total in enumerate(totals)]
        registers = [
            reactor("used", "register", ["dial"], "meter"),
            reactor("export", "register", ["dial_out"], "meter"),
        ]
        return [
            *registers,
            reactor("invoice", "invoice", sorted({*totals}), "meter", zone="UTC", period="day", lines=lines),
        ]

    c = Cluster(sources, reactors("used"), keys=keys)
    c.write(*[(dial, 1000 + 100 * n, 7, day + n * DAY) for n in range(3) for dial in ("dial", "dial_out")])
    with open(f"{c.dir}/other.json", "w") as file:
        json.dump(
            {"keys": keys, "sources": sources, "reactors": reactors("used", "used") if CONTROL else reactors("export")},
            file,
        )
    code, text = c.command("replay", "--graph", file.name, "--http", f"127.0.0.1:{c.http[0]}")
    print(text[:600])
    return judge("the exit code of the replay", 0, code)


main(test)
