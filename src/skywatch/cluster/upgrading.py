"""The rules by which a cluster moves to a new release, one machine at a time."""

from collections.abc import Iterator, Sequence
from importlib.metadata import version
from typing import Final

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Layout
from skywatch.cluster.health import MachineStatus

RELEASE: Final = version("skywatch")


def write_as(layout: Layout) -> None:
    """Have this process write the cluster's formats. Raises SkywatchError if it cannot."""
    if layout.edition not in edition.SUPPORTED:
        advice = (
            "An upgrade has been finished, so there is no way back: install the newer release"
            if layout.edition > edition.SUPPORTED[-1]
            else "Upgrade to each release in turn, and run `skywatch upgrade --finish` after each"
        )
        raise SkywatchError(f"release {RELEASE} cannot write this cluster's formats. {advice}")
    edition.in_force = layout.edition


def require_company(machine: MachineStatus | None) -> None:
    """Raises SkywatchError if that machine runs, and would misread what this one writes."""
    if machine and machine.edition < 2:
        raise SkywatchError(
            f"release {RELEASE} cannot run beside one from before 0.5, which {machine.name} has: "
            "stop every machine before you upgrade any"
        )


def finished(layout: Layout, machines: Sequence[MachineStatus]) -> Layout:
    """With the newest edition. Raises SkywatchError unless every machine is known to read it."""
    if silent := [machine.name for machine in machines if not machine.edition]:
        raise SkywatchError(f"{', '.join(silent)} must answer first, to show its release")
    if len({(machine.release, machine.edition) for machine in machines}) > 1:
        raise SkywatchError("the machines run different releases: see `skywatch upgrade`")
    if machines[0].edition <= layout.edition:
        return layout
    return replace(layout, version=layout.version + 1, edition=machines[0].edition)


def alarms(layout: Layout, machines: Sequence[MachineStatus]) -> Iterator[str]:
    releases = {(machine.release, machine.edition) for machine in machines if machine.edition}
    if len(releases) > 1 or any(newest > layout.edition for _, newest in releases):
        yield "an upgrade is under way: see `skywatch upgrade`"
