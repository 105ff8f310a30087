#!/usr/bin/env python3
"""0.3.0 (WAVEFRONT_0_3_0) imports growing files of each kind, played or not, and some of its runs are killed. After the upgrade
each goes on, and grows, without a flag. Each row must count once, no run may send a reading that its source has forgotten,
and a correction must stand. The files are drawn from fixed seeds.

With --from-0.2.0 that release (WAVEFRONT_0_2_0) begins. In the control PROGRAM does.
"""

# Also: --from-0.2.0
import random

import lib
from lib import *

KINDS = ["r", "e", "u", "re", "reu"] * 4
IS_OLDER = "--from-0.2.0" in sys.argv
START = 1767225600
NAMES = [f"{kind}{seed}" for seed, kinds in enumerate(KINDS) for kind in kinds]
GRAPH.update(
    sources=[{"name": it, "merge": "sum_by_key" if it[0] == "r" else "sum", "remember": 150} for it in NAMES],
    reactors=[{"name": f"total/{it}", "kind": "total", "inputs": [it]} for it in NAMES],
)


def totals() -> dict[str, int]:
    return {name.split("/")[1]: value for name, value in call("/v1/read?signals=total/*")["values"].items()}


class Log:
    def __init__(self, seed: int) -> None:
        self.random, self.path = random.Random(seed), file(f"{seed}.csv", "source,key,value,time\n")
        self.sums = {f"{kind}{seed}": 0 for kind in KINDS[seed]}
        self.rows = 0

    def grow(self) -> None:
        with self.path.open("a") as out:
            for _ in range(self.random.randrange(200, 300)):
                name, value = self.random.choice([*self.sums]), self.random.randrange(1, 10**6)
                self.rows += 1
                # Those releases took late rows only in a file of readings, and 0.2.0 then sent it whole.
                is_late = [it[0] for it in self.sums] == ["r"] and not IS_OLDER and self.random.random() < 0.05
                key, at = (self.rows, START + self.rows // 2) if is_late else (0, START + self.rows)
                out.write(f"{name},{key},{value},{'' if name[0] == 'u' else at}\n")
                self.sums[name] += value
                if name[0] == "r":
                    self.last_reading = name, key, value, at

    def correct(self) -> None:
        name, key, value, at = self.last_reading
        update = {"source": name, "key": key, "value": value + 1, "at_ms": at * 1000}
        call("/v1/write", {"writer": name, "seq": 1, "updates": [update]})
        self.sums[name] += 1

    def run(self) -> None:
        done = command("import", self.path, *self.random.choice([[], ["--play"]]))
        if done.returncode or not self.sums.items() <= totals().items():
            sys.exit(f"{self.path.name}: expected {self.sums}, got {totals()}; {done.stdout} {done.stderr}")

    def kill(self) -> bool:
        """Whether it left rows."""
        words = [lib.PROGRAM, "import", self.path, "--play", "--dir", TOP / "c"]
        before = totals()
        with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
            while run.poll() is None and totals() == before:
                pass
            run.kill()
        return not self.sums.items() <= totals().items()


logs = [Log(seed) for seed in range(len(KINDS))]
lib.PROGRAM = PROGRAM if CONTROL else os.environ["WAVEFRONT_0_2_0" if IS_OLDER else "WAVEFRONT_0_3_0"]
with node():
    for log in logs * 2:
        log.grow()
        log.run()
    for log, kinds in zip(logs, KINDS):
        if "r" in kinds:
            log.correct()
    unfinished = 0
    for log in logs[:10]:
        log.grow()
        unfinished += log.kill()
lib.PROGRAM = PROGRAM
with node():
    for log in logs[5:15]:
        log.grow()
    for log in logs:
        log.run()
        log.grow()
        log.kill()
        log.run()
print(f"{len(logs)} imports went on, of which {unfinished} were unfinished")
sys.exit(0 if unfinished else 2)
