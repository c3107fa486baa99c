"""Verdicts from a crowd with no clocks, judged by physics alone or by its learned ranges."""

import math
from functools import partial

import numpy as np
import pytest

from skywatch.base.geo import distance_m, to_point
from skywatch.core.intake.records import BACKLOG, CLOCKED, UPTIME
from skywatch.core.model import cells as grid
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.squitter import position_body
from tests.core.engine.stage import HEAD, HEIGHT_M, T0, Stage, cruise, first, kinds, near
from tests.core.engine.test_far_places import inside_radius
from tests.support import skies as h

GRID = [
    near(east + 20, north + 30) for east in range(-600, 601, 150) for north in range(-600, 601, 150)
]


class Crowd(Stage):
    """Each receiver hears everything within `reach_km`, 10 dB weaker at ten times the range."""

    def __init__(self, sites=GRID, reach_km=300, state=RadioState.TRUSTED, margin=1.5):
        super().__init__()
        lat, lon = zip(*sites, strict=True)
        self.model = Model.blank(make_sites([f"r{k}" for k in range(len(sites))], lat, lon, 10.0))
        radios = self.model.radios
        radios["delay_spread_s"], radios["gain_db"], radios["state"] = 0.02, -15, state
        self.model.cells.margin[0] = margin  # the default is the least that is ever learned
        self.model.cells.lasting[0] = 0.0  # as would be learned, since these levels have no error
        self.reach_km = reach_km
        self.off = set()  # they send nothing, and so are not known to be listening
        self.liars = {}  # receiver: the place that it pretends to hear every message from

    def ranges_km(self, place):
        sites = self.model.sites.places[["x", "y", "z"]].tolist()
        return np.array([distance_m(to_point(*place, HEIGHT_M), site) / 1000 for site in sites])

    def nearest(self, place, count):
        return np.argsort(self.ranges_km(place))[:count].tolist()

    def send(self, t, claim, truth, _by, flags=0):
        body = position_body(11, *claim, HEIGHT_M, int(2 * t) % 2)
        heard = {r: km for r, km in enumerate(self.ranges_km(truth)) if km < self.reach_km}
        heard |= {r: self.ranges_km(place)[r] for r, place in self.liars.items()}
        for receiver in heard.keys() - self.off:
            signal = round(255 * 10 ** ((-15 - 10 * math.log10(heard[receiver] / 100)) / 20))
            self._rows.append((0, T0 + t + 0.01, 0, body, HEAD, receiver, 0, signal, flags))

    def batches(self):
        listening = sorted(set(range(len(self.model.radios))) - self.off)
        for now, batch in super().batches():
            uptimes = np.array([(T0 - 9, now - 0.1, receiver) for receiver in listening], UPTIME)
            yield now, batch._replace(uptimes=uptimes)


class Taught(Crowd):
    """Its model knows roughly how far each receiver hears. Physics alone is too vague for clean."""

    def __init__(self, *arguments, spread_db=1.5, **options):
        super().__init__(*arguments, **options)
        coverage = self.model.cells.coverage
        coverage["share"] = grid.grade(0.9 / (1 + (grid.ring_ranges_km() / 300) ** 6), grid.SHARES)
        coverage["plateau"], coverage["sight"] = len(grid.PLATEAUS) - 1, len(grid.SIGHTS) - 1
        coverage["level_spread_db"] = spread_db


either_model = pytest.mark.parametrize("kind", [Crowd, Taught, partial(Taught, spread_db=2)])

at_best = pytest.mark.parametrize(
    ("crowd_of", "best"), [(Taught, "clean"), (Crowd, "insufficient_coverage")]
)
"""What an honest flight gets from each model. Physics alone cannot rule out 50 km."""


def states(crowd):
    return [change.state for change in crowd.incidents if change.state != "updated"]


def north(km):
    return partial(cruise, north_km=km)


@at_best
def test_an_honest_flight_is_clean_but_only_coarsely(crowd_of, best):
    verdicts = crowd_of().fly(0, 90).run()
    assert kinds(verdicts, 0, 4) == {"insufficient_coverage"}
    assert kinds(verdicts, 10) == {best}
    stated = {(v["verdict"], v["resolution_km"], v["basis"]) for v in verdicts}
    assert stated <= {("clean", 50, "fingerprint"), ("insufficient_coverage", None, None)}


