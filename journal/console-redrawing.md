# A console that can be clicked during jamming

## The problem

The list replaced a card whenever its content changed. During jamming that was every second, so a
press and its release often met different elements: one click in eight was lost, and the keyboard's
focus with it. Buttons also came and went, so the second click of a double click on Acknowledge landed
on Dismiss.

## What was done

There were three causes, and each needed its own cure.

| cause | cure |
| --- | --- |
| Elements were replaced. | Every frame is drawn by Preact, which changes only what differs. It is 11 kB with no build step, and its `h` has the shape of the helper that the views already used. It replaced our own keyed list and each page's change detection. Only Preact was built. |
| Things moved under the pointer. | Cards have a fixed height, buttons a fixed place, and the order holds while the pointer is over the panel. The strip of new incidents has its room reserved, and banners push only the map. |
| A button changed its meaning. | Acknowledge stays, greyed. A click whose `detail` is over 1 is ignored. |

The test holds the button down for 0.5 s, eight times, while an aircraft joins the event every 0.2 s
and a new card arrives. All eight clicks count.

An event's mark was first going to be worked out from its members' marks. That fails both ways: one
acknowledged aircraft would acknowledge the event, and a long event would turn new again once its
marked members had aged out. So an event has a mark of its own.

## Reloading when the gateway is down

The page's files come from one gateway, so no script can help a reload. Moving the tab to another
gateway's address would work everywhere, but must pass the token through the address, and is too late
if the gateway dies just before the reload. A service worker with a copy of the files has neither flaw.
Browsers allow it only over HTTPS and on loopback, so a gateway served in the clear to
other machines goes without.

With a real cluster's first gateway frozen, a mark took 6.1 s and a reload 11.4 s, since each request
waited for the silent gateway again. A gateway that fails any request now goes to the back of the list.
The same trial then gave 5.6 s and 5.4 s. A mark still waits out one request's 5 s, if it is made
before the stream has noticed the silence.
