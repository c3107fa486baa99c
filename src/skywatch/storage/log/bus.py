"""Messages that are not stored. Any of them may be lost, repeated or overtaken."""

import asyncio
import secrets
from abc import ABC, abstractmethod
from collections import deque
from contextlib import AbstractAsyncContextManager
from typing import Final, NamedTuple, Self

MESSAGE_BYTES: Final = 8 << 20
INBOX_MESSAGES: Final = 4096
INBOX_BYTES: Final = 64 << 20
BULK: Final = ".bulk"
"""Ends a subject whose messages must not hold up others on the routes between servers.

Its subscribers fetch each from the sender's server, and so miss it if they cannot reach that one.
"""


class Message(NamedTuple):
    subject: str
    data: bytes
    reply: str = ""  # the subject to answer on


class Inbox:
    """A subscription's messages. When it is full, the oldest are dropped."""

    def __init__(self) -> None:
        self._messages: deque[Message] = deque()
        self._bytes = 0
        self._arrived = asyncio.Event()

    def put(self, message: Message) -> None:
        self._messages.append(message)
        self._bytes += len(message.data)
        while len(self._messages) > INBOX_MESSAGES or self._bytes > INBOX_BYTES:
            self._pop()
        self._arrived.set()

    def drain(self) -> list[Message]:
        return [self._pop() for _ in range(len(self._messages))]

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Message:
        while not self._messages:
            self._arrived.clear()
            await self._arrived.wait()
        return self._pop()

    def _pop(self) -> Message:
        message = self._messages.popleft()
        self._bytes -= len(message.data)
        return message


class Bus(ABC):
    """With `redundant`, two servers are used at once: repeats are the rule, but a failure of one
    server or of one link causes no pause. Otherwise it causes a pause of about half a second.
    """

    @property
    @abstractmethod
    def connected(self) -> bool:
        """Whether it reaches as many linked servers as a majority, in half the failure domains."""

    @property
    def has_just_lost_a_datacenter(self) -> bool:
        """Whether the last server of one has fallen silent within about two seconds."""
        return False

    @abstractmethod
    async def reaches(self, machine: str) -> bool:
        """Whether that machine answers a knock, even if its server is dead.

        For one that only computes, the machine whose server it uses stands in.
        """

    @abstractmethod
    async def is_cut_off(self) -> bool:
        """Whether it is not connected, and processes on other machines may be.

        They cannot be unless two failure domains, or enough servers for that, are out of its reach.
        """

    @property
    @abstractmethod
    def slow(self) -> bool:
        """Whether this process's machine is much slower than the others."""

    @property
    @abstractmethod
    def round_trip_s(self) -> float:
        """To the furthest data centre within reach, as measured. Add it to a wait for an answer."""

    @abstractmethod
    async def publish(
        self, subject: str, data: bytes, *, reply: str = "", redundant: bool = False
    ) -> None:
        """Never waits for the network."""

    @abstractmethod
    def subscribe(
        self, subject: str, *, redundant: bool = False
    ) -> AbstractAsyncContextManager[Inbox]:
        """In a subject, `*` stands for one word between dots, and a final `>` for any number."""

    async def request(
        self, subject: str, data: bytes, timeout_s: float, at: str = "", *, insist: bool = False
    ) -> bytes:
        """The first answer. Raises TimeoutError if there is none.

        Name the answerer's machine as `at` to keep a bulky answer off the routes between servers.
        The wait then also ends as soon as its whole data centre falls silent.
        With `insist` it is repeated if a broken connection may have lost it, or its answer.
        """
        reply = f"reply.{secrets.token_hex(8)}"
        async with asyncio.timeout(timeout_s), self.subscribe(reply) as inbox:
            await self.publish(subject, data, reply=reply)
            return (await anext(inbox)).data
