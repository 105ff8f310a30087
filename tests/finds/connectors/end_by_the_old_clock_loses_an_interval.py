#!/usr/bin/env python3
"""As the clocks go back, a meter sends the hour "02:00 to 03:00" twice. The first then lasts two hours, and does not count.

`import` reads the same rows rightly. A connector that lists the reading as unusable passes.
The control ends the first at 02:00, by the new clock. Needs mosquitto.
"""

from datetime import date, timedelta

from lib import *

october = date(date.today().year - (date.today().month < 11), 10, 31)
NIGHT = october - timedelta(days=october.isoweekday() % 7)


def test(lab):
    sources = [{"name": "m", "per": "meter"}, {"name": "done"}]
    cluster = Cluster(lab, {"keys": {"meter": {"expected": 9, "retain_days": 400}}, "sources": sources}, nodes=1)
    broker = Mosquitto(lab)
    fields = 'key = "id"\nvalue = "wh"\ntime = "from"\nuntil = "to"\ntime_zone = "Europe/Oslo"\n'
    set_up = f'name = "a"\nserver = "{broker.address}"\n[[in]]\ntopic = "in/{{s}}"\nsource = "{{s}}"\n{fields}'
    cluster.connect("mqtt", set_up).says("subscribed")
    hours = [(0, 1), (1, 2), (2, 2 if lab.control else 3), (2, 3), (3, 4)]
    rows = [
        {"id": 1, "wh": n + 1, "from": f"{NIGHT}T0{a}:00", "to": f"{NIGHT}T0{b}:00"} for n, (a, b) in enumerate(hours)
    ]
    device = Device(lab, broker)
    device.publish("in/m", rows)
    device.publish("in/done", rows[0])
    need(lambda: cluster.value("done") == 1, "the messages")
    lab.file("f.csv", "meter,value,from,to\n" + "".join(f"2,{it['wh']},{it['from']},{it['to']}\n" for it in rows))
    cluster.run("import", "f.csv", "--source", "m", "--time-zone", "Europe/Oslo")
    lines = cluster.run("series", "m", "--from", f"{NIGHT - timedelta(days=1)}T00:00Z", "--json").splitlines()
    got = {line["key"]: line["rows"] for line in map(json.loads, lines)}
    print(cluster.run("set-aside"), cluster.set_aside("mqtt"))
    return verdict(got[1] == got[2] or bool(cluster.set_aside("mqtt")), got[2], got[1])


main(test)
