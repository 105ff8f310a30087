"""The graph, and the meters' times and dials."""

import random
from dataclasses import dataclass
from functools import cached_property

from promises.record import Json

QUARTER_MS, DAY_MS = 900_000, 86_400_000
ZONE, DAY_HOURS, DAY_PRICE, NIGHT_PRICE, FIRST_SPOT = "Europe/Oslo", range(6, 22), 31, 17, 20
FEEDERS, NO_GROUP, TOP, TIER, PEAKS = 12, 2**64 - 1, 5, 150_000_000, 3

PLAIN = ("grid/*",)
OWN = ("own/*",)
METERED = ("used", "bill", "high", "chain", "monthly", "feeder/*", "all/*", "edition")


@dataclass(frozen=True)
class Meters:
    seed: int
    count: int
    days: int
    end_ms: int
    """On a quarter hour. No reading is later."""

    @property
    def start_ms(self) -> int:
        return self.end_ms - self.days * DAY_MS

    @property
    def open_ms(self) -> int:
        """Readings from then on can still be corrected after the oldest have been made to expire."""
        return self.end_ms - self.days * 3 // 4 * DAY_MS

    @cached_property
    def keys(self) -> list[int]:
        rng = random.Random(self.seed)
        return [0, 2**64 - 1, *(rng.getrandbits(64) for _ in range(self.count - 2))]

    def any_key(self, rng: random.Random) -> int:
        """A few are far busier than the rest."""
        return self.keys[int(self.count * rng.random() ** 3)]

    def dial(self, key: int, at_ms: int, rng: random.Random) -> int:
        """The noise is less than any rise, so a dial rises whichever of its readings stand."""
        return 10**10 + (40_000 + key % 50_000) * (at_ms - self.start_ms) // QUARTER_MS + rng.getrandbits(13)

    def spaces(self, retain_days: int) -> Json:
        return {
            "meter": {"expected": self.count, "retain_days": retain_days},
            "feeder": {"expected": FEEDERS, "retain_days": retain_days},
        }


def _reactor(name: str, kind: str, per: str | None, inputs: list[str], **params: object) -> Json:
    optional = {"per": per, "params": params}
    return {"name": name, "kind": kind, "inputs": inputs} | {field: it for field, it in optional.items() if it}


def edited(edition: int, night_price: int) -> list[Json]:
    """`edition` shows the wave of an edit whose answer was lost."""
    rate = {"from": "06:00", "to": "22:00", "price": DAY_PRICE}
    return [
        _reactor("plan/0", "tariff", None, [], zone=ZONE, price=night_price, rates=[rate]),
        _reactor("edition", "linear", None, ["nothing"], weights=[1], offset=edition),
    ]


def graph(meters: Meters) -> Json:
    lines = [
        {"name": "energy", "of": "bill", "price": 1},
        {"name": "day", "of": "used", "price": 7, "divisor": 10, "when": [{"from": "06:00", "to": "22:00"}]},
        {"name": "tier", "of": "used", "price": 2, "above": TIER},
        {"name": "demand", "of": "used", "price": 20, "highest": PEAKS},
    ]
    return {
        "keys": meters.spaces(meters.days + 10),
        "sources": [
            *({"name": name, "per": "meter"} for name in ("dial", "plan_of", "feeder_of", "pulse", "signed")),
            {"name": "spot", "initial": FIRST_SPOT},
            {"name": "in/tx/0"},
            {"name": "nothing"},
        ],
        "reactors": [
            *edited(0, NIGHT_PRICE),
            _reactor("plan/1", "linear", None, ["spot"], weights=[2], offset=3),
            _reactor("used", "register", "meter", ["dial"]),
            _reactor("price", "lookup", "meter", ["plan_of", "plan/0", "plan/1"]),
            _reactor("bill", "bill", "meter", ["price", "used"]),
            _reactor("monthly", "invoice", "meter", ["bill", "used"], zone=ZONE, period="month", lines=lines),
            _reactor("feeder/used", "group_sum", "feeder", ["feeder_of", "used"]),
            _reactor("feeder/bill", "group_sum", "feeder", ["feeder_of", "bill"]),
            _reactor("feeder/daily", "close", "feeder", ["feeder/bill"], zone=ZONE, period="day"),
            _reactor("all/used", "group_sum", None, ["used"]),
            _reactor("all/bill", "group_sum", None, ["bill"]),
            _reactor("all/top", "top", None, ["bill"], n=TOP),
            _reactor("all/first", "pick", None, ["bill"], key=0),
            _reactor("high", "highest", "meter", ["bill"]),
            _reactor("chain", "chain", "meter", ["pulse"]),
            _reactor("odd", "odd_one_out", "meter", ["signed"]),
            _reactor("own/sum", "group_sum", None, ["chain"]),
            _reactor("own/chain", "chain", None, ["in/tx/0"]),
            _reactor("grid/count", "count", None, ["in/tx/0"]),
            _reactor("grid/total", "total", None, ["in/tx/0"]),
            _reactor("grid/alarm", "threshold", None, ["in/tx/0"], on_above=800, off_below=200),
        ],
    }
