import pytest

from skywatch.client.events import Event, read_events

SENT = b': ok\nid: 7\n\nevent: alert\nid: 8\ndata: {"a": 1}\n\n'
SENT += b": stalled\n\nevent: alert\nid: 9\ndata: 2\n"


@pytest.mark.parametrize("size", [1, 2, 5, len(SENT)])
async def test_events_are_whole_wherever_the_connection_cuts_them(size):
    async def chunks():
        for start in range(0, len(SENT), size):
            yield SENT[start : start + size]

    assert [event async for event in read_events(chunks())] == [
        Event("comment", "7", b"ok"),
        Event("alert", "8", b'{"a": 1}'),
        Event("comment", None, b"stalled"),
    ]
