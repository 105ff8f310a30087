"""mosquitto gives a user one connection at a time, so the one that lists retained messages displaces the output's.

Needs paho-mqtt and mosquitto. With --control a user may have several.
"""

from lib import *
from paho.mqtt.client import CallbackAPIVersion, Client


def test(lab):
    broker = Mosquitto(lab, f"use_username_as_clientid {str(not lab.control).lower()}")
    cluster, heard = Cluster(lab, {"sources": [{"name": "kw"}]}, nodes=1), set()
    consumer = Client(CallbackAPIVersion.VERSION2, "consumer")
    consumer.username_pw_set("consumer")
    consumer.on_message = lambda _, __, got: heard.add(json.loads(got.payload)["value"])
    consumer.connect(HOST, broker.port)
    consumer.subscribe("out/#", qos=1)
    consumer.loop_start()
    lab.callback(consumer.loop_stop)
    consumer.publish("out/probe", '{"value": 0}')
    need(lambda: heard, "the consumer's own message")
    set_up = f'name = "grid"\nserver = "{broker.address}"\nusername = "wavefront"\n'
    connector = cluster.connect("mqtt", set_up + '[out]\nsignals = ["kw"]\ntopic = "out/{signal}"\n').says("connected")
    time.sleep(2)
    for value in (sent := set(range(1, 21))):
        cluster.run("write", "kw", value)
    wait(lambda: sent <= heard or not connector.runs(), 15)
    time.sleep(5)
    print(connector.last_words())
    connections = connector.log().count('"connected"')
    is_right = sent <= heard and connections < 5
    return verdict(
        is_right, "20 changes over a lasting connection", f"{len(sent & heard)}, and {connections} connections"
    )


main(test)
