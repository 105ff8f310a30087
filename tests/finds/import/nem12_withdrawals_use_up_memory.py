"""A source remembers 4,000 readings. Ten good half-hourly days and 20 of quality N are imported with --withdraw-gaps.
Then the month comes revised, and part of it is set aside as forgotten. --control has no --withdraw-gaps.
"""

from lib import *

SOURCES = [{"name": "used"}] + [{"name": f"s{n}"} for n in range(40)]
GOOD, GAP = "1," * 48 + "A", "0," * 48 + "N"

with node(graph={"sources": SOURCES, "reactors": [{"name": "t", "kind": "total", "inputs": ["used"]}]}):
    for name, made, good in ("a.csv", 1, 10), ("b.csv", 2, 30):
        days = "".join(f"300,{DAY - timedelta(29 - d):%Y%m%d},{GOOD if d < good else GAP},,,,\n" for d in range(30))
        text = f"100,NEM12,{DAY + timedelta(made):%Y%m%d}0900,A,B\n200,N1,E1,1,E1,N1,S1,Wh,30,\n{days}900\n"
        imports(name, text, "--unit", "Wh", "--key", "N1/E1=0", *([] if CONTROL else ["--withdraw-gaps"]))
    got = call("/v1/read?signals=t")["values"]["t"]
    print(f"expected 1440, got {got}")
    sys.exit(int(got != 1440))
