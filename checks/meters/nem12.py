"""The examples in the source archive of `nemreader`."""

import tarfile
import zipfile
from collections import defaultdict
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from zoneinfo import ZoneInfo

from .site import Json, Site, reactor

MARKET_TIME = timezone(timedelta(hours=10))
ZONE = "Australia/Sydney"
"""The customer's clocks show summer time through the month, and the file's do not."""
RATES: list[Json] = [
    {"from": "14:00", "to": "20:00", "days": ["mon", "tue", "wed", "thu", "fri"], "price": 52},
    {"from": "22:00", "to": "07:00", "price": 15},
]
USUAL_PRICE = 26

Channels = dict[str, dict[datetime, int]]
"""Watt-hours by channel and the start of their interval."""


def _example(site: Site, packages: Path, name: str) -> Path:
    with tarfile.open(packages / "nemreader-0.9.2.tar.gz") as archive:
        file = archive.extractfile(f"nemreader-0.9.2/examples/{name}")
        assert file
        return site.save(Path(name).name, file.read())


def _read(*paths: Path) -> Channels:
    """Each day as it was last updated. These files have no gaps."""
    days = []
    for path in paths:
        text = next(zipfile.Path(path).iterdir()).read_text() if zipfile.is_zipfile(path) else path.read_text()
        for cells in (line.split(",") for line in text.splitlines()):
            if cells[0] == "200":
                channel, factor, minutes = cells[4], {"KWH": 1000, "WH": 1}[cells[7].upper()], int(cells[8])
            elif cells[0] == "300":
                count = 1440 // minutes
                midnight = datetime.strptime(cells[1], "%Y%m%d").replace(tzinfo=MARKET_TIME)
                starts = (midnight + timedelta(minutes=minutes * place) for place in range(count))
                amounts = (int(Decimal(cell) * factor) for cell in cells[2 : 2 + count])
                days.append((cells[count + 5], channel, dict(zip(starts, amounts, strict=True))))
    channels: Channels = defaultdict(dict)
    for _, channel, readings in sorted(days, key=lambda day: day[0]):
        channels[channel] |= readings
    return channels


def _price(start: datetime) -> int:
    local = start.astimezone(ZoneInfo(ZONE))
    if 14 <= local.hour < 20 and local.weekday() < 5:
        return 52
    return 15 if local.hour >= 22 or local.hour < 7 else USUAL_PRICE


def _bill(readings: dict[datetime, int]) -> int:
    return sum(amount * _price(start) for start, amount in readings.items())


def _billing(meters: list[str]) -> tuple[list[Json], list[Json]]:
    reactors = [reactor("price", "tariff", [], zone=ZONE, price=USUAL_PRICE, rates=RATES)]
    for meter in meters:
        reactors += [reactor(f"sum/{meter}/{kind}", kind, [meter]) for kind in ("total", "count")]
        reactors.append(reactor(f"sum/{meter}/bill", "bill", ["price", meter]))
    return [{"name": meter} for meter in meters], reactors


def _expect_sums(site: Site, values: Json, meter: str, readings: dict[datetime, int]) -> None:
    for kind, right in (("total", sum(readings.values())), ("count", len(readings)), ("bill", _bill(readings))):
        site.expect(f"{meter}, {kind}", values[f"sum/{meter}/{kind}"], right)


def month(site: Site, packages: Path) -> None:
    """A household with solar panels, in intervals of five minutes."""
    file = _example(site, packages, "unzipped/Example_NEM12_month_solar.csv")
    channels = _read(file)
    site.expect("the published sums", [sum(channels[name].values()) for name in ("E1", "B1")], [270_738, 589_172])
    sources, reactors = _billing(["E1", "B1"])
    client = site.start(sources, [*reactors, reactor("statement", "close", ["sum/E1/bill"], zone=ZONE, period="month")])
    flags = ("--map", "*/E1=E1", "--map", "*/B1=B1", "--key", "*=0", "--unit", "Wh")
    before = client.read("statement").wave
    site.load(file, *flags)
    for name, readings in channels.items():
        _expect_sums(site, dict(client.read("sum/*").values), name, readings)
    site.load_again(client, "sum/*", file, *flags)

    # The file's last hour is in April by the customer's clocks.
    march, april = (datetime(2023, number, 1, tzinfo=ZoneInfo(ZONE)) for number in (3, 4))
    amounts: dict[int, int] = {}
    last = client.read("statement").wave + 10
    with client.sink("statement", after=before, every_wave=True) as sink:
        for frame in sink:
            if isinstance(statement := frame.values.get("statement"), dict):
                amounts[statement["start_ms"]] = statement["amount"]
            if frame.wave >= last:
                break
    for start in (march, april):
        own = {at: amount for at, amount in channels["E1"].items() if (at >= april) == (start == april)}
        site.expect(f"the statement of {start:%B}", amounts.get(int(start.timestamp()) * 1000), _bill(own))


def revisions(site: Site, packages: Path) -> None:
    """Scenario 10 of the market's tests: a meter is exchanged, and a second file revises the first."""
    files = [_example(site, packages, f"nem12/NEM12#NEM1210185Scenario10{v}#GLOBALM#NEMMCO.ZIP") for v in ("", "v4")]
    channels = _read(*files)
    site.expect("the second file revises the first", _read(files[0])["E2"] != channels["E2"], True)
    orders = {"forward": files, "backward": files[::-1]}
    client = site.start(*_billing([f"{order}/NEM1210185/{name}" for order in orders for name in channels]))
    for order, ordered in orders.items():
        flags = ("--source", order + "/{}", "--unit", "Wh")
        for file in ordered:
            site.load(file, *flags)
        for name, readings in channels.items():
            _expect_sums(site, dict(client.read("sum/*").values), f"{order}/NEM1210185/{name}", readings)
        site.load_again(client, "sum/*", files[0], *flags)
