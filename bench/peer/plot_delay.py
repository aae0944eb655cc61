"""Plots p99 delay against load from listcast-bench output. Needs python3-matplotlib.

Usage: plot_delay.py TRIALS.jsonl OUTPUT.png
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

DELAY_LIMIT_MS = 10


def plot_delay(trials_path: Path, output_path: Path) -> None:
    trials = [json.loads(line) for line in trials_path.read_text().splitlines()]
    figure = Figure(figsize=(7, 3.6), layout="tight")
    axes = figure.subplots()
    for forwarder in ("listcast", "janus"):
        points = sorted(
            (trial["participant_count"], trial["p99_ms"])
            for trial in trials
            if trial["forwarder"] == forwarder
        )
        axes.plot(*zip(*points), marker="o", label=forwarder.capitalize())
    axes.axhline(DELAY_LIMIT_MS, color="gray", linestyle="--", label="Limit")
    axes.set(xlabel="Participants on one core", ylabel="p99 delay (ms)", yscale="log", xlim=0)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(output_path, dpi=110)


if __name__ == "__main__":
    plot_delay(Path(sys.argv[1]), Path(sys.argv[2]))
