# A machine that is cut off behind a TCP proxy keeps its feeders

Open. Found by an independent test of recent fixes. Three machines ran with `--listen`, each behind a port forwarder. One was cut off from the others, which
kept their majority. Its ingest node still had its plain Beast feeder 30 s later; commit dc5d1df sent it away after 0.6 s. A cut-off node promises to send feeders away after 0.8 s. What a feeder with
one connection hears is held, and gets no verdict for as long as the cut lasts.

Since commit 0cff72b, `is_cut_off` takes any accepted or refused TCP connection to a storage port as proof that its machine is in reach. A forwarder accepts
whatever has become of the path beyond it. The node hears no other, so neither of the other two reasons to refuse feeders applies.
docs/ingest.md names a rejecting firewall as a limit, but no proxy.

Script: tests/finds/clients/cut-off-behind-proxy-keeps-feeders.py.