def test_a_network_that_can_spare_more_asks_for_more_before_it_says_clean():
    poor, good = (Taught(margin=margin, spread_db=2).fly(0, 240).run() for margin in (1.5, 11.0))
    cleans = [sum(v["verdict"] == "clean" for v in verdicts) for verdicts in (poor, good)]
    assert cleans[0] > cleans[1] > 0


def test_where_errors_last_a_modest_lead_over_the_mirror_image_takes_longer_to_be_clean():
    def cleans(lasting):
        coast = Taught([near(20 * k, 15 * (-1) ** k) for k in range(-20, 21)])
        coast.model.cells.lasting[0] = lasting
        return sum(v["verdict"] == "clean" for v in coast.fly(0, 60, north(60), north(60)).run())

    assert cleans(lasting=0.0) > cleans(lasting=0.75) > 0


@pytest.mark.parametrize("margin", [1.5, grid.FIRST_MARGIN])
def test_a_slight_lead_is_not_clean_however_little_the_network_can_spare(margin):
    assert kinds(Crowd(margin=margin).fly(0, 240).run()) == {"insufficient_coverage"}


@pytest.mark.parametrize("km", [100, 150, 200, 300])
@pytest.mark.parametrize("bearing", [0.3, 2.0, 4.4])
@either_model
def test_a_claim_100_km_out_from_the_start_is_never_clean(kind, km, bearing):
    claim = partial(cruise, east_km=km * math.sin(bearing), north_km=km * math.cos(bearing))
    assert "clean" not in kinds(kind().fly(0, 60, claim=claim).run())


@pytest.mark.parametrize("km", [450, 3000], ids=["among other receivers", "far from any"])
def test_heard_where_it_cannot_be_is_suspect_and_located(km):
    crowd = Crowd().fly(0, 30, claim=north(km))
    assert kinds(crowd.run(), 10) == {"suspect"}
    (alert,) = crowd.incidents
    miss_m = distance_m(to_point(alert.true_lat, alert.true_lon, 0), to_point(*cruise(4), 0))
    assert miss_m / 1000 < alert.true_radius_km < 200
    assert "Out of reach" in alert.evidence


def test_receivers_that_nothing_has_vouched_for_can_still_convict_a_gross_spoof():
    crowd = Crowd(state=RadioState.LEARNING).fly(0, 30, claim=north(3000))
    assert kinds(crowd.run(), 10) == {"suspect"}


@pytest.mark.parametrize(("km", "by_s"), [(120, 10), (300, 3)])
@either_model
def test_a_jump_is_alerted_and_none_of_it_is_clean(kind, km, by_s):
    crowd = kind().fly(0, 30).fly(30, 60, claim=north(km))
    verdicts = crowd.run()
    assert "clean" not in kinds(verdicts, 30)
    assert states(crowd) == ["opened"]
    assert crowd.incidents[0].issued - T0 < 30 + by_s


def test_a_long_jump_is_alerted_at_its_fourth_message():
    crowd = Crowd().fly(0, 30).fly(30, 32, claim=north(300))
    crowd.run()
    assert states(crowd) == ["opened"]


@pytest.mark.parametrize("messages", [1, 3])
def test_wild_positions_that_agree_on_nothing_are_no_jump(messages):
    crowd = Crowd().fly(0, 30).fly(30 + messages / 2, 60)
    for k in range(messages):
        crowd.fly(30 + k / 2, 30.5 + k / 2, claim=north(150 + 40 * k))
    assert "suspect" not in kinds(crowd.run())


@pytest.mark.parametrize(("km", "alerted"), [(110, True), (5, True), (1.5, False)])
def test_a_jump_that_no_aircraft_could_make_needs_only_the_same_hearers(km, alerted):
    """Two receivers between the two places cannot tell them apart."""
    crowd = Crowd().fly(0, 30)
    crowd.off = set(range(len(GRID))) - set(crowd.nearest(north(km / 2)(30), 2))
    crowd.fly(30, 32, claim=north(km))
    crowd.off = set()
    crowd.run()
    assert bool(crowd.incidents) == alerted


