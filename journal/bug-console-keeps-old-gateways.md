# An open console never learns of new gateways

Open. An independent test of the console in Chromium, over HTTPS, found it.

**Promise.** The console moves to another gateway if its own fails.

**Trigger.** While it is open on m3, `machines add` brings m4 and `machines remove` takes m2, which had the other gateway. `status` passes. Then m3's gateway is killed.

**Got.** "Connection lost" 20 s later, with two gateways alive. It is no false all-clear.

**Cause.** main.js reads `/v1/operator` once, when the page loads. So it also keeps the region that it first drew.

**Control.** If the page is reloaded before the kill, it moves.

`tests/finds/field/console-keeps-old-gateways.py` shows it.
It has shown once. A second run, on three cores, was stopped after 280 s, before it reached the kill; why it was slow is not known.
