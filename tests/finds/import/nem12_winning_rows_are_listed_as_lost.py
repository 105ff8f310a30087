"""Promise (import.md, "Intervals"): "The import lists the rows that lost as `overlap`."
Trigger: a later NEM12 file revises a solar day from half hours to quarter hours. At night both have the value 0.
All the new rows win. In the control, the new night has the value 1.
"""

from lib import *


def nem12(values: list[int], quality: str, days_later: int) -> str:
    made = f"{DAY + timedelta(days_later):%Y%m%d}0900"
    text = (
        f"100,NEM12,{made},MDP1,RETAIL1\n200,NMI1234567,E1,1,E1,N1,SERIAL1,WH,{1440 // len(values)},\n"
        f"300,{DAY:%Y%m%d},{','.join(map(str, values))},{quality},,,{made}00,\n900\n"
    )
    done = imports(f"{quality}.csv", text, "--unit", "Wh", "--key", "NMI1234567/E1=7")
    return done.stdout + done.stderr


with node(graph=METERS):
    night = [int(CONTROL)] * 24
    revised = night + [30] * 48 + night
    nem12([0] * 12 + [100] * 24 + [0] * 12, "S14", 2)
    said = nem12(revised, "A", 3)
    assert counted() == revised, "the new rows do not all count"
    sys.exit(int("set aside" in said))
