"""The first run of an MQTT output has a misspelt pattern beside a good one. It is refused on a new cluster, but accepted
without a word once the graph has had any edit, and the alarms never go out.

Needs mosquitto. --control leaves the edit out.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "grid/load"}, {"name": "sub/1/alarm"}]})
    if not lab.control:
        cluster.run("edit", "--source", "other")
    out = '[out]\nsignals = ["grid/*", "*/alarms"]\ntopic = "out/{signal}"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{out}')
    wait(lambda: not connector.runs(), 5)
    return verdict("*/alarms" in connector.log(), "a word about */alarms", connector.last_words())


main(test)
