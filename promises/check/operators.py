"""What the side client does as an operator, well or by mistake: with anchors, copies of a key, old blocks and upgrades."""

import hashlib
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from formats import SMALL_ORDER, address, to_json
from side import BROKEN_OFF, DEAD, Side, now

ELSEWHERE = "127.0.0.1:19005"
COPY_PATIENCE_S = 10
RECOVERY_PATIENCE_S = 30
ALARM_PATIENCE_S = 60
# The order of Ed25519's base point.
ORDER = 2**252 + 27742317777372353535851937790883648493


class Operators(Side):
    def anchors(self, node: int) -> Path:
        return Path(re.findall(r"(?m)^anchors (.*)", self.config(node).with_suffix(".key").read_text())[0])

    def other_config(self, node: int, name: str, with_data: bool) -> Path:
        """The same key, with other ports and another data folder."""
        data, text = self.scratch / f"{name}-{node}", self.config(node).read_text()
        if with_data:
            self.run("cp", "-r", self.scratch / f"data/{node}", data)
        for key, value in {"data_dir": str(data), "listen": ELSEWHERE, "api": ELSEWHERE}.items():
            text, count = re.subn(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text)
            assert count == 1, f"the config has no {key}"
        config: Path = self.config(node).with_suffix(f".{name}.toml")
        config.write_text(text)
        return config

    def do_other_configs(self, name: str) -> None:
        """On the same machine, runs the key from a copy of its data, and begins a new log for it. The anchor must refuse both."""
        node = self.group(name)[0]
        for word in ("run", "init"):
            status, text = self.run(self.program, word, "--config", self.other_config(node, word, word == "run"), kill_after_s=COPY_PATIENCE_S)
            self.note("slip", promise="D59", command=f"{word} with another config", refused=status == 1 and "anchor" in text, text=text[-300:])

    def do_lose_anchors(self, name: str) -> None:
        """Removes the anchors of running validators, as a cleaner of temporary files might."""
        files = {node: [path for path in self.anchors(node).iterdir() if path.is_file()] for node in self.group(name)}
        assert all(files.values()), "an anchor was not found"
        for path in (path for paths in files.values() for path in paths):
            path.unlink()
        time.sleep(2)
        for node, paths in files.items():
            self.note("anchor", validator=node, is_back=all(path.exists() for path in paths))

    def do_second_copy(self, name: str, disk: str) -> None:
        """Starts a running validator's key on another machine, with a `copied` data folder or an `empty` one."""
        node, sent_us = self.group(name)[0], now()
        elsewhere = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
        config = self.other_config(node, disk, disk == "copied")
        status, text = self.run(*elsewhere, self.program, "run", "--config", config, kill_after_s=COPY_PATIENCE_S)
        self.note("second-copy", validator=node, sent_us=sent_us, status=status, text=text[-300:])

    def do_uncap(self, name: str) -> None:
        """From their next start they have the default, where the lab caps the log of a validator that retains few blocks."""
        assert shutil.disk_usage(self.scratch).free > 8 << 30, "the disk has too little room to show that blocks are kept"
        for config in map(self.config, self.group(name)):
            text, count = re.subn(r"(?m)^max_log_gb = .*", "", config.read_text())
            assert count == 1, "the log had no cap"
            config.write_text(text)
        self.note("fault", action="uncap", validators=self.group(name))

    def do_lose_shares(self, name: str, remedy: str) -> None:
        """Removes all validators' shares. The group has kept every block (`kept`), or runs `restore`, at once or when it is `told` of the loss.
        Then all must give them again."""
        others = [node for node in self.group("all") if remedy != "kept" or node not in self.group(name)]
        dropped = min(self.ask_first_whole(node)[1] for node in others) - 1
        shares = list(self.scratch.glob("data/*/shares/*/*"))
        assert dropped > 0 and shares, "nothing had been dropped"
        self.note("fault", action="lose-shares", validators=self.group("all"))
        for share in shares:
            share.unlink(missing_ok=True)
        status, text = 0, ""
        if remedy == "told":
            self.await_alarm(self.group(name)[0], dropped)
        if remedy != "kept":
            words = ["--from", self.apis[len(self.roles)], "--heights", f"1-{self.height}", "--config", self.config(self.group(name)[0])]
            status, text = self.run(self.program, "restore", *words, kill_after_s=RECOVERY_PATIENCE_S)
        deadline = time.monotonic() + RECOVERY_PATIENCE_S

        def fetch_all(node: int) -> None:
            missing = list(range(1, dropped + 1))
            while missing and time.monotonic() < deadline:
                if self.ask_block("recovered", node, missing[-1]) == 200:
                    missing.pop()
                else:
                    time.sleep(0.3)
            self.note("recovered", validator=node, remedy=remedy, status=status, text=text[-300:], missing=missing)

        list(ThreadPoolExecutor(len(self.roles)).map(fetch_all, self.group("all")))

    def await_alarm(self, node: int, dropped: int) -> None:
        """A client asks for lost blocks, until the status says that the validator cannot make its shares again."""
        sent_us, lacking = now(), None
        while not (lacking and lacking["stuck"]) and now() < sent_us + ALARM_PATIENCE_S * 10**6:
            self.ask_block("recovered", node, random.randint(1, dropped))
            lacking = self.ask("poll", node, "/v1/status")[1]["lacking"]
            time.sleep(0.5)
        self.note("alarm", validator=node, sent_us=sent_us, lacking=lacking, text=self.run(self.program, "status", "--api", self.apis[node])[1])

    def down_to_device(self, nodes: list[int]) -> None:
        """Moves each anchor as the guide says. A file system of its own, which no reboot here touches, stands for the device."""
        for node in nodes:
            (device := Path(f"/run/device-{node}")).mkdir()
            subprocess.run(["mount", "-t", "ramfs", "ramfs", device], check=True)
            shutil.move(self.anchors(node), device / "tidewater")
            self.anchors(node).symlink_to(device / "tidewater")
            self.config(node).write_text("anchor_on_device = true\n" + re.sub(r"(?m)^anchor_on_device = .*", "", self.config(node).read_text()))

    def down_new_boot(self, _: list[int]) -> None:
        (boot := self.dir / f"boot-{now()}").write_text(f"{uuid.uuid4()}\n")
        subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)  # in this run's own namespace

    def down_copy_device(self, nodes: list[int]) -> None:
        for folder in (self.anchors(node).resolve() for node in nodes):
            shutil.copytree(folder.rename(folder.with_suffix(".original")), folder)

    def do_dates(self) -> None:
        """Reads the dates of fresh receipts, as `verify` shows them."""

        def read() -> None:
            status, body = self.ask("own", random.choice(self.honest), "/v1/transfers?wait_ms=3000", self.sign())
            if status == 200:
                (file := self.dir / "dated.json").write_text(json.dumps(body["receipt"]))
                shown, text = (self.run(self.program, *flags, "verify", file)[1] for flags in (["--json"], []))
                self.note("date", time=body["receipt"]["block"]["header"]["time"], shown=json.loads(shown), text=text)

        self.repeat(1, read, until_us=self.end_us - 5_000_000)

    def do_install(self, *_: str) -> None:
        """Puts today's program in the place of the old one, as a package does. Each node's next start is its upgrade."""
        (self.out / "old-programs/new").symlink_to(self.program)
        (self.out / "old-programs/new").replace(self.out / "old-programs/tidewater")
        self.note("install")

    def hang_up(self, child: "subprocess.Popen[bytes]", command: str) -> None:
        child.send_signal(signal.SIGHUP)
        time.sleep(2)
        self.note("slip", promise="D80", command=f"SIGHUP to {command}", refused=child.poll() is None, text=f"it gave {child.returncode}")

    def do_portable(self, name: str) -> None:
        """Runs a validator that the lab has killed with the portable signature code, and compares its verdicts with another's."""
        (node,) = self.group(name)
        self.note("fault", action="restart", validators=[node], disk="intact")
        validator = self.start(self.dir / f"{node}.log", "run", "--config", self.config(node), "--portable-signatures")
        time.sleep(5)
        assert "portable" in (self.dir / f"{node}.log").read_text(), "it runs the usual code"
        self.hang_up(validator, "run")
        self.repeat(2, self.compare_verdicts, node, until_us=self.end_us - 5_000_000)

    def odd_transfer(self) -> bytes:
        """Its R is of small order, in any spelling. Its s is right, off by one, or not reduced."""
        secret = self.secret()
        sender = Ed25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
        payment = struct.pack("<32s32sQ16sQ", sender, self.accounts[20], 7, os.urandom(16), self.height + 20)
        scalar = int.from_bytes(hashlib.sha512(secret).digest()[:32], "little") & (2**254 - 8) | 2**254
        point: bytes = random.choice(SMALL_ORDER)
        challenge = int.from_bytes(hashlib.sha512(point + sender + self.genesis.message(b"transfer", payment)).digest(), "little")
        return payment + point + (challenge * scalar % ORDER + random.choice([0] * 30 + [1, ORDER])).to_bytes(32, "little")

    def compare_verdicts(self, node: int) -> None:
        transfers = [self.odd_transfer() for _ in range(100)] + [self.sign(life=20) for _ in range(100)]
        body = "".join(json.dumps(to_json(transfer)) + "\n" for transfer in random.sample(transfers, len(transfers)))

        def forged(at: int) -> list[int] | None:
            try:
                response = self.open(at, "/v1/transfers/stream", body)
                answers = [json.loads(line) for line in response] if response.status == 200 else None
            except BROKEN_OFF:
                return None
            return answers and sorted(answer["line"] for answer in answers if "bad_signature" in str(answer))

        verdicts = list(ThreadPoolExecutor(2).map(forged, [node, random.choice([it for it in self.group("all") if it != node])]))
        if None not in verdicts:
            self.note("signatures", verdicts=verdicts)

    def do_passwords(self) -> None:
        """Gives a follower and a client URLs with a password and a key, of which some are dead, and reads all that they say."""
        secret, log = os.urandom(8).hex(), self.dir / "passwords.log"
        urls = [f"http://user:{secret}@{api}" for api in self.apis[:3]] + [f"http://user:{secret}@{api}/{secret}" for api in (DEAD, self.apis[3])]
        follower = self.start(log, "follow", "--data-dir", self.scratch / "passwords", "--api", ELSEWHERE, "--sources", ",".join(urls))
        time.sleep(8)
        self.hang_up(follower, "follow")
        said = {
            "the follower's status": self.run(self.program, "--json", "status", "--api", ELSEWHERE)[1],
            "the follower's log": log.read_text(),
            "the status of a dead node": self.run(self.program, "status", "--api", urls[3])[1],
            "a client's error": self.run(self.program, "balance", address(self.accounts[20]), "--api", ",".join(urls[3:]))[1],
        }
        follower.kill()
        for what, text in said.items():
            assert "127.0.0.1" in text, f"{what} names no node"
            self.note("slip", promise="D79", command=f"a password in {what}", refused=secret not in text, text="")

    def do_kill_keygen(self) -> None:
        for attempt in range(100):
            (folder := self.scratch / f"keygen-{attempt}").mkdir()
            self.run(self.program, "keygen", "account", folder / "key", kill_after_s=attempt / 10_000)
            left = [path.name for path in folder.iterdir()]
            is_clean = not left or left == ["key"] and self.run(self.program, "address", folder / "key")[0] == 0
            self.note("slip", promise="D81", command="keygen, killed", refused=is_clean, text=f"it left {left}")
        assert self.run(self.program, "keygen", "account", self.scratch / "whole.key")[0] == 0, "keygen does not work at all"
