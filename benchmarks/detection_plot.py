"""Draws the share of well-covered fixed offsets that were alerted, against their size."""

from collections import defaultdict
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from skywatch.testbed.evaluation.grade import Grade
from skywatch.testbed.simulator.scenario import Spoof

_PANELS = {
    "A jump, alerted within 5 s": (False, 5),
    "Already spoofed on entering coverage, alerted within 30 s": (True, 30),
}


def plot_offsets(grades: dict[str, Grade], path: Path) -> None:
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    panels = figure.subplots(1, len(_PANELS), sharey=True)
    for axes, (title, (entering, limit_s)) in zip(panels, _PANELS.items(), strict=True):
        for (name, grade), marker in zip(grades.items(), "os^vD" * len(grades), strict=False):
            alerted = defaultdict(list)
            for found in grade.detections:
                attack = found.attack
                if found.covered and attack.kind == Spoof.JUMP and attack.entering == entering:
                    alerted[attack.size].append(found.delay_s <= limit_s)
            sizes = sorted(alerted)
            percents = [100 * np.mean(alerted[km]) for km in sizes]
            axes.semilogx(sizes, percents, marker=marker, label=name.replace("-", " "))
        axes.set(xlabel="offset, km", ylim=(-3, 103))
        axes.set_title(title, fontsize="medium")
        axes.xaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    panels[0].set_ylabel("% of well-covered episodes")
    panels[0].legend()
    figure.savefig(path)
