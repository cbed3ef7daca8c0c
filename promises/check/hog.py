"""A greedy client, in a process of its own: `hog.py WHAT API...` keeps 300 connections to each asking for `snapshots`, or for `old-blocks`."""

import asyncio
import json
import random
import re
import resource
import sys
from contextlib import suppress

CONNECTIONS = 300
OLD_BLOCKS = 32
BROKEN_OFF = (OSError, EOFError)
_, what, *apis = sys.argv
latest, served = {}, set()


async def get(connection, path):
    reader, writer = connection
    writer.write(f"GET {path} HTTP/1.1\r\nhost: hog\r\n\r\n".encode())
    head = await reader.readuntil(b"\r\n\r\n")
    return head.split()[1] == b"200", await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))


async def find_latest(api, connection):
    is_given, body = await get(connection, "/v1/snapshots/latest")
    if is_given:
        latest[api] = json.loads(body)["manifest"]["header"]["height"]
    await asyncio.sleep(1)


async def download(api, connection):
    if api not in latest:
        return await asyncio.sleep(0.5)
    path = f"/v1/snapshots/{latest[api]}/0" if what == "snapshots" else f"/v1/blocks/{random.randint(1, OLD_BLOCKS)}"
    if not (await get(connection, path))[0]:
        await asyncio.sleep(0.2)
    elif api not in served:
        served.add(api)
        print(f"it was served by {api}", flush=True)


async def keep_on(work, api):
    while True:
        with suppress(*BROKEN_OFF):
            connection = await asyncio.open_connection(*api.split(":"))
            while True:
                await work(api, connection)
        await asyncio.sleep(0.1)


async def main():
    await asyncio.gather(*(keep_on(work, api) for api in apis for work in [find_latest] + [download] * CONNECTIONS))


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
asyncio.run(main())