@pytest.mark.parametrize("flags", [CLOCKED, CLOCKED | BACKLOG])
def test_a_jump_by_a_zone_for_two_seconds_is_alerted_if_counters_date_it(flags):
    crowd = Crowd().fly(0, 30).fly(30, 32, claim=north(667), flags=flags).fly(32, 40)
    crowd.run()
    assert states(crowd) == ["opened"]


@pytest.mark.parametrize(
    ("flags", "expected"),
    [(CLOCKED, ["opened"]), (BACKLOG, []), (CLOCKED | BACKLOG, [])],
)
def test_a_backlog_that_decodes_a_zone_away_for_a_moment_is_no_jump(flags, expected):
    """Its even frames were sent 18 km before its odd ones, which is what two zones differ by."""

    def two_spools(t):
        return cruise(t - 120 + 80 * (2 * t % 2))

    crowd = Crowd().fly(0, 30).fly(30, 32, claim=two_spools, flags=flags).fly(32, 40)
    crowd.run()
    assert states(crowd) == expected
    assert all(change.offset_km > 600 for change in crowd.incidents)


@either_model
def test_a_jump_in_a_backlog_is_found_once_it_lasts(kind):
    crowd = kind().fly(0, 30).fly(30, 45, claim=north(667), flags=CLOCKED | BACKLOG)
    assert "clean" not in kinds(crowd.run(), 30)
    assert states(crowd) == ["opened"]


def test_a_twin_that_appears_nearby_while_the_first_flies_on_is_no_spoof():
    crowd = Crowd().fly(0, 60).fly(30.25, 60, claim=north(110), truth=north(110))
    crowd.run()
    assert not crowd.incidents


@at_best
def test_another_aircraft_that_takes_over_an_address_is_no_spoof(crowd_of, best):
    crowd = crowd_of().fly(0, 30).fly(30, 100, claim=north(200), truth=north(200))
    assert kinds(crowd.run(), 75) == {best}
    assert not crowd.incidents


@at_best
def test_the_incident_closes_once_the_claim_is_seen_to_be_true_again(crowd_of, best):
    crowd = crowd_of().fly(0, 20).fly(20, 50, claim=north(600)).fly(50, 130)
    assert kinds(crowd.run(), 110) == {best}
    assert states(crowd) == (["opened", "closed"] if best == "clean" else ["opened"])


def test_receivers_that_dropped_out_are_not_counted_as_silent():
    def missing(dropped_out):
        crowd = Crowd()
        crowd.off = set(crowd.nearest(cruise(0), 5))
        crowd.fly(0, 20)
        crowd.off = crowd.off if dropped_out else set()
        crowd.run()
        return np.concatenate([outcome.verdicts for outcome in crowd.outcomes])["missing"].max()

    assert missing(dropped_out=True) == 0
    assert missing(dropped_out=False) >= 3


def test_nor_are_feeds_with_no_counter_that_a_full_buffer_keeps_behind():
    crowd = Crowd()
    crowd.off = set(thinned := crowd.nearest(cruise(0), 5))
    crowd.model.radios["delay_s"][thinned] = crowd.model.radios["behind_s"][thinned] = 3
    crowd.fly(0, 20).off = set()
    crowd.run()
    assert not np.concatenate([outcome.verdicts for outcome in crowd.outcomes])["missing"].any()


def test_silence_alone_never_convicts():
    """As when a transponder's antenna fails, or interference deafens a whole region."""
    crowd = Crowd()
    crowd.off = set(crowd.nearest(cruise(60), 10))
    crowd.fly(0, 300)
    crowd.off = set()
    assert "suspect" not in kinds(crowd.run())


@at_best
def test_three_receivers_cannot_invent_an_aircraft_that_more_should_have_heard(crowd_of, best):
    crowd = crowd_of()
    crowd.fly(0, 240)
    assert kinds(crowd.run(), 10) == {best}
    liars = crowd_of(reach_km=0)
    liars.liars = dict.fromkeys(liars.nearest(cruise(120), 3), cruise(120))
    assert "clean" not in kinds(liars.fly(0, 240).run())


