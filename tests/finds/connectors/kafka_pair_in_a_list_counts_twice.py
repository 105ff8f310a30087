"""A record is the list `[time, value]`, and the [[in]] names the fields "0" and "1". Each element is taken for a reading,
finds its fields in the whole message, and counts the value once more.

Needs confluent-kafka and Tansu. It passes if the record counts once, or is set aside.
With --control the pair is inside an object.
"""

from lib import *


def test(lab):
    broker, path = Tansu(lab, {"meters": 1}), "r." * lab.control
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    cluster.connect("kafka", set_up + f'time = "{path}0"\nvalue = "{path}1"\n')
    pair = [AN_HOUR_AGO_MS, 812]
    broker.publish("meters", [json.dumps({"r": pair} if lab.control else pair)])
    need(lambda: cluster.offsets() == [1], "the record")
    got = cluster.value("wh"), len(cluster.set_aside("kafka"))
    return verdict(
        got in [(812, 0), (0, 1)], "wh = 812, or 0 with the record set aside", "wh = {}, {} set aside".format(*got)
    )


main(test)
