"""docs/history.md "Times": a time may be Unix milliseconds. `export --after` takes "WAVE|TIME". `--control` gives a date."""

from lib import *


def test(program, control):
    cluster = Cluster(program, 1).found({"sources": [{"name": "load"}]})
    time.sleep(2)
    second = int(time.time()) - 1
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second)) if control else second * 1000
    code, text = cluster.command("export", cluster.root + "/e.wfa", "--after", when)
    return code != 0, "an export", text


judged(test)
