"""Signals are removed in a gap, and the output then runs with --from-snapshot. The broker does not list what it retains,
since the connector's user may not read. The connector must end and say so. Once the broker is mended, an ordinary start must erase them.

Needs paho-mqtt and mosquitto. With --control the broker lists all.
"""

from lib import *


def graph(*kinds: str) -> dict:
    return {"sources": [{"name": f"{kind}/{n}"} for kind in kinds for n in range(10)]}


def test(lab: Lab) -> bool:
    lab.file("rights", "topic readwrite #\nuser grid\ntopic write #\n")
    limit = "" if lab.control else "acl_file rights"
    broker, cluster = Mosquitto(lab, limit), Cluster(lab, graph("kept", "went"), nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\nusername = "grid"\n'
    set_up += '[out]\nsignals = ["*"]\ntopic = "out/{signal}"\n'
    last = graph("kept")["sources"][-1]["name"]
    device = Device(lab, broker, listen=f"out/{last}")

    def run(first: int, *flags: str) -> Process:
        """The first change may come with the snapshot, so only the second shows that all before it is done."""
        connector = cluster.connect("mqtt", set_up, *flags)
        for value in (first, first + 1):
            cluster.run("write", last, value)
            need(lambda: not connector.runs() or any(it["value"] == value for it in device.heard), "a change", 120)
        return connector

    def left(name: str) -> int:
        late = Device(lab, broker, name, listen="out/went/#")
        late.publish("out/went/end", {})
        need(lambda: {} in late.heard, "the retained messages", 60)
        return sum("value" in it for it in late.heard)

    run(1).stop()
    cluster.apply(graph("kept"))
    (connector := run(3, "--from-snapshot")).stop()
    has_told = "lists only" in connector.log()
    settings = lab.folder / "mosquitto.conf"
    settings.write_text(settings.read_text().replace(limit, ""))
    broker.restart()
    if has_told:
        cluster.connect("mqtt", set_up).says("retained_checked")
    got = left("late")
    return verdict(got == 0 and not (has_told and lab.control), "none is left", f"{got}; it has told: {has_told}")


main(test)
