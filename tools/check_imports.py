#!/usr/bin/env python3
"""Checks that imports run one way: between crates as docs/design/architecture.md lists them, and between a crate's modules.

A module may use what its parent defines. Its siblings, each with all that is inside it, must form no cycle.
"""

import graphlib
import re
import sys
from collections import defaultdict
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[1]
CRATES = sorted([*PROJECT.glob("crates/*"), *PROJECT.glob("testing/*")])


def crate_faults():
    table = (PROJECT / "docs/design/architecture.md").read_text().split("## Crates")[1].split("\n## ")[0]
    listed = re.findall(r"^\| `([\w-]+)` \|", table, re.MULTILINE)
    crates = {crate.name: crate / "Cargo.toml" for crate in CRATES}
    for crate in set(listed) ^ set(crates):
        yield f"`{crate}` must be both a crate and in the table of docs/design/architecture.md"
    for place, crate in enumerate(listed):
        manifest = crates[crate].read_text() if crate in crates else ""
        manifest = re.sub(r"^\[dev-dependencies\]$.*?(?=^\[|\Z)", "", manifest, flags=re.MULTILINE | re.DOTALL)
        allowed = [] if crate == "checker" else listed[:place]
        for other in re.findall(r"^tidewater-([\w-]+)\.workspace", manifest, re.MULTILINE):
            if other not in allowed:
                yield f"`{crate}` imports `{other}`, which docs/design/architecture.md does not allow"


def paths(code):
    """Every path that begins with `crate` or `super`, as a list of names. `a::{b, c}` gives two."""
    group = re.compile(r"((?:\w+::)+)\{([^{}]*)\}")
    while group.search(code):
        code = group.sub(lambda it: ",".join(it[1] + name.strip() for name in it[2].split(",")), code)
    return [path.split("::") for path in re.findall(r"\b(?:crate|super)(?:::\w+)+", code)]


def module_faults(source):
    modules = {}
    for file in source.rglob("*.rs"):
        name = tuple(part for part in file.relative_to(source).with_suffix("").parts if part not in ("mod", "lib", "main"))
        if "tests" not in name:
            modules[name] = re.sub(r"//.*", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0])
    imports = defaultdict(set)
    for module, code in modules.items():
        for path in paths(code):
            start = () if path[0] == "crate" else module[:len(module) - path.count("super")]
            target = start + tuple(name for name in path if name not in ("crate", "super"))
            depth = next((at + 1 for at, (ours, theirs) in enumerate(zip(module, target)) if ours != theirs), None)
            if depth and target[:depth] in modules:
                imports["::".join(module[:depth])].add("::".join(target[:depth]))
    try:
        graphlib.TopologicalSorter(imports).prepare()
    except graphlib.CycleError as error:
        yield f"{source.relative_to(PROJECT)} has a cycle: {' imports '.join(reversed(error.args[1]))}"


faults = [*crate_faults(), *(fault for crate in CRATES for fault in module_faults(crate / "src"))]
sys.exit("\n".join(faults) or None)
