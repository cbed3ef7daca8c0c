"""What the side client does with intents: it gives and withdraws them beside each validator, as its operator would."""

import json
import time

from side import Side, now

# A validator may be starting.
LOCAL_PATIENCE_S = 15


class Intents(Side):
    def locally(self, node: int, *words: object) -> dict[str, object]:
        deadline = time.monotonic() + LOCAL_PATIENCE_S
        while (done := self.run(self.program, "--json", *words, "--config", self.config(node)))[0] != 0:
            assert time.monotonic() < deadline, done[1]
            time.sleep(0.5)
        answer: dict[str, object] = json.loads(done[1].splitlines()[-1])
        return answer

    def do_intend(self, names: str, whose: str) -> None:
        """Those groups want a twentieth more stake for the first member of another."""
        member = self.group(whose)[0]
        name = json.loads((self.out / "genesis.json").read_text())["validators"][member]["entry"]["name"]
        stake = self.roles[member]["stake"] * 21 // 20
        for node in (node for group in names.split(",") for node in self.group(group)):
            sent_us, answer = now(), self.locally(node, "intend", f"--stake={name}={stake}", "--yes")
            self.intended[member] = str(answer["id"])
            self.note("intent", validator=node, sent_us=sent_us, member=member, stake=stake)

    def do_withdraw(self, name: str, whose: str) -> None:
        member = self.group(whose)[0]
        for node in self.group(name):
            self.locally(node, "withdraw", self.intended[member])
            self.note("withdrawal", validator=node, member=member)

    def begin(self, orders: list[list[str]]) -> None:
        self.intended: dict[int, str] = {}
        super().begin(orders)
        if any(order[1] == "intend" or order[1:] == ["install", "switch"] for order in orders):
            for node in self.honest:
                self.repeat(4, self.ask, "epochs", node, "/v1/epochs")
