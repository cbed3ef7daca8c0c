#!/usr/bin/env python3
"""A devnet for tests, on free ports and in a temporary folder.

Run as a program, it prints the devnet's JSON and its `dir` on one line, and lives until its input closes.
Its arguments go to `tidewater devnet`.
It uses the program named by $TIDEWATER, or else the debug build.
"""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

VALIDATORS = 4
PROJECT = Path(__file__).resolve().parent.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", PROJECT / "target")).resolve()
PROGRAM = os.environ.get("TIDEWATER", TARGET / "debug/tidewater")


def free_ports():
    """The first of a run of ports that are free for TCP and UDP, below those that the kernel hands out."""
    while True:
        first = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(first, first + VALIDATORS + 1):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return first


def get(url):
    with urllib.request.urlopen(url, timeout=30) as answer:
        return answer.read()


def eventually(what, attempt):
    """The first true result of `attempt`, which may meanwhile fail to connect."""
    for _ in range(600):
        with contextlib.suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.1)
    raise AssertionError(f"waited a minute for {what}")


def wait_until_healthy(api):
    eventually(f"{api} to be healthy", lambda: get(f"{api}/health"))


@contextlib.contextmanager
def running(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def devnet(*more: str):
    with tempfile.TemporaryDirectory(prefix="tidewater-") as folder:
        options = ["--validators", str(VALIDATORS), "--api-port", str(free_ports()), "--dir", folder, *more]
        with running([PROGRAM, "devnet", "--json", *options], stdout=subprocess.PIPE, text=True) as process:
            line = process.stdout.readline()
            if '"apis"' not in line:
                sys.exit(f"error: the devnet did not start: {line}")
            started = json.loads(line)
            yield {**started, "dir": folder}


if __name__ == "__main__":
    with devnet(*sys.argv[1:]) as started:
        print(json.dumps(started), flush=True)
        sys.stdin.read()
