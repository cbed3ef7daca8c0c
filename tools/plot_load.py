#!/usr/bin/env python3
"""Draws the table of latency against load in BENCHMARKS.md, as SVG: a dot for each run, and a line through the medians.

    plot_load.py > docs/latency.svg
"""

import re
from collections.abc import Iterator
from pathlib import Path
from statistics import median

PAGE = Path(__file__).resolve().parents[1] / "BENCHMARKS.md"
HEADING = "## How does latency grow with load?"
WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 640, 340, 60, 16, 96, 44
MAX_RATE, MAX_MS = 120_000, 1_000
BUILDS = [(2, "0.3.0", "#999999"), (1, "0.4.0", "#1f77b4")]  # with their columns
FLOORS = [("p50", 450), ("p99", 730)]  # from floor.py


def x(rate: float) -> float:
    return round(LEFT + rate / MAX_RATE * (WIDTH - LEFT - RIGHT), 1)


def y(ms: float) -> float:
    return round(HEIGHT - BOTTOM - ms / MAX_MS * (HEIGHT - BOTTOM - TOP), 1)


def text(at_x: float, at_y: float, words: str, anchor: str = "middle", colour: str = "#444") -> str:
    return f'<text x="{at_x}" y="{at_y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def rule(ms: int, colour: str, dashes: str = "none") -> str:
    return f'<path d="M{x(0)} {y(ms)}H{x(MAX_RATE)}" stroke="{colour}" stroke-dasharray="{dashes}"/>'


def table() -> list[list[str]]:
    section = PAGE.read_text(encoding="utf-8").split(HEADING)[1].split("\n## ")[0]
    return [row.replace(",", "").split("|") for row in re.findall(r"^\| (\d.*)", section, re.MULTILINE)]


def draw(rows: list[list[str]]) -> Iterator[str]:
    size = f'viewBox="0 0 {WIDTH} {HEIGHT}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for ms in range(0, MAX_MS + 1, 200):
        yield rule(ms, "#e4e4e4") + text(LEFT - 6, y(ms) + 4, f"{ms:,} ms", "end")
    for rate in range(0, MAX_RATE + 1, 24_000):
        yield text(x(rate), y(0) + 16, f"{rate:,}")
    yield text(x(MAX_RATE / 2), HEIGHT - 8, "transfers offered a second")
    for name, ms in FLOORS:
        yield rule(ms, "#d9600b", "4 4") + text(x(MAX_RATE) + 8, y(ms) + 4, f"floor of {name}", "start", "#d9600b")
        yield text(x(MAX_RATE) + 8, y(ms + 60) + 4, name, "start")
    for column, build, colour in BUILDS:
        yield text(x(MAX_RATE) + 8, y(0) - 54 + 18 * column, f"● {build}", "start", colour)
        for pattern in (r"(\d+) /", r"/ (\d+)"):
            steps = [(int(row[0]), [int(ms) for ms in re.findall(pattern, row[column])]) for row in rows]
            points = " ".join(f"{x(rate)},{y(median(runs))}" for rate, runs in steps)
            yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
            for rate, runs in steps:
                yield "".join(f'<circle cx="{x(rate)}" cy="{y(ms)}" r="2.5" fill="{colour}"/>' for ms in runs)
    yield "</svg>"


if __name__ == "__main__":
    print("\n".join(draw(table())))
