"""`succession.py PROGRAM OUT`: a chain loses 45% of its stake under load, and the survivors take it over as the guide says. judge_succession.py reads its record.

The lab's clients cannot be given a trusted hash, so the program is the only client here. The record is OUT/record.json.
"""

import json
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from sandbox import Sandbox, fetch, sandbox, wait_for_height, wait_until_healthy

STAKES = [20, 18, 17, 15, 10, 10, 10]
SURVIVORS, LOST = range(3), range(3, 7)
PAYERS = 16
# After so long a payer gives up, and is killed.
PAYERS_PATIENCE_S = 8


class Succession:
    def __init__(self, box: Sandbox) -> None:
        self.box, self.nodes = box, [*SURVIVORS, *LOST]
        self.payments: list[dict[str, Any]] = []

    def start(self, node: int) -> None:
        self.box.start(str(node), f"exec tidewater run --parent {os.getpid()} --config {node}.toml 2>> ../{node}.log")

    def launch(self) -> None:
        box = self.box
        box.run("for name in shop payee; do tidewater keygen account $name.key; echo $(tidewater address $name.key),1000000000 >> balances.csv; done")
        self.payee = box.run("tidewater address payee.key").strip()
        for node in self.nodes:
            box.run(f"tidewater keygen validator {node}.key; tidewater entry --key {node}.key --name v{node} --address 127.0.0.1:{8600 + node} > {node}.json")
            (box.folder / f"{node}.toml").write_text(f"key = '{node}.key'\ndata_dir = 'data-{node}'\napi = '127.0.0.1:{8700 + node}'\n")
        box.run("tidewater genesis --name test-keys-only --balances balances.csv " + " ".join(f"{node}.json={stake}" for node, stake in enumerate(STAKES)))
        for node in self.nodes:
            box.run(f"tidewater init --config {node}.toml")
        for node in self.nodes:
            self.start(node)
        wait_until_healthy(*self.nodes)

    def client(self, words: str) -> int:
        apis = ",".join(f"127.0.0.1:{8700 + node}" for node in random.sample(self.nodes, 3))
        return self.box.attempt(f"timeout -s KILL {PAYERS_PATIENCE_S} tidewater {words} --api {apis} || exit $?").returncode

    def receipt(self, payment: dict[str, Any]) -> Any:
        file = self.box.folder / f"{payment['reference']}.json"
        return json.loads(file.read_text()) if file.exists() else None

    def pay(self, payment: dict[str, Any]) -> None:
        reference = payment["reference"]
        payment["statuses"].append(self.client(f"transfer --key shop.key --to {self.payee} --amount 7 --reference {reference} --receipt {reference}.json"))
        if len(payment["statuses"]) > 1 and payment["statuses"][-1] == 3:  # It was killed before, and points to the transfer that it had saved.
            payment["statuses"].append(self.client(f"submit {reference}.pending.json --receipt {reference}.json"))
        payment["receipt"] = self.receipt(payment)

    def load(self, faults: list[tuple[float, range, signal.Signals | None]]) -> None:
        """Pays while each fault comes so many seconds after the last. With no signal, those validators start."""
        over = threading.Event()

        def payer(_: int) -> None:
            while not over.wait(random.uniform(0, 0.2)):
                self.payments.append(payment := {"reference": os.urandom(16).hex(), "statuses": []})
                self.pay(payment)

        with ThreadPoolExecutor(PAYERS) as pool:
            paying = pool.map(payer, range(PAYERS))
            try:
                for seconds, nodes, how in faults:
                    time.sleep(seconds)
                    for node in nodes:
                        self.box.stop(str(node), how) if how else self.start(node)
            finally:
                over.set()
            list(paying)

    def succeed(self) -> str:
        for node in SURVIVORS:
            self.box.run(f"tidewater testament {node}.testament --config {node}.toml")
        (hash,) = {json.loads(self.box.run(f"tidewater --json succeed *.testament --config {node}.toml"))["hash"] for node in SURVIVORS}
        for node in SURVIVORS:
            self.box.run(f"tidewater succeed *.testament --hash {hash} --config {node}.toml; echo \"trusted_hash = '{hash}'\" >> {node}.toml")
        for node in SURVIVORS:
            self.start(node)
        self.nodes = [*SURVIVORS]
        wait_until_healthy(*SURVIVORS)
        return str(hash)

    def renew(self, payment: dict[str, Any]) -> None:
        file = f"{payment['reference']}.json"
        payment["renewed"] = [self.client(f"renew {file}"), self.box.attempt(f"tidewater verify {file}").returncode]

    def play(self) -> dict[str, Any]:
        self.launch()
        # One survivor falls behind, and the others die just after the lost.
        self.load([(12, range(2, 3), signal.SIGKILL), (3, LOST, signal.SIGKILL), (random.uniform(0, 0.4), range(2), signal.SIGKILL)])
        old, hash = list(self.payments), self.succeed()
        self.payments.append(untrusting := {"reference": os.urandom(16).hex(), "statuses": []})
        self.pay(untrusting)
        believed = {"transfer": untrusting["statuses"][0], "epochs": self.client("epochs")}
        self.box.env["TIDEWATER_TRUSTED_HASH"] = hash
        self.box.run("tidewater epochs --api 127.0.0.1:8700")
        with ThreadPoolExecutor(PAYERS) as pool:
            list(pool.map(self.renew, paid := [it for it in old if it["receipt"]]))
            list(pool.map(self.pay, [it for it in old if not it["receipt"]]))
            # A block may have only half of a signature, which cannot be sent again. So the same payment is signed once more.
            list(pool.map(self.send_again, paid[-50:]))
        self.load([(5, range(1), signal.SIGKILL), (1, range(1), None), (8, SURVIVORS, signal.SIGKILL), (1, SURVIVORS, None), (10, range(0), None)])
        tip = max(fetch(node, "/v1/status")["height"] for node in SURVIVORS) + 10
        for node in SURVIVORS:
            wait_for_height(node, tip)
        chains = [[fetch(node, f"/v1/blocks/{height}") for height in range(1, tip + 1)] for node in SURVIVORS]
        return {"payments": self.payments, "believed": believed, "chains": [[{"header": it["proof"]["header"], "transfers": it["transfers"]} for it in chain] for chain in chains]}

    def send_again(self, payment: dict[str, Any]) -> None:
        reference, expires = payment["reference"], payment["receipt"]["transfer"]["payment"]["expires"]
        self.box.run(f"tidewater sign --key shop.key --to {self.payee} --amount 7 --reference {reference} --expires {expires} > {reference}.again")
        payment["again"] = self.client(f"submit {reference}.again --receipt {reference}.again.json")


if __name__ == "__main__":
    program, out = map(Path, sys.argv[1:])
    with sandbox(program, out / "scratch-succession") as opened:
        record = Succession(opened).play()
    (out / "record.json").write_text(json.dumps(record))
