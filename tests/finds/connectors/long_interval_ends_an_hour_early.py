#!/usr/bin/env python3
"""A meter sends three-hour blocks in local time. As the clocks go back, "00:00 to 03:00" lasts four hours, and the next
begins at 03:00. The connector ends it an hour early, so prices and periods split it wrongly. (`import` does too.)

Setting it aside passes. The control gives that end its offset. Needs mosquitto.
"""

from datetime import date, timedelta

from lib import *

october = date(date.today().year - (date.today().month < 11), 10, 31)
NIGHT = october - timedelta(days=october.isoweekday() % 7)


def test(lab):
    graph = {
        "keys": {"meter": {"expected": 9, "retain_days": 400}},
        "sources": [{"name": "m", "per": "meter"}, {"name": "done"}],
        "reactors": [{"name": "used", "kind": "total", "inputs": ["m"], "per": "meter"}],
    }
    cluster, broker = Cluster(lab, graph, nodes=1), Mosquitto(lab)
    fields = 'key = "id"\nvalue = "wh"\ntime = "from"\nuntil = "to"\ntime_zone = "Europe/Oslo"\n'
    set_up = f'name = "a"\nserver = "{broker.address}"\n[[in]]\ntopic = "in/{{s}}"\nsource = "{{s}}"\n{fields}'
    cluster.connect("mqtt", set_up).says("subscribed")
    rows = [
        {"id": 1, "wh": 400, "from": f"{NIGHT}T00:00", "to": f"{NIGHT}T03:00" + "+01:00" * lab.control},
        {"id": 1, "wh": 300, "from": f"{NIGHT}T03:00", "to": f"{NIGHT}T06:00"},
    ]
    device = Device(lab, broker)
    device.publish("in/m", rows)
    device.publish("in/done", rows[1])
    need(lambda: cluster.value("done") == 300, "the messages")
    span = ["--from", f"{NIGHT}T00:00+02:00", "--to", f"{NIGHT}T06:00+01:00", "--step", "1h"]
    got = [row[1] for row in json.loads(cluster.run("series", "used", *span, "--json"))["rows"]]
    return verdict(got == [100] * 7 or bool(cluster.set_aside("mqtt")), [100] * 7, got)


main(test)
