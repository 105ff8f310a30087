"""Two MQTT inputs of one name start at the same moment, as two replicas do. Both win the same claim, since both claim with an empty
batch. They then take the broker's session in turns, and each sends its own messages under the same `seq`s. Where those are equal, as a
meter's pulses are, the cluster takes the second for a repeat. It is acknowledged to the broker, and never counts.

Needs paho-mqtt and mosquitto. With --control the second starts once the first has subscribed.
"""

from lib import *

PULSES, ATTEMPTS = 40, 7


def attempt(lab, broker, cluster, device, n):
    route = f'[[in]]\ntopic = "pulses/{n}"\nsource = "wh/{n}"\nat_least_once = true\n'
    file = lab.file(f"{n}.toml", f'name = "grid{n}"\nserver = "{broker.address}"\n{route}')
    first = cluster.start(f"first-{n}", "connect", "mqtt", file)
    if lab.control:
        first.says("subscribed")
    both = [first, cluster.start(f"second-{n}", "connect", "mqtt", file)]
    need(lambda: all("subscribed" in it.log() or not it.runs() for it in both), "both")
    for _ in range(PULSES):
        device.publish(f"pulses/{n}", 1)
        time.sleep(0.1)
    running = sum(it.runs() for it in both)
    # One that starts afresh gets all that the broker still has.
    for it in both:
        it.stop()
    last = first.start().says("subscribed")
    wait(lambda: cluster.value(f"wh/{n}") >= PULSES, 3)
    last.stop()
    got = cluster.value(f"wh/{n}")
    print(f"{got} of {PULSES} pulses count, and {running} of 2 connectors ran to the end")
    return got


def test(lab):
    sources = [{"name": f"wh/{n}", "merge": "sum"} for n in range(ATTEMPTS)]
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": sources})
    device = Device(lab, broker)
    for n in range(ATTEMPTS):
        if (got := attempt(lab, broker, cluster, device, n)) < PULSES:
            break
    return verdict(got >= PULSES, f"at least {PULSES}", got)


main(test)
