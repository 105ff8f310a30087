import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from processes import Lab


@pytest.fixture
def lab() -> Iterator[Lab]:
    # Not pytest's folder, which PostgreSQL's user may not enter.
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        with Lab(Path(folder)) as lab:
            yield lab
        # pytest shows these if the test has failed.
        for log in sorted(Path(folder).glob("*.log")):
            print(f"--- {log.name}\n{log.read_text(errors='replace')[-2000:]}")
