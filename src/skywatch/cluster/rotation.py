"""Gives every machine a new key and certificate, and storage a new password, while all run.

All admit the new before any uses it, and all use it before any refuses the old. So it can stop
anywhere, and be run again. The layout names the newest run, and neither the registry nor any
machine takes a step from another. See journal/credentials.md.
"""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial
from typing import Final

from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.cluster import edits
from skywatch.cluster.access import StoredRegistry, majority_answers
from skywatch.cluster.config import Config, Layout, Machine
from skywatch.cluster.planning.certificates import Authority, key_id_in
from skywatch.cluster.planning.changes import with_keys
from skywatch.cluster.planning.folders import new_password
from skywatch.cluster.supervision.control import read_status
from skywatch.cluster.supervision.credentials import OVERTAKEN, Standing, Step
from skywatch.cluster.supervision.peers import Supervisors

_ANSWER_S: Final = 15.0
_SETTLE_S: Final = 120.0
_RELOAD_S: Final = 1.5  # more than a server takes to act on its signal
_LOOK_S: Final = 0.3


def _also(layout: Layout, *more: Mapping[str, str]) -> Layout:
    """Keys that an interrupted run left stay, since they may still have connections."""
    keys = {
        name: sorted({*layout.keys.get(name, ()), *(each[name] for each in more)})
        for name in more[0]
    }
    return with_keys(layout, keys)


class Rotation:
    def __init__(
        self,
        config: Config,
        registry: StoredRegistry,
        peers: Supervisors,
        say: Callable[[str], None],
    ) -> None:
        assert registry.layout, "the first entry holds one"
        self._config, self._registry, self._peers, self._say = config, registry, peers, say
        self._machines, self._run = registry.layout.known_machines, 0

    async def trust(self, authority: Authority) -> None:
        """A machine that does not answer is left out, or a dead one could never be replaced."""
        own, step = self._config.own_machine, Step(trust=authority.pem)
        await self._ask(own, step)
        for machine in (each for each in self._machines if each.name != own.name):
            try:
                await self._request(machine, step)
            except SkywatchError as error:
                self._say(f"{error}. If it returns, run this again.")

    async def run(self, authority: Authority) -> None:
        await self._begin()
        await self._ask_all(Step(trust=authority.pem))
        await self._until_ready()
        password = new_password()
        standings = await self._ask_all(Step(make_key=True, admit=password))
        certificates = {
            machine.name: authority.certify(machine, standing.next_key or b"")
            for machine, standing in zip(self._machines, standings, strict=True)
        }
        new = {name: key_id_in(certificate) for name, certificate in certificates.items()}
        await self._admit(lambda now: _also(now, self._in_use(standings), new))
        self._say("Every machine admits the new keys and password.")
        for machine in self._machines:
            await self._ask(machine, Step(certificate=certificates[machine.name], use=password))
        await asyncio.sleep(_RELOAD_S)
        self._say("Every machine uses them.")
        # A refusal closes connections. Passwords go first, one server at a time, so that no node
        # loses two at once. Its new ones have its new key, so an old key then closes only routes.
        for machine in self._machines:
            await self._ask(machine, Step(use=password, only=authority.pem))
            await asyncio.sleep(_RELOAD_S)
            await self._until_ready()
            self._say(f"{machine.name} refuses the old password.")
        for name, key in new.items():
            await self._admit(partial(with_keys, keys={name: [key]}))
            await self._until_ready()
            self._say(f"The old key of {name} is refused.")
        # Until now, whoever had an old key could have a machine admit more.
        await self._ask_all(Step(use=password, only=authority.pem))
        await self._admit(lambda now: replace(now, version=now.version + 1, rotation=0))

    async def _begin(self) -> None:
        """Overtake every other run, and let in any machine that one has shut out."""
        in_use = self._in_use(await self._ask_all(Step()))

        def begun(layout: Layout) -> Layout:
            layout = _also(layout, in_use if layout.keys else {})
            return replace(layout, rotation=layout.version)

        self._run = (await self._admit(begun)).rotation

    def _in_use(self, standings: list[Standing]) -> dict[str, str]:
        return {m.name: each.key for m, each in zip(self._machines, standings, strict=True)}

    async def _admit(self, edit: Callable[[Layout], Layout]) -> Layout:
        """Returns once every machine, and its storage, goes by the edited layout."""

        def change(layout: Layout) -> Layout:
            if self._run and layout.rotation != self._run:
                raise SkywatchError(OVERTAKEN)
            if {*layout.known_machines} != {*self._machines}:
                raise SkywatchError("the machines have changed meanwhile: run this again")
            return edit(layout)

        async with majority_answers(self._config):
            layout = (await self._registry.edit(lambda now: edits.rearrange(now, change))).layout
        assert layout
        for _ in range(round(_SETTLE_S / _LOOK_S)):
            if all(each.layout_version >= layout.version for each in await self._ask_all(Step())):
                return await asyncio.sleep(_RELOAD_S, layout)
            await asyncio.sleep(_LOOK_S)
        raise SkywatchError("a machine's storage is not running: run this again once it is")

    async def _until_ready(self) -> None:
        deadline = asyncio.get_running_loop().time() + _SETTLE_S
        while not (status := await asyncio.to_thread(read_status, self._config)).ready:
            if asyncio.get_running_loop().time() > deadline:
                raise SkywatchError(f"run this again once `status` passes: {status.problems[0]}")
            await asyncio.sleep(_LOOK_S)

    async def _ask_all(self, step: Step) -> list[Standing]:
        return [await self._ask(machine, step) for machine in self._machines]

    async def _ask(self, machine: Machine, step: Step) -> Standing:
        try:
            return await self._request(machine, step)
        except SkywatchError as error:
            if OVERTAKEN in str(error):
                raise
            raise SkywatchError(
                f"{error}. Every machine must take part: start, replace or remove it, "
                "and run this again"
            ) from error

    async def _request(self, machine: Machine, step: Step) -> Standing:
        if step != Step():  # which only looks
            step = replace(step, rotation=self._run)
        try:
            async with asyncio.timeout(_ANSWER_S):
                return await self._peers.request(machine, "POST", "/credentials", Standing, step)
        except TimeoutError as error:
            raise SkywatchError(f"{machine.name} does not answer") from error
