#!/usr/bin/env python3
"""Plot latency over time from the file that `epochwall bench fleet --samples` writes."""

import argparse
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter


@dataclass(frozen=True)
class Sample:
    time_seconds: float
    latency_ms: float
    is_failure: bool


def read_samples(path: Path) -> dict[str, list[Sample]]:
    """Return the samples by operation, without cancelled operations and deliberate overload."""
    samples: dict[str, list[Sample]] = defaultdict(list)
    with path.open(encoding="utf-8") as lines:
        for record in map(json.loads, lines):
            if not record["is_overload"] and record["status"] != "cancelled":
                sample = Sample(record["time_ms"] / 1000, record["latency_ms"], record["status"] != "succeeded")
                samples[record["operation"]].append(sample)
    return samples


def compute_p99_by_window(samples: list[Sample], window_seconds: float) -> tuple[list[float], list[float]]:
    """Return the midpoint and the nearest-rank p99 of each window that has samples."""
    windows: dict[int, list[float]] = defaultdict(list)
    for sample in samples:
        windows[int(sample.time_seconds / window_seconds)].append(sample.latency_ms)
    indexes = sorted(windows)
    percentiles = [sorted(windows[index])[math.ceil(len(windows[index]) * 99 / 100) - 1] for index in indexes]
    return [(index + 0.5) * window_seconds for index in indexes], percentiles


def create_figure(samples_by_operation: dict[str, list[Sample]], window_seconds: float, title: str) -> Figure:
    figure = Figure(figsize=(9, 0.8 + 1.6 * len(samples_by_operation)), layout="constrained")
    figure.suptitle(title, parse_math=False)
    grid = figure.subplots(len(samples_by_operation), sharex=True, squeeze=False)
    for axes, (operation, samples) in zip(grid[:, 0], sorted(samples_by_operation.items()), strict=True):
        for is_failure, color, label in [(False, "tab:blue", "operation"), (True, "tab:red", "failure")]:
            selected = [sample for sample in samples if sample.is_failure == is_failure]
            if selected:
                times, latencies = (
                    [sample.time_seconds for sample in selected],
                    [sample.latency_ms for sample in selected],
                )
                axes.plot(times, latencies, ".", markersize=2, color=color, label=label, rasterized=True)
        axes.plot(*compute_p99_by_window(samples, window_seconds), color="black", linewidth=1, label="p99")
        axes.set(yscale="log", ylabel=f"{operation}\n(ms)")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_minor_formatter(NullFormatter())
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.grid(alpha=0.3)
    grid[0, 0].legend(loc="upper right", ncols=3)
    grid[-1, 0].set_xlabel("scheduled time (s)")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path)
    parser.add_argument("output", type=Path, help="a .png, .svg or .pdf file")
    parser.add_argument("--window", type=float, default=5, help="seconds per p99 window")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    if arguments.window <= 0:
        parser.error(f"--window {arguments.window} is not positive")
    samples_by_operation = read_samples(arguments.samples)
    if not samples_by_operation:
        parser.error(f"{arguments.samples} has no samples")
    create_figure(samples_by_operation, arguments.window, arguments.title).savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
