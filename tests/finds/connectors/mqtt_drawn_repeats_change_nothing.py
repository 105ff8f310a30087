"""Messages, corrections by hand, changes of the [[in]], losses of the connector's machine and repeats of any earlier message
are drawn from a seed. No repeat may change a value that stands, and each new message must count or be listed.

Needs only Python: the broker is small_mqtt.py. Usage: SCRIPT PROGRAM [SEED]. With --control nothing is repeated.
"""

import random

from lib import *
from small_mqtt import SmallMqtt

# Each has one reading.
NAMES = [f"m/{n}" for n in range(6)]


def test(lab: Lab) -> bool:
    draw = random.Random(next((int(word) for word in sys.argv[2:] if word.isdigit()), 1))
    broker, cluster = SmallMqtt(lab), Cluster(lab, {"sources": [{"name": name} for name in NAMES]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "m/{{n}}"\nsource = "m/{{n}}"\ntime = "at"\n'

    def start() -> Process:
        return cluster.connect("mqtt", f'{set_up}value = "{field}"\n').says("subscribed")

    field, sent, faults = "x", [], []
    connector = start()
    for step in range(1, 150):
        name, chance = draw.choice(NAMES), draw.random()
        body = {"at": AN_HOUR_AGO_MS, "x": draw.randint(1, 9), "y": draw.randint(1, 9)}
        if chance < 0.06:
            connector.stop()
            for file in lab.folder.glob("mqtt.set-aside.*"):
                file.unlink()
            field = draw.choice("xy") if step > 75 else field
            connector = start()
        elif chance < 0.2:
            cluster.write(f"operator-{step}", 1, [{"source": name, "value": body["x"], "at_ms": body["at"]}])
        elif chance < 0.6 or not sent:
            listed = cluster.conflicts()
            sent.append((name, json.dumps(body), step))
            broker.deliver(*sent[-1])
            if cluster.value(name) != body[field] and cluster.conflicts() == listed:
                faults.append(f"step {step}: {sent[-1]} is lost")
        elif not lab.control:
            repeat = draw.choice(sent)
            stood = cluster.value(repeat[0])
            broker.deliver(*repeat, is_dup=draw.random() < 0.5)
            if cluster.value(repeat[0]) != stood:
                faults.append(f"step {step}: the repeat of {repeat} replaces {stood}")
    return verdict(not faults, "no fault", f"{len(faults)} faults {faults[:2]}")


main(test)
