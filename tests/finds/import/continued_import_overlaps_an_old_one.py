"""0.2.0 imported events 0 to 4 and 5 to 9 from two files. After the upgrade, the first has grown by those of the second.
They must count once. In the control the new program makes the first imports too.
"""

from lib import *

EVENTS = {"sources": [{"name": "used", "merge": "sum"}]}
OLD = PROGRAM if CONTROL else os.environ["WAVEFRONT_0_2_0"]


def events(name: str, numbers: range, program: str) -> subprocess.CompletedProcess[str]:
    text = "source,value,time\n" + "".join(f"used,1,{1767225600000 + n * 1000}\n" for n in numbers)
    return command("import", file(name, text), program=program)


with node(graph=EVENTS, program=OLD):
    events("a.csv", range(5), OLD).check_returncode()
    events("b.csv", range(5, 10), OLD).check_returncode()
with node(graph=EVENTS):
    print(events("a.csv", range(10), PROGRAM))
    print(f"expected 10, got {(got := call('/v1/read?signals=used')['values']['used'])}")
sys.exit(got != 10)
