"""A source without `per` has a day in quarter hours. A later file withdraws it in half hours.
With --five the day has intervals of 5 minutes. With --reversed the later file is imported first, and --five-reversed does both.
With --control, both have half hours.
"""

# Also: --five
# Also: --reversed
# Also: --five-reversed
from lib import *

FLAGS = " ".join(sys.argv[2:])
FILES = [(1, 48 if CONTROL else 288 if "five" in FLAGS else 96, "A"), (2, 48, "N")]

with node(graph={"sources": [{"name": "used"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["used"]}]}):
    for made, count, quality in sorted(FILES, reverse="reversed" in FLAGS):
        text = f"100,NEM12,{DAY + timedelta(made):%Y%m%d}0900,A,B\n200,N1,E1,1,E1,N1,S1,Wh,{1440 // count},\n"
        text += f"300,{DAY:%Y%m%d},{'1,' * count}{quality},,,,\n900\n"
        imports(f"{made}.csv", text, "--unit", "Wh", "--key", "N1/E1=0", "--withdraw-gaps")
    got = call("/v1/read?signals=t")["values"]["t"]
    print(f"expected 0, got {got}")
    sys.exit(int(got != 0))
