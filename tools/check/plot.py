#!/usr/bin/python3
"""Plots the rates and latencies in the result.json of flowdisk-load."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure


def create_figure(result: dict[str, Any]) -> Figure:
    interval = result["interval_seconds"]
    groups = dict(sorted(result["groups"].items(), key=lambda item: -int(item[1]["reservation"])))
    times = [(index + 0.5) * interval for index in range(len(result["capacity"]))]
    figure = Figure(figsize=(11, 8), layout="constrained")
    figure.suptitle(result["name"])
    device_axes, rate_axes, latency_axes = figure.subplots(3, sharex=True)

    device_rates = [[units / interval for units in row["device_units"]] for row in groups.values()]
    device_axes.stackplot(times, device_rates, labels=list(groups))
    if any(result["capacity"]):
        device_axes.plot(times, result["capacity"], "k--", label="live capacity")
    device_axes.set_ylabel("device units/s, stacked")

    for index, (name, group) in enumerate(groups.items()):
        color = f"C{index}"
        rate_axes.plot(times, [units / interval for units in group["units"]], color, label=name)
        if group["reservation"]:
            rate_axes.axhline(group["reservation"], color=color, ls=":", label=f"{name} reserved")
        latencies = [value / 1000 or None for value in group["max_latency_microseconds"]]
        latency_axes.semilogy(times, latencies, color, label=name)
    rate_axes.set(ylabel="units/s", ylim=(0, None))
    latency_axes.set(ylabel="highest latency, ms", xlabel="seconds")

    for axes in (device_axes, rate_axes, latency_axes):
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
        for fault in result["faults"]:
            axes.axvline(fault["time"], color="gray", linewidth=0.8)
    for fault in result["faults"]:
        label = " " + fault["description"][:36]
        device_axes.text(fault["time"], 0, label, rotation=90, fontsize=7, ha="right", va="bottom")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path, help="the path of result.json")
    parser.add_argument("image", type=Path, help="the .png or .svg file to write")
    arguments = parser.parse_args()
    try:
        create_figure(json.loads(arguments.result.read_bytes())).savefig(arguments.image)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"result '{arguments.result}': {error!r}")


if __name__ == "__main__":
    main()
