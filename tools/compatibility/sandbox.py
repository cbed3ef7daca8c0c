"""A folder in which one build's commands run, on a private loopback where the documents' own ports are free."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
# Only a hang takes this long.
PATIENCE_S = 300
SETUP = "ip link set lo up && mount -t tmpfs -o mode=755 tmpfs /run && mount -t tmpfs tmpfs /dev/shm"


def isolated(*command: str | Path) -> "subprocess.Popen[bytes]":
    """Starts a Python program with a network, a /run and a /dev/shm of its own, as on a machine that has just booted."""
    script = f'{SETUP} && exec "$@"'
    return subprocess.Popen(["unshare", "--map-root-user", "--net", "--mount", "sh", "-c", script, "sh", sys.executable, "-B", *command])


def get(node: int, path: str) -> Any:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://127.0.0.1:{8700 + node}{path}", timeout=PATIENCE_S) as answer:
        return answer.read().decode() if path == "/metrics" else json.load(answer)


def eventually(what: str, attempt: Callable[[], T]) -> T:
    """The first true result of `attempt`, whose requests may be refused meanwhile."""
    deadline, failure = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
            failure = None
        except OSError as error:
            failure = error
        time.sleep(0.1)
    raise AssertionError(f"waited in vain for {what}; the last error was {failure}")


def fetch(node: int, path: str) -> Any:
    return eventually(f"node {node} to give {path}", lambda: get(node, path))


def wait_until_healthy(*nodes: int) -> None:
    for node in nodes:
        fetch(node, "/health")


def wait_for_height(node: int, height: int) -> None:
    eventually(f"height {height} at node {node}", lambda: get(node, "/v1/status")["height"] >= height)


class Sandbox:
    """Runs shell commands in `folder`, where `tidewater` is `program`."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.folder = folder
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("TIDEWATER")}
        self.env |= {"PATH": f"{program.parent}:{os.environ['PATH']}", "no_proxy": "*", "XDG_STATE_HOME": str(folder)}
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def attempt(self, command: str) -> "subprocess.CompletedProcess[str]":
        words = ["bash", "-ec", command]
        return subprocess.run(words, cwd=self.folder, env=self.env, capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def run(self, command: str) -> str:
        done = self.attempt(command)
        assert done.returncode == 0, f"`{command}` gave {done.returncode}: {done.stdout}{done.stderr}"
        return done.stdout

    def start(self, name: str, command: str) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            words = ["bash", "-ec", command]
            self.running[name] = subprocess.Popen(words, cwd=self.folder, env=self.env, stdout=log, stderr=log, start_new_session=True)

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def wait_for_text(self, name: str, text: str) -> None:
        eventually(f"{name} to print {text!r}", lambda: text in self.log(name) or self.running[name].poll() is not None)
        assert text in self.log(name), f"{name} ended without printing {text!r}"

    def stop(self, name: str, how: signal.Signals = signal.SIGTERM) -> None:
        process = self.running.pop(name)
        if process.poll() is None:
            os.killpg(process.pid, how)
        process.wait()


@contextlib.contextmanager
def sandbox(program: Path, folder: Path) -> Iterator[Sandbox]:
    """Stops all that was started, and after a failure shows the ends of their logs."""
    folder.mkdir(exist_ok=True)
    box = Sandbox(program, folder)
    try:
        yield box
    except Exception:
        for name in box.running:
            print(f"The end of {name}'s log:\n{box.log(name)[-1500:]}", file=sys.stderr)
        raise
    finally:
        for name in list(box.running):
            box.stop(name)
