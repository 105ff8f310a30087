"""After Ctrl-C during `up --restore`, the same command is refused, and the restart that it advises never restores.

Usage: SCRIPT PROGRAM [--control]. The control interrupts once the cluster is ready.
"""

from lib import *

GRAPH = {"sources": [{"name": "x"}], "reactors": [{"name": "y", "kind": "total", "inputs": ["x"]}]}


def test(program, control):
    old = Cluster(program, 1).found(GRAPH)
    old.write("gw", 1, {"source": "x", "value": 7})
    if old.command("backup", backup := old.root + "/grid.wfa")[0]:
        raise CannotRun("no backup")
    old.stop()
    place, env = old.root + "/up", {**os.environ, "RUNTIME_DIRECTORY": old.memory}
    up = lambda *flags: spawn([program, "up", "--dir", place, *flags], env=env)
    is_restored = lambda: run(program, "read", "y", "--dir", place)[1].endswith("\ty\t7")
    first = up("--restore", backup)
    if not until(is_restored if control else lambda: os.path.isdir(place + "/n0"), 20, 0.01):
        raise CannotRun("it did not start")
    time.sleep(0.2)
    first.send_signal(signal.SIGINT)
    first.wait()
    time.sleep(1)
    for flags in [["--restore", backup], []]:
        again = up(*flags)
        until(lambda: again.poll() is not None or is_restored(), 35, 0.3)
        if is_restored():
            return None
    logs = "".join(open(place + "/logs/n0.log").readlines()[-2:])
    return (
        f"expected one of the two commands to give the restored cluster; the last has exit {again.poll()}. n0:\n{logs}"
    )


main(test)
