# A machine that was cut off behind a TCP proxy kept its feeders

Found by an independent test of [a fix](sent-on-feeder-loses.md). Three machines each ran behind a port forwarder, and one was cut off. Its ingest node still had its feeder
30 s later, where dc5d1df sent it away after 0.6 s. Any connection that opened was taken as proof that its machine was in reach, and a forwarder opens them all.

Between machines, the TLS handshake must now complete too. The feeder was then sent away after 1.7 s, within the promised 3. The cost is that two frozen servers there look like a
cut, as they did before. A firewall that rejects connections still looks like dead servers, so the node keeps its feeders, whose frames are late but not lost.

A cut-off node has since come to [keep its feeders anyway](sent-on-feeder-loses.md). All that such a firewall now changes is that it takes new ones too.

Test: `test_a_proxy_that_takes_the_connection_does_not_put_its_machine_in_reach` in tests/storage/log/test_store.py.
