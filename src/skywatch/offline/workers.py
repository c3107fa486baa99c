"""Objects that live in processes of their own, and the large values that pass between them."""

import contextlib
import gc
import os
import pickle
import resource
import select
import signal
import traceback
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from multiprocessing import connection, get_context
from pathlib import Path
from typing import Any, Concatenate, Final, Generic, ParamSpec, Self, TypeVar

from skywatch.base.children import die_with
from skywatch.base.errors import SkywatchError

_T = TypeVar("_T")
_R = TypeVar("_R")
_P = ParamSpec("_P")
_STOPS: Final = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_spare: Final = defaultdict[str, list[tuple[int, int, int]]](list)
"""The descriptors of parcels that have gone, by purpose. Fresh pages are slow to get."""


class Parcel(Generic[_T]):
    """A value in shared memory, which any worker may put, once. Getting it waits for that.

    It lasts as long as the object does in the process that made it. Then the next with the same
    `purpose` takes over its memory.
    """

    def __init__(self, purpose: str = "") -> None:
        try:
            descriptors = _spare[purpose].pop()
        except IndexError:
            descriptors = os.memfd_create("parcel"), *os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._value, self._bell, _ = (Path(f"/proc/{os.getpid()}/fd/{n}") for n in descriptors)
        weakref.finalize(self, _put_by, purpose, descriptors)

    def put(self, value: _T) -> Self:
        with self._value.open("r+b") as file:
            pickle.dump(value, file, pickle.HIGHEST_PROTOCOL)
            file.truncate()
        self._bell.write_bytes(b"!")
        return self

    def get(self) -> _T:
        with self._bell.open("rb", 0) as bell:
            (waiting := select.poll()).register(bell, select.POLLIN)
            waiting.poll()
        with self._value.open("rb") as file:
            value: _T = pickle.load(file)
        return value


def _put_by(purpose: str, descriptors: tuple[int, int, int]) -> None:
    with contextlib.suppress(BlockingIOError):
        os.read(descriptors[1], 1)
    if not purpose:
        os.ftruncate(descriptors[0], 0)
    _spare[purpose].append(descriptors)


class Workers:
    """They are forked at once, so make them before any thread. Signals are left to the parent."""

    def __init__(self, count: int) -> None:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # three a parcel
        context, self._processes = get_context("fork"), []
        self._calls: dict[Any, deque[tuple[list[Any], object]]] = {}  # by line, until answered
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOPS)
        try:
            for _ in range(count):
                line, far_end = context.Pipe()
                process = context.Process(target=_serve, args=(os.getpid(), far_end), daemon=True)
                with far_end:
                    process.start()
                self._processes.append(process)
                self._calls[line] = deque()
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        self._vacant = iter(self._calls)

    def house(self, make: Callable[_P, _T], *args: _P.args, **kwargs: _P.kwargs) -> "Worker[_T]":
        """Make an object in the next process that has none."""
        self.send(line := next(self._vacant), (make, args, kwargs))
        return Worker(self, line)

    def send(self, line: Any, call: object) -> Callable[[], Any]:
        self._calls[line].append((answer := list[Any](), call))
        with _noticing_deaths():
            line.send(call)

        def result() -> Any:
            while not answer:
                self._listen()
            return answer[0]

        return result

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()

    def _listen(self) -> None:
        """To all of them, since any may be waiting for the parcel of one that has failed."""
        lines: list[Any] = connection.wait(self._calls)
        for line in lines:
            with _noticing_deaths():
                answer = line.recv()
            if isinstance(answer, Exception):
                raise answer
            self._calls[line].popleft()[0].append(answer)


class Worker(Generic[_T]):
    def __init__(self, workers: Workers, line: Any) -> None:
        self._workers, self._line = workers, line

    def call(
        self, method: Callable[Concatenate[_T, _P], _R], *args: _P.args, **kwargs: _P.kwargs
    ) -> Callable[[], _R]:
        """Gives a function that waits for the result, and raises any worker's error meanwhile.

        Calls run in order. The parcels among the arguments last until this one has returned.
        """
        return self._workers.send(self._line, (method, args, kwargs))


@contextlib.contextmanager
def _noticing_deaths() -> Iterator[None]:
    try:
        yield
    except (EOFError, OSError) as error:
        cause = "a scoring process was killed, as when the machine is short of memory"
        raise SkywatchError(cause) from error


def _serve(parent: int, line: Any) -> None:
    die_with(parent)
    gc.freeze()
    resident: list[Any] = []
    while True:
        function, args, kwargs = line.recv()
        try:
            answer = function(*resident, *args, **kwargs)
            if not resident:
                resident, answer = [answer], None
        except Exception as error:
            error.add_note(traceback.format_exc())
            answer = error
        line.send(answer)
