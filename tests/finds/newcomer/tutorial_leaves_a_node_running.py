"""The tutorial's last steps: kill a node, bring it back with its `command`, Ctrl-C, and the same `up`.
The control leaves the killed node down."""

from lib import *

flags = ["--nodes", 3, "--graph", file("graph.json", {"sources": [{"name": "meter/a"}]})]
up, back = start_up(*flags), None
try:
    if not is_ready(up):
        cannot_run("up did not start")
    must("write", "meter/a", 900)
    node = nodes()[0]
    os.kill(node["pid"], signal.SIGKILL)
    must("write", "meter/a", 50)
    if not CONTROL:
        back = subprocess.Popen(
            node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
        )
        time.sleep(3)
    ctrl_c(up)
    time.sleep(2)
    survives = back is not None and back.poll() is None
    up = start_up(*flags)
    works = is_ready(up, 30)
    time.sleep(2)
    log = (TOP / "up.log").read_text()
    print(log.replace(str(TOP), "TMP"), end="")
finally:
    stop(up)
    if back:
        stop(back)
verdict(
    not works or "in use" in log,
    f"a node outlived Ctrl-C: {survives}; the same `up` said ready: {works}; all its nodes started: {'in use' not in log}",
)
