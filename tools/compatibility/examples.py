"""The commands and client examples of a release's documents. The fixture has their text, and what they gave on that release."""

import json
import re
import shutil
import subprocess
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from sandbox import Sandbox, fetch, get, wait_for_height, wait_until_healthy

PROJECT = Path(__file__).resolve().parents[2]
# A devnet takes its first snapshot at height 128. The fixture's stops just before, so that a check soon has proven balances.
DEVNET_HEIGHT = 110
BOB = "$(tidewater address devnet/bob.key)"
# What the documents give in running text, and the help as examples.
COMMANDS = [
    f"tidewater --json transfer --key devnet/alice.key --to {BOB} --amount 250 --receipt paid.json | tee said.json",
    # On a busy machine a till's transfer may truly expire.
    f"until tidewater --json transfer --till --key devnet/alice.key --to {BOB} --amount 250; do [ $? = 1 ]; done",
    f"tidewater transfer --key devnet/alice.key --to {BOB} --amount 250 --receipt paid.json",
    "tidewater transfer --amount 250",
    "tidewater submit missing.json",
    "tidewater --json submit transfer.json --receipt again.json",
    "tidewater --json receipt $(jq -r .id said.json) --receipt fetched.json",
    "tidewater --json verify paid.json --genesis genesis.json",
    "jq '.index += 1' paid.json > altered.json && tidewater verify altered.json",
    "curl -s 127.0.0.1:8700/v1/evidence > evidence.json && tidewater verify evidence.json",
    f"tidewater --json balance {BOB} --genesis devnet/genesis.json",
    f"tidewater --json balance {BOB} --proven",
    f"tidewater --json statement {BOB} --api 127.0.0.1:8704",
    "tidewater --json status --api 127.0.0.1:8700",
    "source <(tidewater completions bash)",
]
# The first example of each goes on from the one before.
GUIDES = ("paying", "checking-receipts", "following-the-committee", "finding-a-payment")
# Whether these are filled in, and how, depends on the moment.
MOMENTARY = {"finality", "descendants", "stall", "lacking", "unanswered", "silent", "unreachable", "path"}
ENDLESS = ("/v1/events", "/v1/blocks?from")


def code_blocks(document: Path, language: str) -> list[str]:
    return [textwrap.dedent(block) for block in re.findall(rf"(?ms)^ *```{language}\n(.*?)^ *```", document.read_text())]


def fields(value: Any, path: str = "") -> Iterator[str]:
    """The path and the type of each part of some JSON."""
    if isinstance(value, dict):
        for key, part in value.items():
            yield f"{path}.{key}"
            yield from () if key in MOMENTARY else fields(part, f"{path}.{key}")
    elif isinstance(value, list):
        for part in value:
            yield from fields(part, f"{path}[]")
    elif value is not None:
        yield f"{path}: {type(value).__name__}"


def outcome(box: Sandbox, command: str) -> set[str]:
    """What a script may rely on: the exit status, and the fields of the JSON. Of an endless stream, it is that blocks come."""
    if any(route in command for route in ENDLESS):
        box.start("stream", f"{command} --silent")
        box.wait_for_text("stream", '"header":{')
        box.stop("stream")
        return {"headers"}
    done = box.attempt(f"set -o pipefail; {command}")
    values = map(json.loads, subprocess.run(["jq", "-c", "objects"], input=done.stdout, capture_output=True, text=True, check=False).stdout.splitlines())
    return {f"exit status {done.returncode}", *(field for value in values if value.get("type") != "heartbeat" for field in fields(value))}


def start_devnet(box: Sandbox) -> None:
    box.env["TIDEWATER_GENESIS"] = str(box.folder / "devnet/genesis.json")
    box.start("devnet", "exec tidewater devnet --json")
    box.wait_for_text("devnet", '"apis"')
    wait_until_healthy(0, 1, 2, 3, 4)


def observe(box: Sandbox) -> dict[str, list[str]]:
    """What each command gives on the running devnet, and every flag, route, parameter and metric that the program has."""
    fetch(0, f"/v1/accounts/{box.run(f'echo {BOB}').strip()}/proof")
    seen = {}
    for command in (box.folder / "console.txt").read_text().splitlines() + COMMANDS:
        wait_until_healthy(0, 4)
        seen[command] = outcome(box, command)
    for name in re.findall(r"(?m)^  (?!help)([a-z]+)  ", box.run("tidewater -h")):
        seen[f"tidewater {name} -h"] = set(re.findall(r"(?m)(?<=^      )--[a-z-]+|TIDEWATER_\w+", box.run(f"tidewater {name} -h")))
    seen["tidewater config"] = set(re.findall(r"(?m)^\w+(?= = )", box.run("tidewater config")))
    for node in (0, 4):
        seen[f"metrics of node {node}"] = set(re.findall(r"(?m)^# TYPE (.*)", get(node, "/metrics")))
        routes = [(f"{method} {path}", it) for path, methods in get(node, "/openapi.json")["paths"].items() for method, it in methods.items()]
        seen[f"routes of node {node}"] = {f"{route} {parameter.get('name', '')}" for route, it in routes for parameter in [{"name": ""}, *it.get("parameters", [])]}
    return {what: sorted(facts) for what, facts in seen.items()}


