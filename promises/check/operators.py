"""What the side client does as an operator, well or by mistake: with anchors, copies of a key, old blocks and upgrades."""

import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from side import Side, now

ELSEWHERE = "127.0.0.1:19005"
COPY_PATIENCE_S = 10
RECOVERY_PATIENCE_S = 30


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
        """Removes all validators' shares. The group has kept every block (`kept`), or runs `restore`. Then all must give them again."""
        others = [node for node in self.group("all") if remedy == "restore" or node not in self.group(name)]
        dropped = min(self.ask_first_whole(node)[1] for node in others) - 1
        shares = list(self.scratch.glob("data/*/shares/*/*"))
        assert dropped > 0 and shares, "nothing had been dropped"
        self.note("fault", action="lose-shares", validators=self.group("all"))
        for share in shares:
            share.unlink(missing_ok=True)
        status, text = 0, ""
        if remedy == "restore":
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

    def do_install(self) -> None:
        """Puts today's program in the place of the old one, as a package does. Each node's next start is its upgrade."""
        (self.out / "old-programs/new").symlink_to(self.program)
        (self.out / "old-programs/new").replace(self.out / "old-programs/tidewater")
        self.note("install")
