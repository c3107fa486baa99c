"""What a cluster's dispatcher does, for the outcomes of one recording."""

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.routes import Routes
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.jamming import JamWatch


class Dispatching:
    def __init__(self) -> None:
        self.deliveries: list[Delivery] = []
        self._notices: list[Notice] = []
        self._state, self._watch, self._now = Dispatcher(), JamWatch(), 0.0

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        state, watch, self._now = self._state, self._watch, outcome.issued
        self.deliveries += state.dispatch(outcome, routes)
        watch.take(outcome, routes)
        self.deliveries += watch.look(state, self._now, self._now)[1]
        self._notices += state.review(self._now, respites=watch.respites)

    def finish(self) -> list[Notice]:
        """Ends the area events that go on, and returns every notice."""
        return self._notices + self._state.end_events(self._now)
