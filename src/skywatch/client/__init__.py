"""An operator's client. It fails over between gateways, and loses and repeats nothing.

client = Client(["https://a:8443", "https://b:8443"], token)
async for alert in client.alerts(Path("alerts.cursor")):
    handle(alert)
"""

from skywatch.client.client import Client, RefusedError
from skywatch.client.events import Event

__all__ = ["Client", "Event", "RefusedError"]
