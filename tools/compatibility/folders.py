"""What users have stored: a release writes a chain's folders, and today's program must open them whole."""

import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import unfinished
from sandbox import Sandbox, eventually, fetch, get, wait_for_height, wait_until_healthy

SLOTS_PER_EPOCH = 10**10
UNTIED = 5  # the status of `verify`
VALIDATORS = range(4)
FROM_SNAPSHOT, FOLLOWER, LATE_FOLLOWER, LEAVER = 3, 4, 5, 6
NODES = range(6)
ACCOUNTS = ("shop", "customer", "supplier")
REPLAY_WINDOW = 32
SOURCES = ",".join(f"127.0.0.1:{8700 + node}" for node in VALIDATORS)


def start(box: Sandbox, node: int) -> None:
    command = f"run --config {node}.toml" if node in (*VALIDATORS, LEAVER) else f"follow --data-dir data-{node} --sources {SOURCES}"
    box.start(str(node), f"exec tidewater {command} --api 127.0.0.1:{8700 + node}" + " --from-snapshot" * (node == LATE_FOLLOWER))


def pay(box: Sandbox, label: str, times: int) -> None:
    order = "tidewater transfer --key test-shop.key --to $(tidewater address test-{}.key) --amount {} --receipt receipts/{}.json --json"
    commands = [order.format(ACCOUNTS[1 + k % 2], 1000 + k, f"{label}-{k}") + " >> paid.ndjson" for k in range(times)]
    list(ThreadPoolExecutor(4).map(box.run, commands))


def first_whole(node: int) -> int:
    return int(re.findall(r"\ntidewater_first_whole_height (\d+)", get(node, "/metrics"))[0])


def essence(answer: Any) -> Any:
    """Leaves out the proof of finality, of which a block has many."""
    if isinstance(answer, dict):
        return {key: essence(value) for key, value in answer.items() if key not in ("finality", "descendants")}
    return [essence(item) for item in answer] if isinstance(answer, list) else answer


