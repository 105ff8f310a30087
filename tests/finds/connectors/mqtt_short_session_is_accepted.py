"""A broker answers that the session lasts only a day. A connector that is stopped for a weekend then loses its readings,
so it must refuse that broker until its file accepts the limit.

Needs only Python: the broker is small_mqtt.py. With --control the session never expires.
"""

from lib import *
from small_mqtt import SmallMqtt


def test(lab: Lab) -> bool:
    broker, cluster = (
        SmallMqtt(lab, None if lab.control else 86_400),
        Cluster(lab, {"sources": [{"name": "m"}]}, nodes=1),
    )
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "m"\nsource = "m"\nat_least_once = true\n'
    connector, remedy = cluster.connect("mqtt", set_up), "session_expiry_s = 86400"
    need(lambda: "subscribed" in connector.log() or not connector.runs(), "the connector")
    if not lab.control:
        if connector.runs() or remedy not in connector.log():
            return verdict(False, "a refusal that names the limit", connector.last_words())
        cluster.connect("mqtt", f"{remedy}\n{set_up}").says("subscribed")
    broker.deliver("m", "7", 1)
    return verdict(cluster.value("m") == 7, 7, cluster.value("m"))


main(test)
