"""An event loop whose clock jumps to the next timer, and whose processes can be frozen."""

import asyncio
import contextvars
import selectors

_PROCESS = contextvars.ContextVar("process", default=None)


class _Selector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task is waiting for ever"
        self.now += timeout
        return []


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._clock = _Selector()
        super().__init__(self._clock)

    def time(self):
        return self._clock.now

    def call_soon(self, callback, *args, context=None):
        return super().call_soon(self._unless_frozen, callback, args, context=context)

    def call_at(self, when, callback, *args, context=None):
        timer = super().call_at(
            when, self._unless_frozen, callback, args, lambda: timer.cancelled(), context=context
        )
        return timer

    def run_in_executor(self, _executor, function, *args):
        """Threads would not repeat with the seed, so `to_thread` runs in line."""
        future = self.create_future()
        future.set_result(function(*args))
        return future

    def _unless_frozen(self, callback, args, cancelled=bool):
        process = _PROCESS.get()
        if process and process.frozen:
            process.deferred.append((callback, args, cancelled, contextvars.copy_context()))
        elif not cancelled():
            callback(*args)


class Process:
    """A task, and all the tasks and timers that it starts."""

    def __init__(self, main):
        self.frozen = False
        self.deferred = []
        context = contextvars.copy_context()
        context.run(_PROCESS.set, self)
        self.task = asyncio.get_running_loop().create_task(main, context=context)

    def freeze(self):
        self.frozen = True

    def thaw(self):
        self.frozen = False
        deferred, self.deferred = self.deferred, []
        for callback, args, cancelled, context in deferred:
            self.task.get_loop().call_soon(
                lambda c=callback, a=args, off=cancelled: off() or c(*a), context=context
            )

    def kill(self):
        self.task.cancel()
        self.thaw()
