"""A year of the rural grid LV1.101 of SimBench, whose data is under the Open Database License."""

import csv
import io
import zipfile
from fractions import Fraction
from pathlib import Path

from .site import Site, reactor

DATA = "simbench/networks/1-complete_data-mixed-all-0-sw"
ROUNDING = 1e-12


def year(site: Site, packages: Path) -> None:
    """The file has a column for each profile, and local times with an hour that comes twice."""
    with zipfile.ZipFile(packages / "simbench-1.6.3-py3-none-any.whl") as wheel:
        listed = csv.DictReader(io.StringIO(wheel.read(f"{DATA}/Load.csv").decode()), delimiter=";")
        file = site.save("LoadProfile.csv", wheel.read(f"{DATA}/LoadProfile.csv"))
    loads = [(load["profile"] + "_pload", Fraction(load["pLoad"])) for load in listed if load["subnet"] == "LV1.101"]
    with file.open() as text:
        rows = csv.DictReader(text, delimiter=";")
        megawatts = [sum(rating * Fraction(row[profile]) for profile, rating in loads) for row in rows]
    energy, peak = float(sum(megawatts) / 4), float(max(megawatts))
    site.expect("the published figures", (len(loads), round(energy, 10), round(peak, 4)), (13, 199.5386727345, 0.0744))

    inputs, ratings = [profile for profile, _ in loads], [float(rating) for _, rating in loads]
    profiles = sorted(set(inputs))
    reactors = [reactor(f"hours/{profile}", "energy", [profile], interval_ms=900_000) for profile in profiles]
    reactors += [
        reactor("grid/energy", "linear", [f"hours/{profile}" for profile in inputs], weights=ratings),
        reactor("grid/load", "linear", inputs, weights=ratings),
        reactor("grid/peak", "peak", ["grid/load"]),
        reactor("grid/readings", "count", profiles),
    ]
    client = site.start([{"name": profile, "type": "float"} for profile in profiles], reactors)
    flags = ["--time-zone", "Europe/Berlin", *(f"--only={profile}" for profile in profiles)]
    site.load(file, *flags, "--play")
    values = client.read("grid/*").values
    site.expect("readings", values["grid/readings"], len(megawatts) * len(profiles))
    site.expect("MWh", values["grid/energy"], energy, ROUNDING)
    site.expect("the peak in MW", values["grid/peak"], peak, ROUNDING)
    site.load_again(client, "grid/*", file, *flags)
