# The client waits 135 s for a replay from a frozen gateway

Open. Found by an independent test of recent fixes. With the first of three gateways frozen, `Client.request` listed incidents from the next after 15 s, but had
no replay after 45 s. The client promises to leave a dead or silent gateway.

Commit 688b043 raised a replay's limit from 15 s to 135 s, since a gateway may queue one for two minutes. A frozen gateway's kernel still accepts the
connection, and nothing tells that from a queue.

Script: tests/finds/clients/replay-waits-on-frozen-gateway.py.
