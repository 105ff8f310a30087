"""A cluster and its inputs of 0.3.0 go on as the new program. Each Kafka record must count once, in partitions that ended on a record,
on an aborted transaction and before their first record. A broker's repeat of an MQTT message from before must undo no correction.
With --other-log a partition is made again meanwhile, which must be noticed.

Needs only Python, and in WAVEFRONT_0_3_0 that release with its connectors. With --control all is the new program from the start.
"""

# Also: --other-log
from lib import *
from small_kafka import Log, SmallKafka
from small_mqtt import SmallMqtt


def test(lab: Lab) -> bool:
    new, kafka, mqtt = lab.wavefront, SmallKafka(lab, "meters"), SmallMqtt(lab)
    lab.wavefront = new if lab.control else os.environ["WAVEFRONT_0_3_0"]
    logs = kafka.logs["meters"] = [Log() for _ in range(3)]
    sources = [{"name": "k", "merge": "sum"}, {"name": "m"}, *({"name": f"kafka/grid/meters/{n}"} for n in range(3))]
    cluster, head = (
        Cluster(lab, {"sources": sources}),
        'name = "grid"\nserver = "{}"\n[[in]]\ntopic = "meters"\n'.format,
    )

    def connect(field: str) -> list[Process]:
        reading = f'source = "m"\ntime = "at"\nvalue = "{field}"\n'
        return [
            cluster.connect("kafka", head(kafka.address) + 'source = "k"\n'),
            cluster.connect("mqtt", head(mqtt.address) + reading).says("subscribed"),
        ]

    logs[0].append([1] * 5)
    logs[1].append([10] * 5)
    logs[1].append([0] * 20, producer=7)
    logs[1].end_transaction(7, commit=False)
    connectors = connect("kwh")
    first, correction = (json.dumps({"kwh": kwh, "wh": 1000 * kwh, "at": AN_HOUR_AGO_MS}) for kwh in (9, 2))
    mqtt.deliver("meters", first, 1)
    mqtt.deliver("meters", correction, 2)
    need(lambda: cluster.offsets() == [log.end for log in logs], "the first records")
    for connector in connectors:
        connector.stop()

    is_other = "--other-log" in sys.argv
    if is_other:
        logs[1] = Log()
        logs[1].append([20] * 30)
    for log in logs:
        log.append([100])
    lab.wavefront = new
    for node in cluster.nodes:
        node["command"][0] = new
    cluster.restart(cluster.nodes)
    connectors = connect("wh")
    mqtt.deliver("meters", first, 1)
    need(lambda: cluster.offsets() == [log.end for log in logs] or not connectors[0].runs(), "the later records")
    got = cluster.read("k,m"), "made again" in connectors[0].log()
    return verdict(got == (expected := ({"k": 55 if is_other else 355, "m": 2}, is_other)), expected, got)


main(test)
