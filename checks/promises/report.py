"""Judges a record and prints the verdict."""

from collections import Counter
from enum import IntEnum
from pathlib import Path

from . import safety, tamper, timing
from .record import Record, load


class Verdict(IntEnum):
    """Also the exit status."""

    HELD = 0
    BROKEN = 1
    SLOW = 3


def judge(title: str, path: Path, forge: bool) -> Verdict:
    record = load(path)
    broken = list(safety.violations(record))
    counts = {kind: len(record[kind]) for kind in ("fault", "sent", "frame", "read", "explanation", "committed")}
    counts |= {kind: len(record[kind]) for kind in ("applied", "rows", "restored", "forgotten")}
    if record["keyed-open"]:
        counts |= {kind: len(record[kind]) for kind in ("keyed-frame", "keyed-read", "keyed-restored")}
    if record["ebbed"]:
        counts["shed"] = len(record["shed"])
    broken += [
        ("coverage", f"the record has no {kind}") for kind, count in counts.items() if not count and kind != "fault"
    ]
    counts["update"] = sum(len(sent["updates"]) for sent in record["sent"])
    lines = ["checked: " + ", ".join(f"{count} {kind}" for kind, count in counts.items())]
    found = dict(tamper.forgeries(path)) if forge and not broken else {}
    return conclude(title, lines, record, broken, found, list(timing.figures(record)))


def conclude(
    title: str,
    lines: list[str],
    record: Record,
    broken: list[tuple[str, str]],
    found: dict[str, bool],
    figures: list[timing.Figure],
) -> Verdict:
    """`found` tells of each forgery of the record whether it was noticed."""
    if found:
        lines.append(f"forgeries of the record: {sum(found.values())} of {len(found)} found")
        broken += [("forgery", f"{name} went unnoticed") for name, is_found in found.items() if not is_found]
    lines.append(f"safety: {f'BROKEN {dict(Counter(rule for rule, _ in broken))}' if broken else 'held'}")
    for rule in dict(broken):
        lines += [f"  {rule}: {what}" for other, what in broken if other == rule][:3]
    lag = max((event["seconds"] for event in record["lag"]), default=0.05)
    lines.append(f"timing, with the checker itself up to {lag:.2f} s late:")
    lines += [f"  {line}" for line in [*figures, *([] if record["fault"] else timing.stalls(record))]]
    print(f"{title}\n" + "\n".join(f"  {line}" for line in lines), flush=True)
    return Verdict.BROKEN if broken else Verdict.SLOW if any(figure.over for figure in figures) else Verdict.HELD
