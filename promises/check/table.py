"""The verdicts of all the runs in a folder, as the table that opens docs/audit.md."""

import json
import re
from pathlib import Path

VERSION = "version"  # In each run's folder, it names the programs.
UNMADE = "unmade"  # There, it says how the side client failed.
# What the check found on the commit whose promises these are, with the 22 scenarios that it had then and nine seeds of chaos.
FIRST = "136a673"
BROKEN_AT_FIRST = "B1 B2 B3 B4 B5 B6 B7 B8 B11 B14 B15 B16 B17 B19 B20 D2 D16 D17 D26 D31 D46".split()
UNDECIDED_AT_FIRST = ["B10", "D51"]
PROMISED_AT_FIRST = 71


def runs(out):
    return sorted(path.parent for path in out.glob(f"*/{VERSION}"))


def count(number, noun):
    return f"{number:,} {noun}" + "s" * (number != 1)


def verdict(promise, judged):
    """Its verdict, and the worst case or how often it was tried."""
    tried = {run: verdicts[promise] for run, verdicts in judged.items() if promise in verdicts}
    broken = sorted(((*verdict["broken"][0], run) for run, verdict in tried.items() if verdict["count"]), key=lambda case: -case[0])
    most = max((verdict["most"] for verdict in tried.values() if verdict["most"] is not None), default=None)
    if broken:
        others = ", ".join(f"`{run}`" + f" ({seconds:.1f} s)" * bool(seconds) for seconds, _, run in broken[1:])
        return "**broken**", f"`{broken[0][2]}`: {broken[0][1]}" + f". Also {others}" * bool(others)
    if tried:
        return "held", f"{count(sum(verdict['cases'] for verdict in tried.values()), 'case')} in {count(len(tried), 'run')}" + f", at most {most} s" * (most is not None)
    return "not decided", ""


def write(out):
    """Prints the table and saves it. Returns 2 if a run was not made as written, or else 1 if a promise broke."""
    judged = {run.name: json.loads((run / "verdicts.json").read_text()) for run in runs(out) if (run / "verdicts.json").exists()}
    unmade = [run.name for run in runs(out) if run.name not in judged or (run / UNMADE).exists()]
    version = " and ".join(sorted({(run / VERSION).read_text() for run in runs(out)}))
    promises = re.findall(r"^\| ([BD]\d+) \|", (Path(__file__).resolve().parents[1] / "PROMISES.md").read_text(), re.M)
    # Of FURTHER.md, only those that some run has decided.
    promises += sorted({promise for verdicts in judged.values() for promise in verdicts} - set(promises), key=lambda promise: int(promise[1:]))
    rows = {promise: verdict(promise, judged) for promise in promises}
    broken, held, undecided = (sum(row[0] == word for row in rows.values()) for word in ("**broken**", "held", "not decided"))
    listed = lambda names: ", ".join(f"`{name}`" for name in names)

    lines = [f"**On {version}, {broken} promises broke, {held} held, and {undecided} were not decided.** The runs were {listed(judged) or 'none'}."]
    lines += [f"**These could not be made or judged:** {listed(unmade)}."] * bool(unmade)
    lines += ["", f"| promise | on {version} | on {FIRST} | the worst case, or how often it was tried |", "|---|---|---|---|"]
    for promise, (word, detail) in rows.items():
        first = "**broken**" if promise in BROKEN_AT_FIRST else "not decided" if promise in UNDECIDED_AT_FIRST else "held"
        first = first if promise in promises[:PROMISED_AT_FIRST] else "not promised"
        lines.append(f"| {promise} | {word} | {first} | {' '.join(detail.replace('|', '/').split())} |")
    (out / "table.md").write_text("\n".join(lines) + "\n")
    print(*lines, f"\nThat is saved as {out / 'table.md'}.", sep="\n")
    return 2 if unmade else int(broken > 0)
