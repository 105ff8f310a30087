"""An alarm goes on and a signal is removed, and then mosquitto is killed before it saves again. New subscribers are told that the alarm
is off. A consumer that drops repeats must not get the alarm twice for it.
With --empty the broker comes back with nothing. With --restart the connector restarts too.

Needs paho-mqtt and mosquitto. With --control the broker saves as it stops.
"""

# Also: --empty
# Also: --restart
from lib import *


def test(lab: Lab) -> bool:
    alarm = {"name": "m/alarm", "kind": "threshold", "inputs": ["kw"], "params": {"on_above": 10, "off_below": 8}}
    graph = {"sources": [{"name": "kw"}, {"name": "m/quiet"}, {"name": "m/gone"}], "reactors": [alarm]}
    broker, cluster = Mosquitto(lab, "autosave_interval 600"), Cluster(lab, graph, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["m/*"]\ntopic = "out/{{signal}}"\n'
    device, connector = Device(lab, broker), cluster.connect("mqtt", set_up)

    def retained() -> dict[str, dict]:
        late = Device(lab, broker, f"late-{time.monotonic_ns()}")
        late.publish("out/end", {})
        need(lambda: {} in late.heard, "the retained messages")
        late.client.disconnect()
        return {it["signal"]: it["value"] if "--restart" in sys.argv else it for it in late.heard if "value" in it}

    need(lambda: len(device.heard) == 3, "the snapshot")
    broker.process.child.send_signal(signal.SIGUSR1)
    need((saved := lab.folder / "mosquitto.db").exists, "the broker to save")
    cluster.apply(graph | {"sources": graph["sources"][:2]})
    cluster.run("write", "kw", 12)
    need(lambda: device.heard[-1].get("value") is True, "the alarm")
    expected = retained()
    # The last second or two would be sent again anyway.
    time.sleep(4)
    broker.process.stop(signal.SIGTERM if lab.control else signal.SIGKILL)
    if "--restart" in sys.argv:
        connector.stop()
    if "--empty" in sys.argv and not lab.control:
        saved.unlink()
    broker.start()
    if "--restart" in sys.argv:
        connector.start()
    wait(lambda: retained() == expected or time.sleep(0.5))
    return verdict((got := retained()) == expected, expected, got)


main(test)
