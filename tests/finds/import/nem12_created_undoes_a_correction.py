"""An import never undoes a correction. 0.4.0 imports a NEM12 file without times, and then its correction.
PROGRAM imports the first again, with --created if it asks for that. With --control, the files have 100 records.
"""

from lib import *


def nem12(name: str, value: int, days_later: int, *flags: str, program: str = PROGRAM) -> subprocess.CompletedProcess:
    text = f"100,NEM12,{DAY + timedelta(days_later):%Y%m%d}0000,A,B\n" * CONTROL
    text += f"200,N1,E1,1,E1,N1,S1,WH,720,\n300,{DAY:%Y%m%d},{value},2,A,,,,\n900\n"
    return imports(name, text, "--unit", "Wh", "--key", "N1/E1=7", *flags, program=program)


with node(graph=METERS):
    nem12("a.csv", 999, 1, program=os.environ["WAVEFRONT_0_4_0"]).check_returncode()
    nem12("b.csv", 1, 2, program=os.environ["WAVEFRONT_0_4_0"]).check_returncode()
    if "--created" in nem12("a.csv", 999, 1).stderr:
        nem12("a.csv", 999, 1, "--created", f"{DAY + timedelta(1):%Y%m%d}0000")
    print(f"expected [1, 2], got {(got := counted())}")
    sys.exit(int(got != [1, 2]))
