"""Takes the program and the folder with the packages."""

import sys
import tempfile
import time
from pathlib import Path

from . import nem12, simbench, tenants
from .site import Site


def main(program: Path, packages: Path) -> int:
    failures = 0
    for case in (nem12.month, nem12.revisions, simbench.year, tenants.month):
        started = time.monotonic()
        with tempfile.TemporaryDirectory() as folder, Site(program, Path(folder)) as site:
            case(site, packages)
        failures += site.failures
        print(f"{case.__name__} took {time.monotonic() - started:.0f} s")
    return 1 if failures else 0


sys.exit(main(*(Path(argument).resolve() for argument in sys.argv[1:3])))
