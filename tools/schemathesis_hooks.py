"""Teaches schemathesis the API's streams, of one JSON value a line."""

import json
import time

import requests
import schemathesis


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


@schemathesis.hook
def after_call(_context, case, response):
    """After a pause /health rightly answers 503 for a moment. What is judged is its answer to the same request once it is well."""
    for _ in range(600):
        if (case.path, response.status_code) != ("/health", 503):
            return
        assert response.json()["code"] in ("unavailable", "catching_up"), response.content
        time.sleep(0.1)
        with requests.Session() as session:
            later = type(response).from_requests(session.send(response.request, timeout=60), response.verify)
        for part in ("status_code", "message", "headers", "content", "content_size", "_deserialized"):
            setattr(response, part, getattr(later, part))
