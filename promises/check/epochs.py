"""The chain's epochs, from the genesis and the changes that validators served. Their signatures are left to the lab's checker."""

import struct
from dataclasses import dataclass
from typing import Any

from formats import Genesis, sha

SLOTS_PER_EPOCH = 10**10


def epoch_of(slot: int) -> int:
    return max(0, slot - 1) // SLOTS_PER_EPOCH


@dataclass
class Epoch:
    first_height: int
    members: dict[int, tuple[int, int]]  # by member number: its validator index and its stake, which is 0 once it has left
    indices: int  # how many have been given out
    settings: dict[str, Any]
    changes: list[dict[str, Any]]  # those of the proposal that began it

    def after(self, change: dict[str, Any]) -> "Epoch":
        members, indices, settings = dict(self.members), self.indices, dict(self.settings)
        steps = change["approved"]["proposal"]["changes"]
        for ((kind, it),) in (step.items() for step in steps):
            if kind == "admit":
                members[len(members)] = indices, it["stake"]
            elif kind == "replace_keys":
                members[it["member"]] = indices, members[it["member"]][1]
            elif kind == "set_stake":
                members[it["member"]] = members[it["member"]][0], it["stake"]
            else:
                settings |= it
            indices += "entry" in it
        return Epoch(change["boundary_height"] + 1, members, indices, settings, steps)

    def stakes(self) -> dict[int, int]:
        """By validator index, in the order of members."""
        return {index: stake for index, stake in self.members.values() if stake}

    def leader(self, genesis: Genesis, slot: int) -> int:
        stakes = self.stakes()
        if stakes == dict(enumerate(genesis.stakes)):
            return int(genesis.leader(slot))
        point = int.from_bytes(sha(genesis.message(b"leader", struct.pack("<Q", (slot + 3) // 4)))[:16], "little") * sum(stakes.values()) >> 128
        return next(index for index, stake in stakes.items() if (point := point - stake) < 0)


def read(genesis: Genesis, pages: list[dict[str, Any]]) -> list[Epoch]:
    epochs = [Epoch(0, dict(enumerate(enumerate(genesis.stakes))), len(genesis.stakes), genesis.settings, [])]
    changes = {proof["change"]["epoch"]: proof["change"] for page in pages for proof in page["proofs"]}
    while len(epochs) in changes:
        epochs.append(epochs[-1].after(changes[len(epochs)]))
    return epochs
