"""What a run's name means: `SCENARIO[@SEED][+p3][+200ms]`, and the runs of a whole check."""

import json
import random
import re
from dataclasses import dataclass
from pathlib import Path

import chaos

HERE = Path(__file__).resolve().parent
NEWEST_PROTOCOL = 3
USUAL_SLOT_MS = 400
FRESH_SEEDS = 3
# The lab's defaults for what is counted in blocks.
SPANS = {"replay_window": 256, "retain_blocks": 216_000, "expiry_blocks": 150}
BLOCK_TRANSFERS = 24_000
# Those that a whole check also plays with slots of 200 ms: one for each kind of fault, and what counts blocks.
SHORT_SLOTS = """calm kill-all+p3 liars+p3 backups+p3 split+p3 cut-off power-cuts slow-disks healthy-burst three-of-five
                 changes boundary-kills payouts books uneven-leader requests"""
# It begins on the protocol of the last release.
KEEP_THEIR_PROTOCOL = ("upgrade-switch",)


@dataclass
class Run:
    kind: str
    seed: str
    protocol: int | None
    slot_ms: int | None

    @classmethod
    def named(cls, name: str) -> "Run":
        match = re.fullmatch(r"([a-z0-9-]+)(?:@(\d+))?(?:\+p(\d+))?(?:\+(\d+)ms)?", name)
        if not match or match[1] == "chaos" and not match[2]:
            raise ValueError(f"{name} is not of the form SCENARIO[@SEED][+p3][+200ms], and chaos needs a seed")
        return cls(match[1], match[2] or "", int(match[3]) if match[3] else None, int(match[4]) if match[4] else None)

    def text(self) -> str:
        """Its scenario, to be saved anywhere. With another slot, what is counted in blocks lasts as long, and a second holds as many transfers."""
        text: str = chaos.scenario(int(self.seed), "../profile.toml") if self.kind == "chaos" else (HERE / f"scenarios/{self.kind}.toml").read_text()
        text = text.replace('"../profile.toml"', json.dumps(str(HERE / "profile.toml"), ensure_ascii=False))
        if self.protocol:
            text = put(text, "protocol", self.protocol)
        if self.slot_ms:
            before = get(text, "slot_ms", USUAL_SLOT_MS)
            for key, usual in SPANS.items():
                text = put(text, key, get(text, key, usual) * before // self.slot_ms)
            text = put(text, "block_transfers", max(250, get(text, "block_transfers", BLOCK_TRANSFERS) * self.slot_ms // before))
            text = put(text, "slot_ms", self.slot_ms)
        return text


def get(text: str, key: str, default: int) -> int:
    match = re.search(rf"(?m)^{key} = (\w+)", text)
    return int(match[1]) if match else default


def put(text: str, key: str, value: int) -> str:
    return f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)


def everything() -> list[str]:
    """Each scenario as it is written, again on the newest protocol if it pins another, some with short slots, and fresh seeds of chaos."""
    texts = {file.stem: file.read_text() for file in sorted(HERE.glob("scenarios/*.toml"))}
    pinned = [kind for kind, text in texts.items() if get(text, "protocol", NEWEST_PROTOCOL) != NEWEST_PROTOCOL and kind not in KEEP_THEIR_PROTOCOL]
    *fresh, short = (f"chaos@{seed}" for seed in random.sample(range(10**6), FRESH_SEEDS + 1))
    return [*texts, *(f"{kind}+p{NEWEST_PROTOCOL}" for kind in pinned), *fresh, *(f"{name}+200ms" for name in [*SHORT_SLOTS.split(), short])]
