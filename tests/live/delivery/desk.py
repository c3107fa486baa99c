"""A dispatcher with no logs, which is also rebuilt from what it saves, as a successor would be."""

from msgspec.structs import replace

from skywatch.formats.spells import whole_spells
from skywatch.formats.steps import Position, decode_step, encode_step
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.steps import DispatcherStep, advance
from skywatch.offline.dispatching import BothLoops
from tests.live.delivery.outcomes import OPERATORS

REGIONS = Regions(OPERATORS)


class Desk:
    def __init__(self):
        self.dispatching, self.rebuilt, self.steps = BothLoops(Dispatcher()), Dispatcher(), []
        self.now = 0.0

    @property
    def state(self):
        return self.dispatching.alerting.state

    @property
    def notices(self):
        return [each for step in self.steps for each in step.notices]

    @property
    def spells(self):
        return whole_spells(each for step in self.steps for each in step.spells)

    def take(self, outcome, behind_s=0.0):
        """Returns the step that it saves."""
        self.now = outcome.issued
        self.dispatching.take(outcome, REGIONS.route(outcome))
        self.dispatching.review(self.now, self.now - behind_s)
        step = self.dispatching.step(self.now, Position(0, []))
        step = decode_step(encode_step(step), DispatcherStep)
        advance(self.rebuilt, step)
        assert self.rebuilt == self.state
        self.steps.append(step)
        return step

    def fail_over(self):
        checkpoint = encode_step(replace(self.steps[-1], state=self.state))
        self.dispatching = BothLoops(decode_step(checkpoint, DispatcherStep).state)

    def described(self):
        return [self.state.areas.describe(name, self.now) for name in self.state.areas.events]

    def told(self, operator="west"):
        return [(n.event.kind, n.event.state) for n in self.notices if operator in n.seqs]
