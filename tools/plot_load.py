#!/usr/bin/env python3
"""Draws latency against load, as SVG, from the reports of steady lab runs.

    plot_load.py REPORT.json... > docs/load.svg
"""
import json
import sys

WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 640, 340, 56, 16, 96, 44
MAX_RATE, MAX_MS = 60_000, 1_200
LINES = [("p50", 450, "#1f77b4"), ("p99", 730, "#d9600b")]  # with their floors, from floor.py


def x(rate):
    return round(LEFT + rate / MAX_RATE * (WIDTH - LEFT - RIGHT), 1)


def y(ms):
    return round(HEIGHT - BOTTOM - min(ms, MAX_MS) / MAX_MS * (HEIGHT - BOTTOM - TOP), 1)


def text(at_x, at_y, words, anchor="middle", colour="#444"):
    return f'<text x="{at_x}" y="{at_y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def rule(ms, colour, dashes="none"):
    return f'<path d="M{x(0)} {y(ms)}H{x(MAX_RATE)}" stroke="{colour}" stroke-dasharray="{dashes}"/>'


def draw(steps):
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for ms in range(0, MAX_MS + 1, 200):
        yield rule(ms, "#e4e4e4") + text(LEFT - 6, y(ms) + 4, f"{ms} ms", "end")
    for rate in range(0, MAX_RATE + 1, 10_000):
        yield text(x(rate), y(0) + 16, f"{rate:,}")
    yield text(x(MAX_RATE / 2), HEIGHT - 8, "transfers offered a second")
    for name, floor_ms, colour in LINES:
        points = [(x(step["rate"]), y(step[f"{name}_ms"])) for step in steps]
        yield rule(floor_ms, colour, "4 4") + text(x(MAX_RATE) + 6, y(floor_ms) + 4, f"floor of {name}", "start", colour)
        yield f'<polyline points="{" ".join(f"{a},{b}" for a, b in points)}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{a}" cy="{b}" r="3" fill="{colour}"/>' for a, b in points)
        yield text(points[0][0], points[0][1] - 10, name, colour=colour)
    yield "</svg>"


if __name__ == "__main__":
    reports = [json.load(open(path)) for path in sys.argv[1:]] or sys.exit(__doc__)
    print("\n".join(draw(sorted((report["by_step"][0] for report in reports), key=lambda step: step["rate"]))))
