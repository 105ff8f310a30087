"""0.4.0 misdated meter 1's `export.csv`. PROGRAM imports a new meter's `export.csv`, and then meter 1's, which has grown.
That must be refused or count once. In the control the new meter's file has another name.
"""

from lib import *


def text(meter: int) -> str:
    return "meter,time,value\n" + "".join(
        f"{meter},{DAY} 08:{m:02}-08:{m + 15},{100 * (meter == 1)}\n" for m in (0, 15, 30)
    )


with node(graph=METERS):
    imports("export.csv", text(1), "--time-zone", "UTC", program=os.environ["WAVEFRONT_0_4_0"])
    (TOP / "2").mkdir()
    imports("2/other.csv" if CONTROL else "2/export.csv", text(2), "--time-zone", "UTC")
    imports("export.csv", text(1) + f"1,{DAY} 08:45-09:00,0\n", "--time-zone", "UTC")
    print(f"expected 300, got {(got := sum(counted()))}")
    sys.exit(got != 300)
