#!/usr/bin/env python3
"""Checks that each link in a Markdown file leads to a file and a heading, that some document cites each report,
and that the journal's index lists each of its pages.
"""

import os
import re
import sys
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[1]
REPORTS = PROJECT / "reports"
JOURNAL = PROJECT / "journal"
NOT_OURS = {"target", "node_modules", "out"}


def documents():
    for folder, folders, files in os.walk(PROJECT):
        folders[:] = [name for name in folders if name not in NOT_OURS and not name.startswith(".")]
        yield from (Path(folder, name) for name in files if name.endswith(".md"))


def prose(document):
    return re.sub(r"^```.*?^```", "", document.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(document):
    """As GitHub names them."""
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def faults():
    uncited = {folder for folder in REPORTS.iterdir() if folder.is_dir()}
    for document in documents():
        for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", prose(document)):
            target = (document.parent / path).resolve() if path else document
            if not target.exists():
                yield f"{document.relative_to(PROJECT)}: there is no {path}"
            elif anchor and target.suffix == ".md" and anchor not in anchors(target):
                yield f"{document.relative_to(PROJECT)}: there is no heading for {path}#{anchor}"
            if REPORTS not in document.parents:
                uncited -= {target, *target.parents}
    yield from (f"no document outside reports/ links to {folder.relative_to(PROJECT)}" for folder in sorted(uncited))
    listed = {"README.md", *re.findall(r"^- \[.*?\]\((.*?)\)", prose(JOURNAL / "README.md"), re.MULTILINE)}
    yield from (f"journal/README.md does not list {page.name}" for page in JOURNAL.glob("*.md") if page.name not in listed)


sys.exit("\n".join(faults()) or None)
