#!/usr/bin/env python3
"""Fuzzes a devnet's API from its /openapi.json with schemathesis, and checks its /metrics with promtool.

Arguments go to `schemathesis run`. For a longer search: tools/check_api.py --max-examples 2000 --seed 7
"""

import os
import subprocess
import sys
from pathlib import Path

from scratch_devnet import devnet, get, wait_until_healthy

# A schema cannot say which transfers are signed and funded, and a stream refuses bad lines inside a 200.
SKIPPED_CHECKS = "positive_data_acceptance,negative_data_rejection"
# These answers never end, and schemathesis reads each to its end.
ENDLESS_OPERATIONS = "^(follow|follow_account|watch|events)$"


def fuzz(api, folder):
    command = ["schemathesis", "run", f"{api}/openapi.json", "--max-examples", "100", "--seed", "1"]
    command += ["--checks", "all", "--exclude-checks", SKIPPED_CHECKS, "--suppress-health-check", "all"]
    command += ["--exclude-operation-id-regex", ENDLESS_OPERATIONS, "--request-timeout", "60", *sys.argv[1:]]
    hooks = {"SCHEMATHESIS_HOOKS": str(Path(__file__).resolve().with_name("schemathesis_hooks.py"))}
    subprocess.run(command, cwd=folder, env=os.environ | hooks, check=True)


if __name__ == "__main__":
    with devnet() as started:
        nodes = [*started["apis"], started["follower"]["api"]]
        # A validator that is still catching up rightly answers 503, which would count as a server error.
        for api in nodes:
            wait_until_healthy(api)
        fuzz(started["apis"][0], started["dir"])
        fuzz(started["follower"]["api"], started["dir"])
        for api in nodes:
            subprocess.run(["promtool", "check", "metrics"], input=get(f"{api}/metrics"), check=True)
