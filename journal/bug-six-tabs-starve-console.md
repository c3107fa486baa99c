# Six tabs of the console show no new incident once the other gateway dies

Open. An independent test of the console in Chromium found it.

**Trigger.** One browser has six tabs open on one of two gateways. The other gateway is killed, and then three aircraft jump.

**Got.** For all 40 s no tab showed an incident, though their own gateway was well. Each said "Alerts are delayed", so it is no false all-clear.
With no fault at all, a seventh tab says "No gateway is answering. Check this computer's connection."

**Cause.** A browser keeps at most six HTTP/1.1 connections to one address, and each tab's verdict stream holds one for good. Every other request then
waits behind them, times out, and depends on another gateway.

**Control.** With five tabs, each shows the three incidents and is live.

`tests/finds/field/six-tabs-starve-console.py` shows it.
