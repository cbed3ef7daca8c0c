#!/usr/bin/env python3
"""Has a real Prometheus scrape a devnet, and asks it for all that the dashboard, the alerts and the guide name."""

import contextlib
import itertools
import json
import re
import unittest
import urllib.error
import urllib.parse
from pathlib import Path

from scratch_devnet import PROJECT, devnet, eventually, free_ports, get, running, wait_until_healthy

DASHBOARD = json.loads((PROJECT / "ops/grafana.json").read_text())
ALERTS = PROJECT / "ops/alerts.yml"
GUIDE = (PROJECT / "docs/guide/monitoring.md").read_text()
SELECTOR = re.compile(r"\btidewater_\w+(?:\{[^}]*\})?")
# A kind of answer has a series only once it has been given, and a devnet is never busy.
STAND_INS = {'tidewater_submit_answers_total{answer="busy"}': 'tidewater_submit_answers_total{answer="final"}'}


def setUpModule():
    global prometheus, nodes
    stack = contextlib.ExitStack()
    unittest.addModuleCleanup(stack.close)
    chain = stack.enter_context(devnet())
    # All of them, for any one may have answered the devnet's first transfer.
    nodes = [*chain["apis"], chain["follower"]["api"]]
    for node in nodes:
        wait_until_healthy(node)

    folder, address = Path(chain["dir"]), f"127.0.0.1:{free_ports()}"
    targets = [node.removeprefix("http://") for node in nodes]
    job = {"job_name": "tidewater", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (folder / "prometheus.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "scrape_configs": [job]}))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=samples", f"--web.listen-address={address}"]
    stack.enter_context(running(["prometheus", *options, "--log.level=error"], cwd=folder))
    prometheus = f"http://{address}/api/v1"
    eventually("two scrapes of each node", lambda: len(query("rate(tidewater_height[5m])")) == len(nodes))


def query(expression):
    try:
        return json.loads(get(f"{prometheus}/query?query={urllib.parse.quote(expression)}"))["data"]["result"]
    except urllib.error.HTTPError as refusal:
        if refusal.code in (400, 422):
            raise AssertionError(f"{expression}: {refusal.read().decode()}") from None
        raise


def series(expression):
    """What the expression gives lately. One scrape may fail on a busy machine, and leave nothing for a moment."""
    return [found["metric"] for found in query(f"last_over_time(({expression})[5m:1s])")]


class Monitoring(unittest.TestCase):
    def test_every_query_of_the_dashboard_draws_something_with_a_name_of_its_own(self):
        targets = [target for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]
        self.assertTrue(targets)
        for target in targets:
            with self.subTest(target["expr"]):
                expression = target["expr"].replace("$instance", ".+").replace("$__rate_interval", "5m")
                lines = eventually("a line", lambda: series(expression))
                labels = re.findall(r"\{\{(\w+)\}\}", target["legendFormat"])
                self.assertEqual(len({tuple(line[label] for label in labels) for line in lines}), len(lines))

    def test_the_dashboard_offers_every_node(self):
        [choice] = [variable for variable in DASHBOARD["templating"]["list"] if variable["name"] == "instance"]
        selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", choice["query"]).groups()
        self.assertCountEqual([f"http://{line[label]}" for line in series(selector)], nodes)

    def test_no_panel_covers_another(self):
        places = [panel["gridPos"] for panel in DASHBOARD["panels"]]
        spans = [(range(at["x"], at["x"] + at["w"]), range(at["y"], at["y"] + at["h"])) for at in places]
        cells = [cell for span in spans for cell in itertools.product(*span)]
        self.assertEqual(len(set(cells)), len(cells))

    def test_every_metric_that_the_alerts_or_the_guide_name_is_served(self):
        selectors = set(SELECTOR.findall(ALERTS.read_text() + GUIDE))
        self.assertTrue(selectors)
        for selector in selectors:
            # The guide calls a histogram by the stem of its series' names.
            stem = f" or {selector}_count" if f"`{selector}`" in GUIDE else ""
            with self.subTest(selector):
                self.assertTrue(series(STAND_INS.get(selector, selector) + stem))

    def test_the_guide_says_what_to_do_about_every_alert(self):
        [group] = json.loads(get(f"{prometheus}/rules"))["data"]["groups"]
        for rule in group["rules"]:
            self.assertIn(f"`{rule['name'].removeprefix('Tidewater')}`", re.findall(r"`\w+`", GUIDE))


if __name__ == "__main__":
    unittest.main()
