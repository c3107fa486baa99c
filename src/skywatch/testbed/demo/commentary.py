"""Prints an operator's alerts beside the attacks that the simulator injected."""

import time
from collections.abc import Callable, Sequence
from typing import Any

from rich.console import Console
from rich.padding import Padding

from skywatch.testbed.simulator.attacks import Episode


class Commentary:
    """Only this knows the truth: the cluster sees nothing but Beast connections."""

    def __init__(self, console: Console, episodes: Callable[[], Sequence[Episode]]) -> None:
        self._console = console
        self._episodes = episodes
        self._told = 0

    def tell_attacks(self) -> None:
        for episode in self._episodes()[self._told :]:
            self._told += 1
            aircraft = f"{episode.aircraft:06x}"
            self._line(episode.onset, "injected", aircraft, episode.attack.label, "yellow")

    def tell_alert(self, alert: dict[str, Any]) -> None:
        aircraft, now = alert["aircraft"], time.time()
        if alert["state"] == "closed":
            self._line(now, "closed", aircraft, "its positions check out again", "green")
        if alert["state"] != "opened":
            return
        causes = [each for each in self._episodes() if f"{each.aircraft:06x}" == aircraft]
        cause = (
            f"{now - causes[-1].onset:.1f} s after the injected {causes[-1].attack.label}"
            if causes
            else "a false alarm: nothing was injected"
        )
        self._line(now, "ALERT", aircraft, cause, "bold red")
        self._console.print(Padding(alert["evidence"], (0, 0, 0, 28), expand=False))

    def _line(self, when: float, what: str, aircraft: str, text: str, style: str) -> None:
        clock = time.strftime("%H:%M:%S", time.localtime(when))
        self._console.print(f"{clock}  {what:8}  {aircraft}  {text}", style=style)