def test_two_hearers_never_make_a_claim_clean():
    crowd = Taught(sites=[near(0, 20), near(10, -20)]).fly(0, 60)
    assert kinds(crowd.run()) == {"insufficient_coverage"}


@pytest.mark.parametrize("radios", [1, 4])
def test_one_site_cannot_convict_however_many_receivers_it_has(radios):
    elsewhere = near(0, 2500)
    crowd = Crowd(sites=[near(0, 40), near(60, -30), near(-70, 0), *[elsewhere] * radios])
    crowd.liars = dict.fromkeys(range(3, 3 + radios), elsewhere)
    assert "suspect" not in kinds(crowd.fly(0, 300).run())


def test_one_receiver_cannot_vouch_for_a_false_claim():
    crowd, claim = Taught(), north(200)
    crowd.liars = {crowd.nearest(claim(30), 1)[0]: claim(30)}
    assert "clean" not in kinds(crowd.fly(0, 120, claim=claim).run())


@either_model
def test_quarantined_receivers_are_no_witnesses(kind):
    crowd = kind(state=RadioState.MISPLACED).fly(0, 30, claim=north(3000))
    assert kinds(crowd.run()) == {"insufficient_coverage"}


@pytest.mark.parametrize(("km", "kind"), [(0, "clean"), (400, "suspect")])
def test_a_hub_with_hundreds_of_hearers(km, kind):
    scatter_km = np.random.default_rng(0).normal(0, 60, (300, 2))
    crowd = Taught(sites=[*(near(*km) for km in scatter_km), *GRID])
    assert kinds(crowd.fly(0, 15, claim=north(km)).run(), 10) == {kind}


@pytest.mark.parametrize(
    ("crowd_of", "km", "kind"),
    [
        (Taught, 0, "clean"),
        (Taught, 450, "suspect"),
        (Crowd, 0, "insufficient_coverage"),
        (Crowd, 450, "suspect"),
    ],
)
def test_across_the_antimeridian(crowd_of, km, kind):
    def moved(place):
        return place[0], (place[1] + 172.1 + 180) % 360 - 180

    crowd = crowd_of(sites=[moved(site) for site in GRID])
    crowd.fly(0, 120, claim=lambda t: moved(north(km)(t)), truth=lambda t: moved(cruise(t)))
    assert kinds(crowd.run(), 10) == {kind}


def test_a_few_lucky_hearers_in_a_distant_cluster_do_not_pull_the_aircraft_towards_it():
    """Scattered receivers, deaf here, take every seat that the cluster's silent might have had."""
    rng = np.random.default_rng(0)
    offsets_km = [*rng.normal((0, 390), 5, (400, 2)), *rng.uniform(-300, 300, (200, 2))]
    crowd = Crowd(sites=[near(*km) for km in offsets_km], reach_km=0)
    share = crowd.model.cells.coverage["share"]
    share[:400, -8:] = share[400:] = 0
    crowd.liars = dict.fromkeys(range(385, 400), cruise(0))
    assert "suspect" not in kinds(crowd.fly(0, 90).run())


def test_one_odd_tally_after_a_gap_does_not_outweigh_a_good_record():
    crowd = Crowd().fly(0, 60).fly(80, 85, truth=north(200)).fly(85, 120)
    assert "suspect" not in kinds(crowd.run())


@at_best
def test_a_gap_ends_clean_until_there_is_a_new_tally(crowd_of, best):
    verdicts = crowd_of().fly(0, 60).fly(80, 100).run()
    assert kinds(verdicts, 80, 84) == {"insufficient_coverage"}
    assert kinds(verdicts, 90) == {best}


def test_a_track_that_follows_a_brief_one_takes_more_to_be_clean():
    def cleans(crowd):
        return sum(v["verdict"] == "clean" for v in first(crowd.fly(10, 240).run(), 10))

    assert cleans(Taught(margin=11)) > cleans(Taught(margin=11).fly(8, 9.5, claim=north(110)))


@either_model
def test_a_jump_just_after_a_gap_is_alerted(kind):
    crowd = kind().fly(0, 30).fly(50, 51).fly(51, 70, claim=north(110))
    assert "clean" not in kinds(crowd.run(), 51)
    assert states(crowd) == ["opened"]


