#!/usr/bin/env python3
"""Builds the Debian package, installs it with dpkg, runs a chain from it, and upgrades and purges it.

dpkg works on a scratch root, under fakeroot and never as the real root, so not even a faulty script can touch this machine.
"""

import configparser
import contextlib
import gzip
import hashlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from scratch_devnet import PROGRAM, PROJECT, free_ports, running, wait_until_healthy

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []} if os.getuid() == 0 else {}
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}


class Package(unittest.TestCase):
    def setUp(self):
        self.folder = Path(tempfile.mkdtemp(prefix="tidewater-", dir="/tmp"))
        self.addCleanup(shutil.rmtree, self.folder)
        self.folder.chmod(0o777)
        self.root = self.folder / "root"
        self.program, self.etc = self.root / "usr/bin/tidewater", self.root / "etc/tidewater"
        self.package = subprocess.check_output([PROJECT / "tools/build-deb", PROGRAM, self.folder], text=True).strip()
        # This machine's list of packages, so that dpkg judges the dependencies.
        installed = Path("/var/lib/dpkg/status").read_text().split("\n\n")
        self.shell("mkdir -p root/etc root/var/lib/dpkg/info && touch faked root/etc/{passwd,group,shadow,gshadow}")
        others = "\n\n".join(entry for entry in installed if not entry.startswith("Package: tidewater\n"))
        self.shell("cat > root/var/lib/dpkg/status", input=others)

    def shell(self, script, **options):
        command = ["bash", "-euo", "pipefail", "-c", script]
        done = subprocess.run(command, cwd=self.folder, env=ENVIRONMENT, text=True, capture_output=True, **NOBODY, **options)
        self.assertEqual(done.returncode, 0, f"{script}\n{done.stdout}{done.stderr[-2000:]}")
        return done.stdout.strip()

    def as_root(self, command):
        return self.shell(f"fakeroot -i faked -s faked {command}")

    def dpkg(self, arguments):
        return self.as_root(f"dpkg --root={self.root} --log=dpkg.log --force-script-chrootless {arguments}")

    def launch(self, port):
        """The guide's steps, for a chain of one. The absolute paths and the port are all that must differ."""
        self.shell(f"""
            PATH={self.program.parent}:$PATH && cd {self.etc}
            tidewater keygen validator validator.key && tidewater keygen account shop.key
            tidewater entry --name ana --address 127.0.0.1:{port} > ana.json
            echo "$(tidewater address shop.key),1000000" > balances.csv
            tidewater genesis --name harbour --balances balances.csv ana.json=1
            sed -i 's|"/var/lib|"{self.root}/var/lib|; s|:8700"|:{port}"|' validator.toml""")
        self.move_anchor_into_root()
        self.shell(f"{self.program} init --config {self.etc}/validator.toml")

    def move_anchor_into_root(self):
        """Rewrites the key as a local chain's, so that its anchor is in the /run/tidewater that the package has made."""
        key, anchors = self.etc / "validator.key", self.root / "run/tidewater"
        pad = hashlib.sha256(b"tidewater/anchors" + bytes(anchors)).hexdigest()
        key.write_text(f"{int(key.read_text(), 16) ^ int(pad, 16):064x}\nanchors {anchors}\n")

    @contextlib.contextmanager
    def service(self, api, **environment):
        """Runs what the installed unit runs. Yields the line that the validator logs when it has started."""
        unit = configparser.ConfigParser(strict=False, interpolation=None)
        unit.read(self.root / "usr/lib/systemd/system/tidewater.service")
        self.assertEqual(unit["Service"]["User"], "tidewater")
        # Each of these would take the anchor from a validator that stops, or keep it from the one that `init` made.
        self.assertEqual({"removeipc", "runtimedirectory", "dynamicuser", "temporaryfilesystem"} & set(unit["Service"]), set())
        command = [f"{self.root}{word}" if word.startswith("/") else word for word in unit["Service"]["ExecStart"].split()]
        log = self.folder / "log"
        environment |= {"TIDEWATER_LOG_FORMAT": "json"}
        with log.open("w") as sink, running(command, stderr=sink, env=environment, **NOBODY) as validator:
            wait_until_healthy(f"http://{api}")
            yield next(line for line in map(json.loads, log.read_text().splitlines()) if line["message"] == "started")
        self.assertEqual(validator.returncode, 0, log.read_text())

    def assert_is_installed_whole(self):
        self.assertEqual(self.dpkg("--verify tidewater"), "")
        for name in ["alerts.yml", "grafana.json", "haproxy.cfg"]:
            self.assertEqual((self.root / "usr/share/tidewater" / name).read_text(), (PROJECT / "ops" / name).read_text())
        docs = self.root / "usr/share/doc/tidewater"
        self.assertRegex(gzip.decompress((docs / "libraries.gz").read_bytes()), rb"==== tokio .*\s+MIT License")
        version = self.shell(f"dpkg-deb --field {self.package} Version")
        self.assertIn(f"\n## {version}".encode(), gzip.decompress((docs / "changelog.gz").read_bytes()))
        [user] = re.findall(r"^tidewater:x:(\d+):.*nologin$", (self.root / "etc/passwd").read_text(), re.MULTILINE)
        for folder in ["var/lib/tidewater", "run/tidewater"]:
            self.assertEqual(self.as_root(f"stat -c %u:%a root/{folder}"), f"{user}:700")
        self.assertEqual(self.as_root(f"stat -c %u:%a {self.program}"), "0:755")

    def test_it_installs_where_the_group_exists_and_the_user_does_not(self):
        self.shell("echo tidewater:x:777: > root/etc/group")
        self.dpkg(f"--install {self.package}")
        self.assert_is_installed_whole()

    def test_it_leaves_the_anchors_of_a_validator_that_runs_by_hand_to_their_owner(self):
        self.as_root("install -d -m 700 -o 4321 root/run/tidewater")
        for _ in ["installation", "upgrade"]:
            self.dpkg(f"--install {self.package}")
            self.assertEqual(self.as_root("stat -c %u:%a root/run/tidewater"), "4321:700")

    def test_a_validator_from_its_installation_to_its_purge(self):
        self.dpkg(f"--install {self.package}")
        self.assert_is_installed_whole()

        port = free_ports()
        api, tidewater = f"127.0.0.1:{port}", f"cd {self.etc} && {self.program}"
        self.launch(port)
        payee = json.loads(self.shell(f"{tidewater} keygen account payee.key --json"))["address"]
        pay = f"{tidewater} transfer --key shop.key --to {payee} --amount 250 --api {api}"
        with self.service(api) as started:
            self.shell(pay)
            self.assertTrue(Path(started["anchor"]).is_file())

        config = (self.etc / "validator.toml").read_text()
        self.dpkg(f"--install {self.package}")
        self.assertEqual((self.etc / "validator.toml").read_text(), config)
        # Nobody confirms, so it is healthy only if its anchor has outlasted the upgrade. The variable is SECURITY.md's.
        with self.service(api, TIDEWATER_PORTABLE_SIGNATURES="true") as started:
            self.assertEqual(started["signatures"], "portable")
            self.shell(pay)
            self.assertEqual(json.loads(self.shell(f"{tidewater} balance {payee} --api {api} --json"))["balance"], "500")

        self.dpkg("--purge tidewater")
        self.assertFalse((self.root / "usr").exists() or (self.etc / "validator.toml").exists())
        self.assertTrue((self.etc / "validator.key").exists() and any((self.root / "var/lib/tidewater/data").iterdir()))


if __name__ == "__main__":
    unittest.main()
