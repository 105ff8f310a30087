"""Key 7 of `feeder` goes to the topic `feeder/%37` while there is a signal `feeder/7`. When that signal is removed the key moves to
`feeder/7`, and the old value stays retained for good: a new subscriber gets it last, and still gets it after `feeder` has gone.

Needs paho-mqtt and mosquitto. --control names the signal `feeder/8`.
"""

from lib import *


def test(lab):
    other, feeder = (
        "feeder/8" if lab.control else "feeder/7",
        {"name": "feeder", "kind": "total_by_key", "inputs": ["m"]},
    )
    sources = [{"name": "m", "merge": "sum"}, {"name": "feeders"}]
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [*sources, {"name": other}], "reactors": [feeder]})
    out = '[out]\nsignals = ["feeder*"]\ntopic = "out/{signal}"\n'
    device = Device(lab, broker)
    cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{out}')
    need(lambda: device.heard, "the snapshot")

    def retained(name):
        time.sleep(2)
        newcomer = Device(lab, broker, name)
        time.sleep(1)
        return [message["value"] for message in newcomer.heard if message.get("key") == 7]

    cluster.run("write", "m", 1, "--key", 7)
    cluster.apply({"sources": sources, "reactors": [feeder]})
    cluster.run("write", "m", 10, "--key", 7)
    got = [retained("first")]
    cluster.apply({"sources": sources})
    got.append(retained("second"))
    return verdict(got == [[11], []], "key 7 retained as [11], and as [] once feeder is gone", got)


main(test)
