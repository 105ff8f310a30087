"""A repeated import counts once. 0.4.0 misdates rows like `08:00-08:15`, and PROGRAM then imports the unchanged file.
--control has `08:00 - 08:15`.
"""

from lib import *

with node(graph=METERS):
    dash = " - " if CONTROL else "-"
    text = "meter,time,value\n" + "".join(f"1,{DAY} 08:{m:02}{dash}08:{m + 15},100\n" for m in (0, 15, 30))
    for program in os.environ["WAVEFRONT_0_4_0"], PROGRAM:
        imports("a.csv", text, "--time-zone", "UTC", program=program)
    print(f"expected 300, got {(got := sum(counted()))}")
    sys.exit(int(got != 300))