def timed(receivers, seconds, error_s=0.0, kind=Crowd):
    """A crowd of which the nearest few timed the flight's first seconds."""
    crowd = kind()
    crowd.trust_clocks()
    crowd.clock_errors_s = np.arange(len(GRID)) * error_s
    for t in np.arange(0, seconds, 0.5):
        Stage.send(crowd, t, cruise(t), cruise(t), crowd.nearest(cruise(0), receivers))
    return crowd


def test_what_the_clocks_have_just_verified_is_not_convicted_by_one_odd_tally():
    crowd = timed(6, 10).fly(40, 45, truth=north(200)).fly(45, 60)
    assert "suspect" not in kinds(crowd.run())


@pytest.mark.parametrize(("seconds", "alerted"), [(0, True), (10, False)])
def test_two_clocks_that_agree_with_the_claim_overrule_the_fingerprint(seconds, alerted):
    crowd = timed(2, seconds).fly(10, 25, truth=north(450))
    crowd.run()
    assert bool(crowd.incidents) == alerted


@at_best
def test_a_gap_does_not_settle_what_arrival_times_disputed(crowd_of, best):
    crowd = timed(2, 5, error_s=1e-4, kind=crowd_of)
    crowd.model.clocks["vouched"] = T0
    verdicts = crowd.fly(35, 90).run()
    assert "clean" not in kinds(verdicts, 0, 60)
    assert kinds(verdicts, 70) == {best}


@pytest.mark.parametrize("bearing", [0.3, 2.0, 4.4])
@pytest.mark.parametrize(
    ("crowd_of", "best"),
    [(Taught, "clean"), (partial(Taught, spread_db=2), "clean"), (Crowd, "insufficient_coverage")],
)
def test_a_drag_off_is_not_clean_on_the_strength_of_where_it_was(crowd_of, best, bearing):
    def out_km(t):
        return 0.3 * max(t - 240, 0)

    def claim(t):
        return cruise(t - 300, out_km(t) * math.sin(bearing), out_km(t) * math.cos(bearing))

    sites = [near(east, north) for east in range(-500, 501, 90) for north in range(-500, 501, 90)]
    verdicts = crowd_of(sites).fly(0, 640, claim, lambda t: cruise(t - 300)).run()
    clean = [v for v in first(verdicts) if v["verdict"] == "clean"]
    assert len(clean) > 450 if best == "clean" else not clean
    assert all(out_km(v["time"] - T0) < v["resolution_km"] for v in clean)


@pytest.mark.parametrize(("km", "kind"), [(0, "insufficient_coverage"), (900, "suspect")])
def test_a_claim_with_no_altitude_is_judged_at_the_height_that_suits_it_best(km, kind):
    crowd = Taught(reach_km=410).fly(0, 120, claim=north(km))
    crowd._rows = [(*row[:3], int(row[3]) & ~(0xFFF << 36), *row[4:]) for row in crowd._rows]
    assert kinds(crowd.run(), 20) == {kind}


def test_receivers_that_have_learned_nothing_call_nothing_clean():
    crowd = Taught(state=RadioState.LEARNING)
    crowd.model.radios["gain_db"] = np.nan
    assert kinds(crowd.fly(0, 240).run()) == {"insufficient_coverage"}


def test_a_claim_that_outruns_any_airliner_is_not_clean():
    def fast(t):
        return near(-15 + 0.6 * t, 0)

    assert "clean" not in kinds(Taught().fly(0, 90, fast, fast).run())


@pytest.mark.parametrize(("km", "clean"), [(0, True), (75, False), (150, False)])
def test_receivers_along_a_coast_do_not_clear_a_mirror_image(km, clean):
    """No ring of rivals passes near the aircraft, 150 or 300 km from its claim."""
    coast = Taught([near(east, 0) for east in range(-400, 401, 20)])
    coast.model.cells.coverage["level_spread_db"] = 1.0
    verdicts = coast.fly(0, 120, north(km), north(-km)).run()
    assert ("clean" in kinds(verdicts)) == clean


