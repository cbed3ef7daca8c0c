"""The Python client's rows of the table of calls in BENCHMARKS.md. `clients/typescript/bench/calls.ts` runs this.

It takes the arguments and the files that `crates/client/examples/calls.rs` does.
"""

import asyncio
import contextlib
import json
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from tidewater import Chain, Client, Error, Key, Order


@contextlib.contextmanager
def timed(call: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    print(f"{call}\t{(time.perf_counter() - began) * 1e3}")


def offline() -> None:
    genesis = Path("genesis.json").read_text()
    receipts = [[json.dumps(it) for it in pair] for pair in json.loads(Path("receipts.json").read_text())]
    with timed("check the genesis"):
        chain = Chain(genesis)
    for place, (one, another) in enumerate(receipts):
        with timed("a later block's receipt" if place else "the first receipt"):
            chain = chain if place else Chain(genesis, trusted_id=chain.id)
            chain.verify(one)
        with timed("another of the same block"):
            chain.verify(another)


async def live(url: str) -> None:
    client, payer = Client(Chain(Path("live/genesis.json").read_text()), url), Key.from_file("live/payer.key")
    order = Order(Key(bytes(32)).address, 1000)
    for _ in range(9):
        with timed("pay one"):
            await client.submit(await client.sign(payer, order))
        with timed("a balance"):
            await client.balance(payer.address)
    for count in [100, 1_000, 10_000] * 3:
        with timed(f"pay {count:,}"):
            async for _transfer, outcome in client.submit_many(client.sign_many(payer, [order] * count)):
                if isinstance(outcome, Error):
                    raise outcome


async def watch(url: str, start: str) -> None:
    client = Client(Chain(Path("live/genesis.json").read_text()), url)
    addresses, seen = Path("live/watched.txt").read_text().split(), 0
    with timed("watch"):
        async for page in client.watch(addresses, start):
            if (seen := seen + len(page.receipts)) >= len(addresses):
                break


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["offline", _]:
            offline()
        case ["live", url]:
            asyncio.run(live(url))
        case ["watch", url, start]:
            asyncio.run(watch(url, start))
        case _:
            sys.exit("usage: bench.py offline VALIDATORS | bench.py live URL | bench.py watch URL FROM")