def write(box: Sandbox, source: Path) -> None:
    """Takes the examples from a release's source, and makes a devnet for them."""
    console = code_blocks(source / "docs/reference/api.md", "console")
    (box.folder / "console.txt").write_text("".join(re.findall(r"(?m)^\$ (.*\n)", "".join(console))))
    (box.folder / "launch.json").write_text(json.dumps(code_blocks(source / "docs/guide/launching.md", "sh"), indent=1))
    guides = [code_blocks(source / f"docs/guide/{name}.md", "sh")[0] for name in GUIDES]
    (box.folder / "guides.sh").write_text("".join(guides))
    # The Python client's own tests run this.
    (box.folder / "pay.py").write_text("\n".join(code_blocks(source / "docs/guide/python.md", "python")))
    # The others are fragments.
    paying, _, reading, _ = code_blocks(source / "clients/typescript/README.md", "js")
    (box.folder / "pay.mjs").write_text(paying + reading)
    example = (source / "crates/client/src/lib.rs").read_text().split("```")[1].removeprefix("no_run")
    (box.folder / "pay.rs").write_text(re.sub(r"(?m)^//! ?(# )?", "", example))
    shutil.copytree(source / "crates/client/examples/deposits", box.folder / "deposits")
    start_devnet(box)
    wait_for_height(0, DEVNET_HEIGHT)


def check_commands(box: Sandbox, release: str) -> None:
    start_devnet(box)
    old, new = json.loads((box.folder / "observed.json").read_text()), observe(box)
    losses = [f"{what} no longer has {sorted(lost)}" for what, facts in old.items() if (lost := set(facts) - set(new.get(what, [])))]
    assert not losses, "\n".join(losses)
    run_typescript(box)
    run_rust(box)
    if release != "0.1.0":
        # The fixture's chain has stood still since it was made, so no block has today's date yet.
        said = box.run("source <(grep -v today.csv guides.sh)")
        assert re.search(r"\+250 from .*INV-2027-0001", said), f"the guide's statement lacks its payment: {said}"


def run_typescript(box: Sandbox) -> None:
    (box.folder / "node_modules").mkdir()
    (box.folder / "node_modules/tidewater-client").symlink_to(PROJECT / "clients/typescript")
    # The last example is an endless loop, whose body is left to the reader.
    text = (box.folder / "pay.mjs").read_text().rstrip().removesuffix("}")
    text += 'if (transfers.some((it) => it.transfer.signature === transfer.signature)) console.log("credited"), process.exit();\n}'
    (box.folder / "clients/typescript").mkdir(parents=True)
    (box.folder / "clients/typescript/pay.mjs").write_text(text)
    said = box.run("cd clients/typescript && node pay.mjs")
    assert "final at height" in said and "credited" in said, said


def build_rust(folder: Path) -> None:
    """Compiles the old examples against the libraries that `cargo test --workspace` has built."""
    command = ["cargo", "build", "--quiet", "--workspace", "--example", "deposits", "--message-format", "json"]
    messages = map(json.loads, subprocess.check_output(command, cwd=PROJECT, text=True).splitlines())
    built = [it for it in messages if it["reason"] == "compiler-artifact"]
    (example,) = (it for it in built if it["target"]["name"] == "deposits")
    # A library that build scripts use too is built twice, and theirs is the less optimised.
    libraries = {it["target"]["name"]: it["filenames"][0] for it in sorted(built, key=lambda it: it["profile"]["opt_level"])}
    rustc = ["rustc", "--edition=2024", "--cap-lints=allow", f"-Ldependency={Path(example['executable']).parents[1] / 'deps'}"]
    names = ("anyhow", "serde", "serde_json", "tokio", "tidewater_api", "tidewater_chain", "tidewater_client")
    rustc += [f"--extern={name}={libraries[name]}" for name in names]
    subprocess.run([*rustc, "--crate-type=lib", "--emit=metadata", "--out-dir", folder, folder / "pay.rs"], cwd=PROJECT, check=True)
    subprocess.run([*rustc, "-o", folder / "deposits/deposits", folder / "deposits/main.rs"], cwd=PROJECT, check=True)


def run_rust(box: Sandbox) -> None:
    bob = box.run(f"echo {BOB}").strip()
    payments = [it["transfer"]["payment"] for it in get(4, f"/v1/accounts/{bob}/transfers?from=1")["transfers"]]
    last = [payment for payment in payments if payment["receiver"] == bob][-1]
    for name, nodes in [("by-statement", "127.0.0.1:8704"), ("by-blocks", "127.0.0.1:8700 --blocks")]:
        box.start(name, f"exec deposits/deposits devnet/genesis.json {bob} {name}.json {nodes}")
        box.wait_for_text(name, last["reference"])


def check_launch(box: Sandbox, _release: str) -> None:
    """Three operators follow the guide, as it says to on one machine."""
    keys, balances, genesis, start, pay = json.loads((box.folder / "launch.json").read_text())
    start = start.replace("sudo ", "")  # This namespace's user is root.
    operators = ["ana", "bo", "cy"]
    for node, name in enumerate(operators):
        own = keys.replace("ana.example:8600", f"127.0.0.1:{8600 + node}").replace(" ana", f" {name}")
        box.run(f"mkdir {name}; cd {name}\n{own}cp {name}.json ..")
    box.run(balances)
    for node, name in enumerate(operators):
        box.run(f"cp ana.json bo.json cy.json balances.csv shop.key {name}; cd {name}\n{genesis}")
        box.start(name, f"cd {name}\n" + start.replace("tidewater run", f"exec tidewater run --api 127.0.0.1:{8700 + node}"))
    wait_until_healthy(0, 1, 2)
    box.run(f"cd ana\n{pay}tidewater verify receipt-*.json")
