#!/usr/bin/env python3
"""Checks that what each earlier release stored opens whole, and that the examples of its documents still work.

It uses the program named by $TIDEWATER, or else the debug build, and needs the TypeScript client to be built.
The arguments name the parts to run: `folders`, `commands` or `launch`. The default is all.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import examples
import folders
from sandbox import isolated, sandbox

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", examples.PROJECT / "target"))
PROGRAM = Path(os.environ.get("TIDEWATER", TARGET / "debug/tidewater")).resolve()
# Each part's check, and the fixture's folder that it runs in.
PARTS = {"folders": (folders.check, "folders"), "launch": (examples.check_launch, "examples"), "commands": (examples.check_commands, "examples")}


def main() -> None:
    if sys.argv[1:2] == ["--inside"]:
        with sandbox(PROGRAM, Path(sys.argv[3])) as box:
            return PARTS[sys.argv[2]][0](box, sys.argv[4].removesuffix(".tar.xz"))
    parts, fixtures = sys.argv[1:] or list(PARTS), sorted(Path(__file__).parent.glob("*.tar.xz"))
    if not fixtures or not set(parts) <= set(PARTS):
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(prefix="tidewater-") as scratch:
        places = {}
        for fixture in fixtures:
            for part in parts:
                places[fixture.name, part] = folder = Path(tempfile.mkdtemp(dir=scratch), PARTS[part][1])
                subprocess.run(["tar", "--no-same-owner", "-C", folder.parent, "-xf", fixture, folder.name], check=True)
                if part == "commands":
                    examples.build_rust(folder)
        runs = {f"{name}, {part}": isolated(__file__, "--inside", part, folder, name) for (name, part), folder in places.items()}
        for name, run in runs.items():
            print(f"{name}: {'FAILED' if run.wait() else 'ok'}", flush=True)
    sys.exit(any(run.returncode for run in runs.values()))


if __name__ == "__main__":
    main()
