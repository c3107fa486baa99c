"""What to simulate. Change a named scenario with `dataclasses.replace`."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, replace
from enum import IntEnum
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from skywatch.base.errors import InputError

_Count = Annotated[int, msgspec.Meta(ge=0)]
_Some = Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]
_Amount = Annotated[float, msgspec.Meta(ge=0)]
_Positive = Annotated[float, msgspec.Meta(gt=0)]
_Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class Spoof(IntEnum):
    JUMP = 1  # a fixed offset of `size` km
    AIRPORT = 2  # circling an airport about `size` km away
    FROZEN = 3
    DRAG = 4  # an offset that grows by `size` m/s
    RECORDED = 5  # the claims of a really spoofed flight
    ALTITUDE = 6  # the true position, `size` km too high or too low


class Mishap(IntEnum):
    """What happens to honest avionics. None of these is spoofing."""

    LOST_FIX = 1  # for 2 to 20 s, type code 18 with an altitude and both CPR fields zero
    INERTIAL = 2  # for minutes, an error of 0.5 to 4 km that the type code declares
    GLITCH = 3  # for up to a second, one fix that is 1 to 300 km out


class Loss(IntEnum):
    """What an aircraft with no fix sends in place of its position."""

    TYPE_CODE_0 = 1  # with its altitude, as the standard asks
    BLANK = 2  # type code 18 with an altitude and both CPR fields zero
    NOTHING = 3


@dataclass(frozen=True)
class Attack:
    kind: Spoof
    size: float = 0.0
    entering: bool = False  # spoofed from the first message heard, so there is no jump to see
    gap_s: float = 0.0  # silence before the first spoofed message, as in real spoofing
    type_code: int = 0  # sent while spoofed, if not the aircraft's usual one

    @property
    def label(self) -> str:
        unit = {Spoof.JUMP: "km", Spoof.ALTITUDE: "km", Spoof.DRAG: "m/s"}.get(self.kind)
        size = f" {self.size:g} {unit}" if unit else ""
        how = ", entering" if self.entering else ", after a gap" if self.gap_s else ""
        code = f", type code {self.type_code}" if self.type_code else ""
        return self.kind.name.lower() + size + how + code


FAR_AIRPORT = Attack(Spoof.AIRPORT, 300)
JUMPS = tuple(Attack(Spoof.JUMP, km) for km in (1, 2, 5, 10, 20, 50, 100, 200))
MIXED = (
    *JUMPS,
    FAR_AIRPORT,
    replace(FAR_AIRPORT, gap_s=40),
    replace(FAR_AIRPORT, entering=True),
    Attack(Spoof.FROZEN),
    *(Attack(Spoof.DRAG, m_s) for m_s in (10, 20, 40)),
    *(Attack(Spoof.JUMP, km, entering=True) for km in (2, 20, 200)),
)
AFTER_SILENCE = tuple(replace(FAR_AIRPORT, gap_s=gap_s) for gap_s in (15, 30, 60, 120))
EVERYDAY = (
    *(Attack(Spoof.JUMP, km) for km in (1, 2, 3, 5, 10, 20, 50, 100, 200)),
    *(Attack(Spoof.DRAG, m_s) for m_s in (10, 20, 40)),
    *(Attack(Spoof.JUMP, km, entering=True) for km in (2, 20, 200)),
    Attack(Spoof.FROZEN),
    FAR_AIRPORT,
    replace(FAR_AIRPORT, gap_s=40),
)
"""Half jumps, a sixth drags, a sixth spoofed on entering, and the rest frozen or at an airport."""


@dataclass(frozen=True)
class Jamming:
    """The aircraft nearest one spot are spoofed alike or lose their fix, as receivers drop out."""

    attack: Attack = FAR_AIRPORT
    aircraft: _Some = 300
    dropout: _Share = 0.15  # of all receivers: a third of them in one patch, the rest anywhere
    after_s: float = 30.0  # from the end of `quiet_s`
    lasts_s: float = 180.0
    no_fix: _Share = 0.0  # of its aircraft: those that lose their fix, and are not spoofed
    spread_s: _Amount = 2.0  # they lose it within this long of the start, and find it likewise


@dataclass(frozen=True)
class Siege:
    """A spoofer that stays on. It takes aircraft as they come, and frees them as they go."""

    attack: Attack = Attack(Spoof.AIRPORT)
    radius_km: _Positive = 400.0  # round the world's centre
    share: _Share = 1.0  # of the aircraft in reach
    lasts_s: _Positive = 86_400.0  # from the end of `quiet_s`


@dataclass(frozen=True)
class Source:
    """A jammer or a spoofer on the ground. Radio decides whom it strikes: see sources.py."""

    east_km: float = 0.0  # of the world's centre
    north_km: float = 0.0
    reach_km: _Positive = 200.0  # at which a typical receiver in plain view of it loses its fix
    on_s: tuple[tuple[float, float], ...] = ((120.0, 1e9),)  # from and until, in the run's seconds
    beam_deg: Annotated[float, msgspec.Meta(ge=0, le=360)] = 0.0  # its width; 0 for all round
    bearing_deg: float = 0.0  # of the beam
    skyline_deg: _Amount = 0.1  # the typical height of the hills round it
    attack: Attack | None = None  # if set, it is a spoofer
    captures: _Share = 0.7  # of a spoofer's victims; the others lose their fix


_LOSSES = (*[Loss.TYPE_CODE_0] * 4, Loss.BLANK, Loss.NOTHING)


@dataclass(frozen=True)
class Scenario:
    # The world. Runs that agree on all of this have the same receivers, and can share a model.
    world_seed: _Count = 0
    receivers: _Some = 400
    copies: _Positive = 6.0  # the mean for a message outside the hub; it sets the world's area
    reliability: _Share = 0.55  # the chance that a message in range escapes garbling
    centre: tuple[float, float] = (48.0, 10.0)
    coast_km: _Amount = 0.0  # if set, the receivers stand along this much coast, whatever `copies`
    town_km: _Amount = 0.0  # if set, they all stand in one town this wide, under passing traffic
    sites: Path | None = None  # LocaRDS sensors.csv, in place of invented sites
    hubs: _Some = 1  # the first is at the centre. They share the next, and `hub_aircraft`, evenly.
    hub_receivers: _Count = 0  # of `receivers`
    hub_copies: _Positive = 11.0  # the mean; several hubs have from half of it to half as many more
    operators: _Some = 4
    streams: _Count = 0  # that `bench` opens in all; at least an operator's verdicts and its alerts
    worldwide: _Count = 0  # of `streams`: verdicts of one more operator, whose region is the world
    clocks: Literal["real", "missing", "random", "rough", "useless"] = "real"  # useless: all three
    gps_clocks: _Share = 0.08  # this and the next four are shares of the receivers
    misplaced: _Share = 0.03
    moving: _Share = 0.0
    merged: _Share = 0.0
    liars: _Share = 0.0  # half replay, half invent
    swapped: _Share = 0.0  # the northernmost, listed with latitude and longitude swapped
    rounded: _Share = 0.0  # listed to two decimals
    vague: _Share = 0.0  # listed 1 to 10 km out, as by the middle of the nearest town
    wrong_heights: _Share = 0.0  # a third each listed in feet, above the ground, and as 0
    batched: _Share = 0.0  # more decoders that flush only every half second
    forgers: _Count = 0  # neighbours who agree on false timestamps, to frame or invent aircraft
    counter_hz: _Positive = 12e6  # of every clock but GPS ones
    fading_db: _Amount = 4.0
    timestamp_noise: _Amount = 1.0  # times the usual
    clock_wander: _Amount = 1.0
    # See hardships.py.
    hardships: tuple[Literal["slips", "warming", "echoes", "sites", "blunders"], ...] = ()

    # The run.
    seed: _Count = 0
    duration_s: _Some = 600
    aircraft: _Some = 1500  # aloft at any moment
    hub_aircraft: _Count = 0  # of `aircraft`
    twins: _Share = 0.002  # of flights: those that borrow another's address
    warm_air: _Share = 0.0  # pressure altitudes are below true heights by this share of them
    slow_fixes: _Share = 0.05  # of flights: one fix a second, so they often repeat their bytes
    turning: _Share = 0.0  # of flights: those that bank for 40 s of each minute, left and right
    broken_gps: _Share = 0.0  # of flights: those that never have a fix
    poor_transponders: _Share = 0.0  # of flights: those whose NIC or NACp is always low
    formations: _Count = 0  # of three to eight aircraft, which switch ADS-B off together
    losses: Annotated[tuple[Loss, ...], msgspec.Meta(min_length=1)] = _LOSSES  # one for each flight
    routes: Path | None = None  # trajectories as `traffic` saves them, in place of invented ones
    spoofed_flight: Path | None = None  # the same format; flown by one of the aircraft
    other_frames: _Amount = 6.0  # for each position
    all_frames: bool = False  # every aircraft sends its own other frames, as one with no fix does
    reduce_s: Annotated[float, msgspec.Meta(ge=0, le=1)] = (
        0.0  # readsb's interval; 0 for whole feeds
    )
    quiet_s: _Amount = 120.0  # before any attack, jamming or extra fault
    attacks: tuple[Attack, ...] = ()  # taken in turn
    attacks_per_minute: _Amount = 45.0
    attack_s: _Positive = 120.0
    jamming: Jamming | None = None
    siege: Siege | None = None
    sources: Annotated[tuple[Source, ...], msgspec.Meta(max_length=100)] = ()
    gps_failures_per_hour: _Amount = 0.0  # for each aircraft: no fix or a poor one, for minutes
    switch_offs_per_hour: _Amount = 0.0  # the same, of ADS-B
    mishaps: tuple[Mishap, ...] = tuple(Mishap)  # taken in turn
    mishaps_per_hour: _Amount = 0.0  # for each aircraft
    routine_faults: bool = True  # autogain, restarts and lost samples, at their real rates
    faults_per_hour: _Amount = 0.0  # for each receiver: extra restarts, clock jumps and gain steps

    def __post_init__(self) -> None:
        if self.hub_receivers >= self.receivers or self.hub_aircraft > self.aircraft:
            raise InputError("the hub is larger than the world; set hub_receivers and hub_aircraft")
        if not self.reliability or self.misplaced + self.moving + self.merged + self.liars > 0.9:
            raise InputError("too few receivers would work; raise reliability or lower the flaws")


def changed(scenario: Scenario, changes: Iterable[str]) -> Scenario:
    """Apply changes like `fading_db=7.5`. Lists and objects are written as JSON."""
    fields = msgspec.to_builtins(scenario, enc_hook=str)
    try:
        for change in changes:
            name, _, value = change.partition("=")
            fields[name] = json.loads(value) if value.startswith(("[", "{")) else value
        made = msgspec.convert(fields, Scenario, strict=False, dec_hook=lambda _, text: Path(text))
    except (msgspec.ValidationError, json.JSONDecodeError) as error:
        raise InputError(f"cannot change the scenario so: {error}") from error
    _refuse_unknown("a scenario", fields, msgspec.to_builtins(made, enc_hook=str))
    return made


def _refuse_unknown(owner: str, given: object, taken: object) -> None:
    """msgspec passes over a name that a dataclass lacks."""
    if isinstance(given, dict) and isinstance(taken, dict):
        for name, value in given.items():
            if name not in taken:
                raise InputError(f"{owner} has no {name!r}; it has {', '.join(taken)}")
            _refuse_unknown(name, value, taken[name])
    elif isinstance(given, list) and isinstance(taken, list | tuple):
        for each, made in zip(given, taken, strict=True):
            _refuse_unknown(owner, each, made)


def scaled(scenario: Scenario, share: float) -> Scenario:
    """A smaller world that is as crowded, so that its load is about that share."""
    sizes = "receivers", "aircraft", "hubs", "hub_receivers", "hub_aircraft"
    counts = {name: getattr(scenario, name) for name in (*sizes, "operators", "streams")}
    return changed(scenario, (f"{k}={max(round(n * share), 1)}" for k, n in counts.items() if n))


_PEAK = Scenario(
    receivers=4000,
    aircraft=18_000,
    copies=4.75,
    hub_receivers=300,
    hub_aircraft=900,
    operators=40,
    other_frames=0,
    attacks=MIXED,
)

_COAST = Scenario(receivers=14, coast_km=1200, aircraft=160, operators=2, twins=0)
_EVERYDAY = Scenario(attacks=EVERYDAY, mishaps_per_hour=0.2)
_TOWN = replace(
    _EVERYDAY,
    receivers=12,
    town_km=4,
    aircraft=100,
    operators=1,
    duration_s=1200,
    attacks_per_minute=4,
)

_LOOK_ALIKES = Scenario(
    receivers=120,
    copies=4,
    aircraft=450,
    all_frames=True,
    other_frames=0,
    quiet_s=20,
    broken_gps=0.02,
    poor_transponders=0.05,
    formations=2,
    gps_failures_per_hour=0.2,
    switch_offs_per_hour=0.1,
    mishaps_per_hour=0.2,
)
_SOURCES = (
    Source(-400, -350, on_s=((120, 300), (480, 1e9))),
    Source(400, -300, 300, ((0, 1e9),), beam_deg=70, bearing_deg=20),
    Source(0, 450, 150, ((200, 420),), attack=Attack(Spoof.AIRPORT)),
)

SCENARIOS = {
    "honest": Scenario(),
    "mixed": Scenario(attacks=MIXED),
    "jamming": Scenario(jamming=Jamming()),
    "no-fix": Scenario(jamming=Jamming(no_fix=1)),
    "jamming-mixed": Scenario(jamming=Jamming(no_fix=2 / 3)),
    "look-alikes": _LOOK_ALIKES,
    "sources": replace(_LOOK_ALIKES, sources=_SOURCES),
    "everyday": _EVERYDAY,
    "rounded": replace(_EVERYDAY, rounded=1),
    "careless": replace(_EVERYDAY, rounded=1, vague=1 / 6, wrong_heights=0.75),
    "batched": replace(_EVERYDAY, batched=1),
    "warm-city": replace(_TOWN, receivers=30, town_km=60, warm_air=0.075),
    "town": _TOWN,
    "mishaps": Scenario(mishaps_per_hour=3),
    "coast": replace(_COAST, duration_s=1800, quiet_s=300, attacks=EVERYDAY, attacks_per_minute=4),
    "siege": replace(_COAST, duration_s=3480, quiet_s=600, siege=Siege()),
    "shifted": Scenario(
        receivers=60,
        aircraft=200,
        twins=0,
        duration_s=300,
        quiet_s=0,
        siege=Siege(Attack(Spoof.JUMP, 3), radius_km=20_000, share=0.9),
    ),
    "forgers": Scenario(receivers=100, aircraft=400, forgers=3),
    "sick": Scenario(
        duration_s=840, faults_per_hour=12.5, liars=0.03, misplaced=0.05, moving=0.005, merged=0.01
    ),
    "hub": replace(_PEAK, hub_copies=57),
    "peak": _PEAK,
    "growth": replace(
        _PEAK,
        receivers=50_000,
        aircraft=30_000,
        copies=24.5,
        hub_receivers=1500,
        hub_copies=200,
        operators=200,
    ),
    "world": replace(
        _PEAK,
        receivers=60_000,
        aircraft=30_000,
        copies=19,
        hubs=5,
        hub_receivers=7500,
        hub_aircraft=4500,
        hub_copies=240,
        operators=200,
        streams=2000,
        worldwide=10,
        other_frames=5,
    ),
    "demo": Scenario(
        receivers=60,
        aircraft=150,
        copies=10,
        operators=1,
        duration_s=86_400,
        quiet_s=12,
        attacks=(
            FAR_AIRPORT,
            Attack(Spoof.JUMP, 20),
            Attack(Spoof.JUMP, 2),
            Attack(Spoof.DRAG, 40),
        ),
        attacks_per_minute=3,
    ),
}
