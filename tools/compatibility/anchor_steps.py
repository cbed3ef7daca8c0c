"""Runs the guides' own commands that change the anchor's device."""

import re
from pathlib import Path

from sandbox import Sandbox, eventually, get

GUIDES = Path(__file__).resolve().parents[2] / "docs/guide"


def commands(guide: str, heading: str) -> str:
    block = re.search(rf"# {heading}\n.*?```sh\n(.*?)```", (GUIDES / guide).read_text(), re.DOTALL)
    assert block, f"{guide} has no commands under {heading!r}"
    return block[1]


def start_and_stop(box: Sandbox, program: str) -> None:
    box.start("validator", f"exec {program} run")
    process = box.running["validator"]
    eventually("its start", lambda: process.poll() is not None or get(0, "/v1/status"))
    assert process.poll() is None, f"{program} does not start"
    box.stop("validator")


def check_anchor_steps(box: Sandbox) -> None:
    box.run("tidewater keygen validator validator.key")
    box.run("tidewater entry --key validator.key --name test --address 127.0.0.1:8600 > entry.json")
    box.run("tidewater keygen account shop.key; echo $(tidewater address shop.key),1000000000 > balances.csv")
    box.run("tidewater genesis --name test-keys-only --balances balances.csv entry.json=1")
    box.run("tidewater config > validator.toml; tidewater init")
    box.run("sed -i 's/^anchor_on_device.*/anchor_on_device = true/' validator.toml")
    copy = commands("operating.md", "On a device").splitlines()[0]
    for device in (box.folder.resolve() / name for name in ("first", "second")):
        box.run(f"mkdir {device}; mount -t ramfs ramfs {device}")
        box.run(copy.replace("/mnt/never-restored", str(device)))
        # The guide has systemd make this link.
        box.run(f"rm -r /run/tidewater; ln -s {device}/tidewater /run/tidewater")
        start_and_stop(box, "tidewater")
        anchor = Path((box.folder / "data/anchored-at").read_text())
        assert anchor.is_relative_to(device), f"the anchor stays at {anchor}"
