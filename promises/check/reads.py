"""The side client's reads that must be up to date. They follow a payment at once, and go to other nodes than it did."""

import json
import os
import random
import subprocess
from pathlib import Path

from formats import address, fields
from side import DEAD, FORGER, Side, now

# No run comes near this height.
UNREACHED = 10**9


class Reads(Side):
    # The id, the receiver and the height of the latest payment that has a receipt.
    latest: tuple[str, str, int] | None = None

    def begin(self, orders: list[list[str]]) -> None:
        super().begin(orders)
        self.repeat(0.5, self.pay_and_read, until_us=self.end_us - 5_000_000)
        self.repeat(1.5, self.read_by_program)
        if self.plan["scenario"]["followers"]:
            self.repeat(3, self.read_statement)
        if "TS_CLIENT" in os.environ:
            command = ["node", str(Path(__file__).with_name("reader.mjs")), os.environ["TS_CLIENT"], self.env["TIDEWATER_GENESIS"], self.genesis.id.hex()]
            self.children.append(reader := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            self.repeat(3, self.read_by_typescript, reader)

    def question(self, node: int) -> None:
        super().question(node)
        self.repeat(1, self.pass_barrier, node)
        self.repeat(1, self.read_since, node)

    def payee(self) -> str:
        return self.latest[1] if self.latest else str(address(self.accounts[20]))

    def pay_and_read(self) -> None:
        transfer = self.sign()
        status, body = self.ask("own", random.choice(self.honest), "/v1/transfers?wait_ms=3000", transfer)
        if status == 200:
            self.latest = _, payee, height = body["id"], address(fields(transfer)[1]), body["receipt"]["block"]["header"]["height"]
            if random.random() < 0.5:
                self.pass_barrier(random.choice(self.honest))
            else:
                self.ask("since", random.choice(self.honest), f"/v1/accounts/{payee}?min_height={height}")

    def pass_barrier(self, node: int) -> None:
        status, body = self.ask("barrier", node, "/v1/barrier")
        if status == 200:
            self.ask("after-barrier", node, f"/v1/accounts/{self.payee()}", barrier=body["height"], barrier_us=now())

    def read_since(self, node: int) -> None:
        """Asks for a height that the node may just have reached, will soon, or never will."""
        paths = [f"/v1/accounts/{self.payee()}?", f"/v1/accounts/{self.payee()}/proof?", f"/v1/slots/{self.slot + 1}?"]
        paths += [f"/v1/blocks/{self.height + 1}?transfers=false&"]
        if self.latest:
            paths.append(f"/v1/transfers/{self.latest[0]}?")
        if node >= len(self.roles):
            paths.append(f"/v1/accounts/{self.payee()}/transfers?from={max(1, self.height - 3)}&")
        height = random.choice([self.height, self.height, self.height + 1, self.height + 4, UNREACHED])
        self.ask("since", node, f"{random.choice(paths)}min_height={height}")

    def honest_apis(self) -> list[str]:
        """One to three nodes, the dead and the cut-off included. A liar's balance and barrier are not promised."""
        nodes = random.sample(self.honest, random.randint(1, min(3, len(self.honest))))
        return [DEAD] * random.randrange(2) + [self.apis[node] for node in nodes]

    def read_by_program(self) -> None:
        payee, apis, sent_us = self.payee(), ",".join(self.honest_apis()), now()
        status, text = self.run(self.program, "--json", "balance", payee, "--api", apis)
        if status == 0:
            answer = json.loads(text.splitlines()[-1])
            self.note("read", by="balance", apis=apis, sent_us=sent_us, address=payee, balance=answer["balance"], height=answer["height"])

    def read_statement(self) -> None:
        api, sent_us = random.choice(self.apis[len(self.roles) :]), now()
        status, text = self.run(self.program, "--json", "statement", self.payee(), "--from", max(1, self.height - 5), "--api", api)
        if status == 0:
            self.note("read", by="statement", apis=api, sent_us=sent_us, height=json.loads(text.splitlines()[-1])["height"])

    def read_by_typescript(self, reader: "subprocess.Popen[str]") -> None:
        assert reader.stdin and reader.stdout
        # A client that has proven a receipt must refuse the old balance of the forger, whom it asks first.
        paid = random.choice([self.latest, None])
        apis, payee, sent_us = [FORGER] * bool(paid) + self.honest_apis(), self.payee(), now()
        print(json.dumps({"apis": apis, "address": payee, "paid": paid and paid[0]}), file=reader.stdin, flush=True)
        line = reader.stdout.readline()
        if not self.over.is_set() and (answer := json.loads(line)):
            self.note("read", by="TypeScript", apis=",".join(apis), sent_us=sent_us, address=payee, **answer)
