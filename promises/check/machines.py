"""What the side client can do to a node's machine: reboots, snapshots, power cuts, failing disks, clocks and logs.

An order that comes too late, or strikes nothing, fails the run.
"""

import fcntl
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

FIELDS = ["pid", "struck", "held", "clock_ahead_s", "hung", "unreadable_from", "unreadable"]  # as in machine.c
NEED_MACHINES = {"when-down", "snapshot", "hang", "clock"}
OPERATORS_PATIENCE_S = 10
KILL_PATIENCE_S = 10
PAGE = 4096


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


def states(pid):
    """Of its threads, as /proc gives them."""
    try:
        return [path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:  # One has just ended.
        return states(pid)


def overwrite(source, folder):
    """Puts other bytes into the same files, as a snapshot of the device does. No inode tells of it."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if not (source / path.relative_to(folder)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(source, folder, dirs_exist_ok=True)


def unsynced(journal):
    """The writes by inode, and the changes of names, that no sync has covered."""
    writes, names, position = defaultdict(list), [], 0
    for line in journal.open():
        kind, *rest = line.rstrip("\n").split("\t")
        if not line.endswith("\n"):
            break
        if kind == "write":
            writes[int(rest[0])].append((position, *map(int, rest[1:4]), bytes.fromhex(rest[4])))
        elif kind == "sync":
            inode, path, began = int(rest[0]), Path(rest[1]), int(rest[2])
            writes[inode] = [write for write in writes[inode] if write[0] >= began]
            names = [name for name in names if name[0] >= began or name[2].parent != path]
        else:
            names.append((position, kind, Path(rest[0]), *rest[1:]))
        position += len(line)
    return writes, names


def take_back(journal, folder):
    """Undoes all that was not synced, or else half of the writes and the last changes of names. Returns how many."""
    (writes, names), is_all, undone = unsynced(journal), random.random() < 0.6, 0
    names = [name for name in names if name[2] != folder]
    for _, kind, path, *rest in reversed(names[0 if is_all else random.randint(0, len(names)) :]):
        if kind == "create":
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
        if kind == "rename" and path.exists() and not os.path.exists(rest[1]):
            path.rename(rest[1])
        if kind != "create" and rest[0] and path.parent.exists():
            os.rename(rest[0], path)
        undone += 1
    for path in files(folder):
        with path.open("r+b", buffering=0) as file:
            for _, at, length, size, old in reversed(writes[path.stat().st_ino]):
                if is_all or random.random() < 0.5:
                    end = path.stat().st_size
                    os.pwrite(file.fileno(), old.ljust(length, b"\0")[: max(0, end - at)], at)
                    file.truncate(min(size, end) if is_all else end)
                    undone += 1
    return undone


class Machines:
    """Mixed into `Side`. A group may also be `followers`, or `everyone`."""

    def nodes(self, name):
        followers = range(len(self.roles), len(self.plan["ports"]))
        return {"followers": [*followers], "everyone": [*self.group("all"), *followers]}.get(name) or self.group(name)

    def data(self, node, copy=""):
        return self.scratch / f"data/{node}{copy}"

    def machine(self, node, field):
        return struct.unpack_from("q", (self.out / f"machines/{node}").read_bytes(), 8 * FIELDS.index(field))[0]

    def set_machine(self, node, **fields):
        with open(self.out / f"machines/{node}", "r+b") as file:
            for field, value in fields.items():
                os.pwrite(file.fileno(), struct.pack("128s" if isinstance(value, bytes) else "q", value), 8 * FIELDS.index(field))

    def strike(self, name, action, seconds, field, value):
        """Sets that field of machine.c for so long."""
        nodes = self.nodes(name)
        self.note("fault", action=action, validators=nodes, seconds=float(seconds))
        for node in nodes:
            self.set_machine(node, struck=0, **{field: value})
        time.sleep(float(seconds))
        for node in nodes:
            self.set_machine(node, **{field: 0})
        assert any(self.machine(node, "struck") for node in nodes), f"{action} struck nothing"

    def do_hang(self, name, seconds):
        """No read, write or sync returns."""
        self.strike(name, "hang", seconds, "hung", 1)

    def do_clock(self, name, seconds, ahead_s):
        self.strike(name, "clock", seconds, "clock_ahead_s", int(ahead_s))

    def do_snapshot(self, name):
        nodes = self.nodes(name)
        self.note("fault", action="pause", validators=nodes)
        for node in nodes:
            os.kill(self.machine(node, "pid"), signal.SIGSTOP)
        for node in nodes:
            while any(state not in "TZX" for state in states(self.machine(node, "pid"))):
                time.sleep(0.01)
            shutil.copytree(self.data(node), self.data(node, ".snapshot"))
        for node in nodes:
            os.kill(self.machine(node, "pid"), signal.SIGCONT)
        self.note("fault", action="resume", validators=nodes)

    def do_when_down(self, name, *words):
        """Comes just before the lab kills the group. Takes the steps that follow, parted by commas, and holds back the next start till then."""
        nodes, steps = self.nodes(name), [step.split() for step in " ".join(words).split(",")]
        for node in nodes:
            self.set_machine(node, held=1, struck=0)
        try:
            for action, *_ in steps:
                self.note("fault", action=action, validators=nodes)
            deadline = time.monotonic() + KILL_PATIENCE_S
            while any(state not in "ZX" for node in nodes for state in states(self.machine(node, "pid"))):
                assert time.monotonic() < deadline, f"{name} was not killed"
                time.sleep(0.01)
            for action, *arguments in steps:
                getattr(self, "down_" + action.replace("-", "_"))(nodes, *arguments)
        finally:
            for node in nodes:
                self.set_machine(node, held=0)
        if steps[-1][0] == "fail-reads":
            time.sleep(KILL_PATIENCE_S)
            assert any(self.machine(node, "struck") for node in nodes), "no read failed"

    def down_reboot(self, nodes):
        """What a validator keeps in memory is gone: its anchor."""
        for node in (node for node in nodes if node < len(self.roles)):
            anchors = self.anchors(node)
            assert files(anchors), f"the anchor of validator {node} was not found"
            shutil.rmtree(anchors)

    def down_roll_back(self, nodes):
        for node in nodes:
            shutil.copytree(self.data(node), self.data(node, ".latest"))
            overwrite(self.data(node, ".snapshot"), self.data(node))

    def down_put_back(self, nodes):
        """Undoes a roll-back."""
        for node in nodes:
            overwrite(self.data(node, ".latest"), self.data(node))
            shutil.rmtree(self.data(node, ".latest"))

    def down_power_cut(self, nodes):
        undone = 0
        for node in nodes:
            journal = self.out / f"machines/{node}.journal"
            undone += take_back(journal, self.data(node))
            for path in journal.parent.glob(f"{node}.*"):
                path.unlink()
        assert undone, "nothing was taken back"
        self.down_reboot(nodes)

    def down_fail_reads(self, nodes, pattern, spared_percent="0"):
        """Until the next start is over, reads of the files that match fail with EIO, but for the first part of the longest."""
        for node in nodes:
            sizes = [path.stat().st_size for path in files(self.data(node)) if re.search(pattern, f"/{path.relative_to(self.data(node))}")]
            self.set_machine(node, unreadable_from=max(sizes, default=0) * int(spared_percent) // 100, unreadable=pattern.encode())

    def down_spoil(self, nodes, file, page=None):
        """Zeroes that page of a file, or removes the file."""
        for path in (self.data(node) / file for node in nodes):
            assert files(path.parent / "checkpoints"), "with no checkpoint, a start writes every index afresh"
            if page is None:
                path.unlink()
                continue
            assert path.stat().st_size >= (int(page) + 1) * PAGE, f"{file} has no such page"
            with path.open("r+b") as opened:
                os.pwrite(opened.fileno(), bytes(PAGE), int(page) * PAGE)

    def do_operator(self, name):
        """Honest operators confirm the disks of those that wait for it, but none that has been rolled back."""
        waiting, taken, deadline = [node for node in self.group(name) if not self.data(node, ".latest").exists()], False, time.monotonic() + OPERATORS_PATIENCE_S
        while waiting and time.monotonic() < deadline:
            for node in list(waiting):
                status, text = self.run(self.program, "--json", "confirm", "--config", self.config(node))
                if status == 0:
                    waiting.remove(node)
                    if json.loads(text)["confirmation"] != "needless":
                        self.note("operator", validator=node)
                        taken = True
            time.sleep(0.2)
        if taken:
            self.note("confirm", status=0)

    def do_bad_log(self, name, how, sound_s, seconds):
        """Runs a validator that the lab has killed as operators do, for the lab's own logs otherwise. After a while the reader of its
        log is `gone` or `stuck`, or the log is on a `full` disk from the start. In the end it gets SIGTERM."""
        (node,), (reader, writer) = self.group(name), os.pipe()
        collector = subprocess.Popen(["cat"], stdin=reader, stdout=open(self.dir / f"{node}.log", "w"))
        os.close(reader)
        self.note("fault", action="restart", validators=[node], disk="intact")
        log = open("/dev/full", "w") if how == "full" else writer
        validator = subprocess.Popen([self.program, "run", "--config", self.config(node)], stdout=log, stderr=log)
        self.children += [collector, validator]

        def reap():
            if (status := validator.wait()) != -signal.SIGKILL:
                self.note("exit", validator=node, status=f"exit status: {status}" if status >= 0 else f"signal: {-status}")

        threading.Thread(target=reap, daemon=True).start()
        time.sleep(float(sound_s))
        collector.send_signal(signal.SIGSTOP if how == "stuck" else signal.SIGKILL)
        if how == "stuck":
            time.sleep(0.2)
            # What hours of warnings would do. The pipe is opened afresh, so that the validator's end still blocks.
            filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
            os.write(filler, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
        time.sleep(float(seconds) - float(sound_s))
        if validator.returncode is None:
            self.note("fault", action="term", validators=[node])
            validator.terminate()
            time.sleep(5)
            validator.kill()

    def do_knock(self):
        """A stranger sends each validator 40 bytes that claim to be from itself, or from the next. One of them is logged."""
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            for node in self.group("all"):
                for sender in (node, (node + 1) % len(self.roles)):
                    stranger.sendto(struct.pack("<BH", 6, sender) + os.urandom(37), ("127.0.0.1", self.plan["ports"][node]))
