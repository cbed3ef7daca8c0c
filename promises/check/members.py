"""What the side client does around changes of committee: it reads them, and tries what keys that have left must not achieve."""

import random
import re
import shutil

from side import Side


class Members(Side):
    def question(self, node: int) -> None:
        super().question(node)
        if self.plan.get("changes"):
            self.repeat(4, self.ask, "epochs", node, "/v1/epochs")

    def do_old_receipt(self) -> None:
        """Pays now, and verifies the receipt only when the last change has taken effect."""

        def wait() -> None:
            while self.slot < len(self.plan["changes"]) * 10**10 + 10 and not self.over.wait(0.2):
                pass

        self.pay("script", before_verify=wait)

    def do_old_keys(self) -> None:
        """Whoever has every key that has left, and one member's, tries to give that member all the stake."""
        changes, folder = self.plan["changes"], self.dir / "old-keys"
        while self.slot < len(changes) * 10**10:
            if self.over.wait(0.2):
                return
        retired, (member, *others) = [node for it in changes for node in (it["removed"], it["replaced"][0])], self.in_office()
        api = ["--api", ",".join(self.apis[node] for node in others if node < len(self.roles))]
        (folder / "approvals").mkdir(parents=True)

        def refused(what: str, *words: object) -> None:
            status, text = self.run(self.program, *words, kill_after_s=8)
            if not self.over.is_set():
                self.note("slip", promise="D94", command=what, refused=status == 1, text=text[-200:])

        name = f"{self.plan['scenario']['profile']['regions'][self.roles[member]['region']]}-{member}"
        status, text = self.run("sh", "-c", 'exec "$@" > "$0"', folder / "proposal.json", self.program, "propose", f"--stake={name}={10**12}", *api)
        assert status == 0, text
        for node in [member, *retired]:
            words = ["approve", folder / "proposal.json", "--key", self.config(node).with_suffix(".key"), "--out", folder / f"approvals/{node}.json", "--yes", *api]
            refused("approve with a key that has left", *words) if node in retired else self.run(self.program, *words)
        refused("enact with one approval", "enact", folder / "proposal.json", folder / "approvals", "--force", *api)

        # On a machine that knows only the genesis, the key that was replaced still takes itself for a member.
        old = changes[0]["replaced"][0]
        config = self.config(old).with_name("thief.toml")
        text = re.sub(r"(?m)^data_dir = .*", f'data_dir = "{self.scratch}/thief"', self.config(old).read_text())
        config.write_text(text.replace(f":{self.plan['ports'][old]}", f":{random.randint(19100, 19999)}"))
        log = self.run(self.program, "run", "--config", config, kill_after_s=10)[1]
        (folder / "thief.log").write_text(log)
        shutil.rmtree(self.scratch / "thief", ignore_errors=True)
