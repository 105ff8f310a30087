"""The page for newcomers, run as it is written, with the servers at this test's loopback address."""

import os
import re
import subprocess
from functools import partial
from pathlib import Path

from processes import WAVEFRONT, Lab, Process, until
from servers import HOST, Mosquitto, Postgres

DOCS = Path(__file__).parents[2] / "docs"


def test_from_a_topic_to_an_alarm_and_a_bill(lab: Lab) -> None:
    Mosquitto(lab, port=1883)
    Postgres(lab, port=5432)
    env = os.environ | {"PATH": f"{Path(WAVEFRONT).parent}:{os.environ['PATH']}"}
    page = (DOCS / "mqtt-to-postgres.md").read_text().replace("127.0.0.1", HOST)

    def prints(script: str, shown: str) -> bool:
        done = subprocess.run(
            ["sh", "-ec", script], cwd=lab.folder, env=env, capture_output=True, text=True, check=False
        )
        return done.returncode == 0 and (done.stdout + done.stderr).split() == shown.split()

    blocks = re.findall(r"```(\w+)\n(.*?)```", page, re.DOTALL)
    assert [language for language, _ in blocks].count("console") == 2
    for language, text in blocks:
        if language == "toml":
            lab.file(text.split()[1], text)
        elif language == "console":
            command, shown = text.removeprefix("$ ").split("\n", 1)
            until(partial(prints, command, shown))
        elif running := re.findall(r'(.*?) +# prints "(\w+)"', text):
            for command, word in running:
                Process(lab, word, "sh", "-c", f"exec {command}", env=env).says(word)
        else:
            assert prints(text, "")
