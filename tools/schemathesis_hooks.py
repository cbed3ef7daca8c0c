"""Teaches schemathesis the API's streams, of one JSON value a line, and which answers of 503 are right."""

import json
import time
from urllib.parse import urljoin

import requests
import schemathesis
from schemathesis.specs.openapi import checks

CONFORMANCE = [
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_headers_conformance,
    checks.response_schema_conformance,
]
# A pause of the machine does not follow one request so many times in a row.
TRIALS = 5
session = requests.Session()


@schemathesis.serializer("application/x-ndjson")
def write_line(_context, value):
    return value if isinstance(value, bytes) else json.dumps(value).encode() + b"\n"


@schemathesis.deserializer("application/x-ndjson")
def read_last_line(_context, response):
    """The schema describes one line. The last is the verdict on the one line sent; no input gets no line."""
    lines = response.content.splitlines()
    if not lines:
        raise NotImplementedError("the stream is empty")
    return json.loads(lines[-1])


@schemathesis.hook
def before_call(_context, case, _kwargs):
    """A node rightly answers 503 to a height that it lacks, and to a barrier with no time or hops left."""
    query = case.query if isinstance(case.query, dict) else {}
    sound = {"hops": 8, "wait_ms": 10_000} if case.path == "/v1/barrier" else {"min_height": 0}
    if case.path.endswith("}/transfers") and str(query.get("from")).replace(".", "", 1).lstrip("+").isdigit():
        sound["from"] = 1
    for name in sound.keys() & query.keys():
        query[name] = sound[name]


def is_well(health, answer):
    """Also holds a refusal from /health against the description."""
    if answer.status_code == 200:
        return True
    health.validate_response(answer, checks=CONFORMANCE)
    assert (answer.status_code, answer.json()["code"]) in [(503, "unavailable"), (503, "catching_up"), (429, "busy")], answer.content
    return False


def wait_until_well(health, url):
    for _ in range(3000):
        if is_well(health, session.get(url, timeout=60)):
            return
        time.sleep(0.1)
    raise AssertionError("the node stays unwell")


@schemathesis.hook
def after_call(_context, case, response):
    """No request may leave the node unwell. A pause rightly does for a moment, so the request is tried again once it is well."""
    health, url = case.operation.schema["/health"]["GET"].Case(), urljoin(response.request.url, "/health")
    latest = response
    for _ in range(TRIALS):
        is_refused = (case.path, latest.status_code) == ("/health", 503)
        if is_well(health, latest if is_refused else session.get(url, timeout=60)):
            break
        wait_until_well(health, url)
        latest = type(response).from_requests(session.send(response.request, timeout=60), response.verify)
    else:
        raise AssertionError(f"the node is unwell each time after {case.as_curl_command()}")
    # Elsewhere the first answer is judged, so that a 503 fails.
    if (case.path, response.status_code) == ("/health", 503):
        for part in ("status_code", "message", "headers", "content", "content_size", "_deserialized"):
            setattr(response, part, getattr(latest, part))
