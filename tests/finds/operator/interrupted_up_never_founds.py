"""An `up` that is stopped while it waits for the other machines never founds its cluster. 0.2.0 does.

Usage: SCRIPT PROGRAM [--control] [--alone]. The first machine's `up --nodes 2 --found 3` gets
Ctrl-C after 3 s and is run again. Then the second machine joins. The control leaves out the Ctrl-C.
With --alone it is a plain `up --graph`, stopped after 0.2 s.
"""

# Also: --alone

from lib import *

GRAPH = {"sources": [{"name": "x"}], "reactors": [{"name": "y", "kind": "total", "inputs": ["x"]}]}


def test(program, control):
    c, other, is_alone = Cluster(program, 0), Cluster(program, 0), "--alone" in sys.argv

    def up(at, *flags):
        machine = [] if is_alone else ["--host", at.host, "--first-port", str(at.port)]
        command = [program, "up", "--dir", at.root + "/up", *machine, *flags]
        return spawn(command, env={**os.environ, "RUNTIME_DIRECTORY": at.memory})

    flags = ["--graph", c.file("graph.json", GRAPH), *([] if is_alone else ["--nodes", "2", "--found", "3"])]
    first = up(c, *flags)
    if not until(lambda: os.path.isdir(c.root + "/up/n1"), 20, 0.01):
        raise CannotRun("it did not start")
    time.sleep(0.2 if is_alone else 3)
    if not control:
        first.send_signal(signal.SIGINT)
        first.wait()
        time.sleep(1)
        first = up(c, *flags)
    if not is_alone:
        up(other, "--nodes", "1", "--join", f"{c.host}:{c.port + 1}")
    if not until(lambda: run(program, "status", "--dir", c.root + "/up")[0] == 0, 30, 0.3):
        path = min(it.path for it in os.scandir(c.root + "/up/logs"))
        log = "".join(open(path).readlines()[-2:])
        return f"expected a ready cluster, got none after 30 s; `up` has exit {first.poll()}. n0:\n{log}"


main(test)