def test_light_aircraft_with_weak_transmitters_get_no_incident():
    sky = h.Sky(1, 150)
    sky.add_receivers(40, 250)
    sky.remove_clocks()
    sky.add_traffic(70, 250)
    for east, north, heading, alt_m in sky.random.uniform(
        (-200, -200, 0, 1000), (200, 200, 360, 5000), (50, 4)
    ):
        sky.add_flight(h.straight(east, north, heading, 60, 100), alt_m=alt_m, power_db=-15)
    assert not h.score(sky).alerts


def test_a_false_low_altitude_does_not_misplace_the_aircraft():
    sky = h.Sky(1, 160)
    sky.add_receivers(25, 250)
    sky.remove_clocks()
    sky.add_traffic(40, 250)
    victims = sky.add_traffic(15, 180, start=80, alt_error_m=lambda _: -6500)
    for victim in victims:
        victim.claim = h.shifted(victim.course, h.step(200, 0))
    inside = inside_radius(h.score(sky).of(*victims))
    assert len(inside) > 500 and np.mean(inside) >= 0.95


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_a_fast_drag_off_among_few_receivers_is_not_clean_100_km_out(seed):
    sky = h.Sky(seed, 600)
    sky.add_receivers(14, 400)
    sky.remove_clocks()
    sky.add_traffic(30, 380)
    victims = sky.add_traffic(40, 300)
    for victim, turn in zip(victims, sky.random.uniform(0, math.tau, 40), strict=True):
        way = np.array([[math.cos(turn)], [math.sin(turn)]])
        victim.claim = h.shifted(victim.course, lambda t, w=way: 0.3 * np.maximum(t - 150, 0) * w)
    clean = h.clean(h.score(sky).of(*victims))
    assert len(clean) > 3000 and all(row["sent"].error_km < 100 for row in clean)


def test_most_honest_flights_are_clean_and_few_that_are_50_km_out():
    sky = h.Sky(1, 200)
    sky.add_receivers(30, 300)
    sky.remove_clocks()
    honest, victims = sky.add_traffic(50, 280), sky.add_traffic(25, 250)
    for victim, turn in zip(victims, sky.random.uniform(0, math.tau, 25), strict=True):
        victim.claim = h.shifted(victim.course, h.step(51 * math.cos(turn), 51 * math.sin(turn)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.6)
    assert len(h.clean(result.of(*victims))) < len(result.of(*victims)) / 20


def test_levels_clear_most_flights_along_a_coast_whose_cells_are_young():
    sky = h.Sky(1, 200)
    for _ in range(20):
        sky.add_receiver(*sky.random.uniform((-30, -300), (30, 300)))
    sky.remove_clocks()
    sky.add_traffic(80, 200)
    rows = [row for row in h.score(sky).verdicts if row["t"] > 60 and row["sent"].hearers >= 5]
    assert len(h.clean(rows)) > 0.567 * len(rows)


@pytest.mark.parametrize("seed", [505, 706])
def test_claims_106_km_out_are_not_clean_though_their_shadows_last(seed):
    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(25, 400):
        receiver.range_km, receiver.alt_m = sky.random.uniform((300, 20), (700, 3000))
    sky.remove_clocks()
    honest, victims = sky.add_traffic(50, 380, shadow_db=4), sky.add_traffic(25, 350, shadow_db=4)
    for victim in victims:
        turn = sky.random.uniform(0, math.tau)
        victim.claim = h.shifted(victim.course, h.step(106 * math.cos(turn), 106 * math.sin(turn)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.03)
    assert not h.clean([row for row in result.of(*victims) if row["sent"].error_km >= 100])


def test_aircraft_that_claim_their_own_image_across_a_line_of_receivers_are_not_clean():
    """They are 140 to 160 km out, which is between two rings of rivals."""
    sky = h.Sky(1, 150)
    for north_km in range(-300, 301, 30):
        sky.add_receiver(0, north_km)
    sky.remove_clocks()
    sky.add_traffic(60, 200)
    mirrored = []
    for east_km, north_km in sky.random.uniform((70, -150), (80, 150), (8, 2)):
        course, claim = (h.straight(side * east_km, north_km, 0, 220, 75) for side in (1, -1))
        mirrored.append(sky.add_flight(course, claim=claim))
    assert not h.clean(h.score(sky).of(*mirrored))
