"""A broker sends one copy of a message for two overlapping topics, with both identifiers, and then the mark for UTF-8.
The library takes that mark for a part of the payload, so a good reading is set aside as not JSON.

Needs only Python: the broker is small_mqtt.py. With --control there is one topic.
"""

from lib import *
from small_mqtt import SmallMqtt


def test(lab: Lab) -> bool:
    broker, cluster = SmallMqtt(lab), Cluster(lab, {"sources": [{"name": "wh"}, {"name": "kw"}]}, nodes=1)
    route = '[[in]]\ntopic = "{0}"\nsource = "{1}"\nvalue = "{1}"\ntime = "at"\n'.format
    routes = route("meters/+", "wh") + route("meters/+" if lab.control else "meters/main", "kw")
    cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{routes}').says("subscribed")
    broker.deliver("meters/main", json.dumps({"wh": 5, "kw": 2, "at": AN_HOUR_AGO_MS}), 1, properties=b"\x01\x01")
    got = cluster.read("wh,kw"), cluster.set_aside("mqtt")
    return verdict(got == ({"wh": 5, "kw": 2}, []), "both count", got)


main(test)