def covers(new: Any, old: Any) -> bool:
    """Whether the new answer says all that the old one did. It may have more fields."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(key in new and covers(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return isinstance(new, list) and len(new) == len(old) and all(map(covers, new, old))
    return bool(new == old)


def remove_leaver(box: Sandbox) -> None:
    box.run(f"tidewater propose --remove test-{LEAVER} --stake test-0=30 > proposal.json; mkdir approvals")
    for node in VALIDATORS:
        box.run(f"tidewater approve proposal.json --key test-{node}.key --out approvals/{node}.json --yes")
    box.run("tidewater enact proposal.json approvals")
    eventually("its release", lambda: "You may switch it off" in box.attempt(f"tidewater status --api 127.0.0.1:{8700 + LEAVER}").stdout)
    box.stop(str(LEAVER))
    shutil.rmtree(box.folder / f"data-{LEAVER}")
    box.run("tidewater epochs")


def write(box: Sandbox) -> None:
    """Runs a chain until it has archived volumes, its committee has changed, and two nodes have joined from snapshots. Saves its answers too."""
    box.run("mkdir receipts; " + "; ".join(f"tidewater keygen account test-{name}.key" for name in (*ACCOUNTS, "payer", "payee")))
    addresses = [box.run(f"tidewater address test-{name}.key").strip() for name in ACCOUNTS]
    (box.folder / "balances.csv").write_text(f"# The opening balances\n{addresses[0]},1000000\n")
    box.run("echo $(tidewater address test-payer.key),20000000 >> balances.csv")
    for node in (*VALIDATORS, LEAVER):
        box.run(f"tidewater keygen validator test-{node}.key")
        box.run(f"tidewater entry --key test-{node}.key --name test-{node} --address 127.0.0.1:{8600 + node} > {node}.json")
        config = box.run("tidewater config")
        for key, value in {"key": f"test-{node}.key", "data_dir": f"data-{node}", "retain_blocks": REPLAY_WINDOW}.items():
            config = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", config)
        (box.folder / f"{node}.toml").write_text(f"max_log_gb = 0\n{config}")
    entries = " ".join(f"{node}.json=25" for node in (*VALIDATORS, LEAVER))
    box.run(f"tidewater genesis --name test-keys-only --balances balances.csv --replay-window {REPLAY_WINDOW} --block-transfers 250 {entries}")
    for node in (*VALIDATORS, LEAVER):
        box.run(f"tidewater init --config {node}.toml")
        start(box, node)
    start(box, FOLLOWER)
    wait_until_healthy(*VALIDATORS, FOLLOWER)
    pay(box, "archived", 24)
    unfinished.begin_watch(box)
    archived = get(0, "/v1/status")["height"]
    eventually("all to drop those blocks", lambda: all(first_whole(node) > archived + REPLAY_WINDOW for node in VALIDATORS))
    remove_leaver(box)

    box.stop(str(FROM_SNAPSHOT))
    shutil.rmtree(box.folder / f"data-{FROM_SNAPSHOT}")
    start(box, FROM_SNAPSHOT)
    start(box, LATE_FOLLOWER)
    box.wait_for_text(str(FROM_SNAPSHOT), "joined from a certified snapshot")
    wait_until_healthy(*NODES)
    eventually("its shares to be made again", lambda: get(FROM_SNAPSHOT, "/v1/status")["lacking"] is None)
    recent = get(0, "/v1/status")["height"]
    pay(box, "whole", 12)
    height = get(0, "/v1/status")["height"] + 1
    for node in NODES:
        wait_for_height(node, height + 1)

    paths = [f"/v1/blocks/{h}" for h in range(1, height + 1)]
    for line in (box.folder / "paid.ndjson").read_text().splitlines():
        path = f"/v1/transfers/{json.loads(line)['id']}"
        paths.append(f"{path}?expires={fetch(FOLLOWER, path)['receipt']['transfer']['payment']['expires']}")
    pages = [(node, f"/v1/accounts/{it}/transfers?from={since}") for it in addresses for node, since in [(FOLLOWER, 1), (LATE_FOLLOWER, recent)]]
    answers = {
        "height": height,
        "archived": archived,
        "chain_id": get(0, "/v1/status")["chain_id"],
        "history": {path: essence(fetch(FOLLOWER, path)) for path in paths},
        "balances": {address: fetch(0, f"/v1/accounts/{address}")["balance"] for address in addresses},
        "statements": [(node, path, essence(fetch(node, path)["transfers"])) for node, path in pages],
    }
    (box.folder / "answers.json").write_text(json.dumps(answers))
    unfinished.begin_payout(box)
    for node in NODES:
        box.stop(str(node), signal.SIGKILL if node % 2 else signal.SIGTERM)


def check_receipt(box: Sandbox, name: str) -> None:
    """The last change has retired the committees before it. Their receipts pass only once they are renewed, and the others at once."""
    block = json.loads((box.folder / name).read_text())["block"]
    certified = (block["descendants"] or [block["header"]])[-1]
    if certified["slot"] // SLOTS_PER_EPOCH < fetch(0, "/v1/status")["epoch"] and "history" not in block["finality"]:
        assert box.attempt(f"tidewater verify {name}").returncode == UNTIED, f"{name} is not untied, though its committee has retired"
        box.run(f"tidewater renew {name} --out {name}.renewed")
        name += ".renewed"
    box.run(f"tidewater verify {name}")


def check(box: Sandbox, release: str) -> None:
    old = json.loads((box.folder / "answers.json").read_text())
    receipts = sorted(box.folder.glob("receipts/*.json"))
    assert len(receipts) == 36, "the fixture lacks receipts"
    # The chain stays on its protocol, so that the answers can be compared.
    box.run("sed -i '1i withhold_upgrade = true' *.toml")

    def require_height(node: int) -> None:
        wait_for_height(node, old["height"])
        status = get(node, "/v1/status")
        assert status["chain_id"] == old["chain_id"] and not status["lacks_log"], f"node {node} did not take its folder: {status}"

    def require_history(node: int) -> None:
        for path, answer in old["history"].items():
            assert covers(fetch(node, path), answer), f"node {node} has another answer to {path}"

    def confirm(node: int) -> bool:
        box.attempt(f"tidewater confirm --config {node}.toml")
        return bool(get(node, "/v1/status")["phase"] == "voting")

    for node in NODES:  # Alone, a node has only its own folder to go by.
        start(box, node)
        require_height(node)
        if node == FOLLOWER:
            require_history(node)
        box.stop(str(node))
        assert not re.search("ERROR|damage", box.log(str(node))), f"node {node} found fault with its folder:\n{box.log(str(node))}"

    for node in NODES:
        start(box, node)
    # The anchors were in memory, so this is a start after a reboot of all.
    list(ThreadPoolExecutor().map(lambda node: eventually(f"validator {node} to vote", partial(confirm, node)), VALIDATORS))
    wait_until_healthy(*NODES)
    assert first_whole(FROM_SNAPSHOT) > old["archived"], "no old block would be read from the archive"
    list(ThreadPoolExecutor(len(NODES)).map(require_history, NODES))
    for receipt in receipts:
        check_receipt(box, f"receipts/{receipt.name}")
    for address, balance in old["balances"].items():
        for node in NODES:
            assert fetch(node, f"/v1/accounts/{address}")["balance"] == balance, f"node {node} has another balance of {address}"
    for node, path, transfers in old["statements"]:
        assert transfers and covers(fetch(node, f"{path}&min_height={old['height']}")["transfers"], transfers), f"node {node} has another {path}"
    pay(box, "today", 1)
    if release != "0.1.0":
        saved = (epochs := box.folder / "epochs.bin").read_bytes()
        box.run("tidewater epochs")
        assert epochs.read_bytes() == saved, "the epochs file has changed, and the committee has not"
        unfinished.finish_watch(box)
        unfinished.finish_payout(box)
