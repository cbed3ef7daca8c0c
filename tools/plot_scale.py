#!/usr/bin/env python3
"""Draws latency, processor, memory and upload against the number of validators, as SVG, with a line for each load.

    plot_scale.py RATE,RATE... REPORT.json... > docs/scale.svg

Only steps at those rates are drawn, and only if the chain carried them.
"""
import json
import math
import sys

PANELS = [("p99_ms", "p99, ms", 400), ("cores", "cores a validator", 0.2),
          ("rss_mb", "memory, MB", 50), ("sent_mbit_per_s", "upload, Mbit/s", 50)]  # with the step of each axis
SIZES = [16, 80, 240, 480, 1200]
COLOURS = ["#009e73", "#1f77b4", "#d9600b"]
WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM, LEGEND = 340, 210, 48, 28, 24, 40, 22


def label(x, y, words, anchor="middle", colour="#444"):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(key, title, tick, lines):
    ticks = math.ceil(max(step[key] for line in lines for _, step in line) / tick)
    x = lambda size: LEFT + math.log(size / SIZES[0], SIZES[-1] / SIZES[0]) * (WIDTH - LEFT - RIGHT)
    y = lambda value: HEIGHT - BOTTOM - value / tick / ticks * (HEIGHT - BOTTOM - TOP)
    yield label(LEFT, TOP - 10, title, "start") + label(WIDTH / 2, HEIGHT - 8, "validators")
    for value in (count * tick for count in range(ticks + 1)):
        yield f'<path d="M{LEFT} {y(value):.1f}H{WIDTH - RIGHT}" stroke="#e4e4e4"/>'
        yield label(LEFT - 6, y(value) + 4, f"{value:g}", "end")
    yield from (label(x(size), y(0) + 16, f"{size:,}") for size in SIZES)
    for line, colour in zip(lines, COLOURS):
        points = [(f"{x(size):.1f}", f"{y(step[key]):.1f}") for size, step in line]
        yield f'<polyline points="{" ".join(map(",".join, points))}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{a}" cy="{b}" r="3" fill="{colour}"/>' for a, b in points)


def draw(rates, reports):
    carried = lambda step, rate: step["rate"] == rate and step["unanswered"] == 0 and step["p99_ms"] < 2000
    lines = [[(it["validators"], step) for it in reports for step in it["by_step"] if carried(step, rate)] for rate in rates]
    box = f"0 0 {2 * WIDTH} {2 * HEIGHT + LEGEND}"
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="{box}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for place, (rate, colour) in enumerate(zip(rates, COLOURS)):
        yield label(LEFT + 150 * place, 16, f"● {rate:,} transfers/s", "start", colour)
    for place, measure in enumerate(PANELS):
        yield f'<g transform="translate({place % 2 * WIDTH} {LEGEND + place // 2 * HEIGHT})">'
        yield from panel(*measure, lines)
        yield "</g>"
    yield "</svg>"


if __name__ == "__main__":
    reports = [json.load(open(path)) for path in sys.argv[2:]] or sys.exit(__doc__)
    rates = [int(rate) for rate in sys.argv[1].split(",")]
    print("\n".join(draw(rates, sorted(reports, key=lambda report: report["validators"]))))
