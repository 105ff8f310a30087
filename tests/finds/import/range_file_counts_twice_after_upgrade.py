"""A repeated import counts once. 0.4.0 misdates rows like `08:00-08:15`, and PROGRAM then imports the unchanged file.
With --grown it has gained a row, and with --renamed it has another name. --control has `08:00 - 08:15`.
"""

# Also: --grown
# Also: --renamed
from lib import *

with node(graph=METERS):
    dash = " - " if CONTROL else "-"
    text = "meter,time,value\n" + "".join(f"1,{DAY} 08:{m:02}{dash}08:{m + 15},100\n" for m in (0, 15, 30))
    imports("a.csv", text, "--time-zone", "UTC", program=os.environ["WAVEFRONT_0_4_0"])
    text += f"1,{DAY} 08:45{dash}09:00,0\n" * ("--grown" in sys.argv)
    imports("b.csv" if "--renamed" in sys.argv else "a.csv", text, "--time-zone", "UTC")
    print(f"expected 300, got {(got := sum(counted()))}")
    sys.exit(int(got != 300))
