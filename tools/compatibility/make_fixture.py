#!/usr/bin/env python3
"""Makes a fixture with a release's own program, in about five minutes: `make_fixture.py PROGRAM SOURCE VERSION.tar.xz`.

PROGRAM is that release's `tidewater`, and SOURCE a checkout of it. Every key in the fixture is made here, and guards nothing.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import examples
import folders
from sandbox import isolated, sandbox


def make(part: str, program: Path, source: Path, folder: Path) -> None:
    with sandbox(program, folder / part) as box:
        if part == "folders":
            folders.write(box)
        elif part == "examples":
            examples.write(box, source)
        else:
            shutil.copytree(folder / "examples", box.folder, dirs_exist_ok=True)
            examples.start_devnet(box)
            (folder / "examples/observed.json").write_text(json.dumps(examples.observe(box), indent=1))


def without_logs(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return None if entry.name.endswith(".log") else entry


def main() -> None:
    if sys.argv[1:2] == ["--inside"]:
        return make(sys.argv[2], *map(Path, sys.argv[3:]))
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    program, source, fixture = (Path(word).resolve() for word in sys.argv[1:])
    with tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
        for parts in (["folders", "examples"], ["observed"]):
            runs = [isolated(__file__, "--inside", part, program, source, folder) for part in parts]
            if [run for run in runs if run.wait()]:
                sys.exit("the fixture could not be made")
        with tarfile.open(fixture, "w:xz") as archive:
            for part in ("folders", "examples"):
                archive.add(Path(folder, part), part, filter=without_logs)


if __name__ == "__main__":
    main()
