"""`write --timeout-s 60` gives up after 10 s if the cluster is down as it starts. The outage lasts 15 s; in the control, 5 s."""

from lib import *

with cluster({"sources": [{"name": "m"}]}):
    members, back = nodes(), []
    for node in members:
        os.kill(node["pid"], signal.SIGKILL)
    started = time.time()
    write = subprocess.Popen(
        [PROGRAM, "write", "m", "1", "--timeout-s", "60", "--dir", DIR],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            write.wait(5 if CONTROL else 15)
        back = [
            subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for node in members
        ]
        text = write.communicate(timeout=90)[0].strip()
        took = time.time() - started
    finally:
        for process in [write, *back]:
            process.kill()
            process.wait()
verdict(write.returncode != 0 and took < 55, f"exit {write.returncode} after {took:.0f} s: {text}")
