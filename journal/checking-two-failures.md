# An independent test of two failures

**The question for real machines.** [Any two machines may fail](any-two-machines.md), and verdicts are to be on time again 20 s after the second. Every run of that so far shared a few busy cores, or had 50 receivers.
Does it hold with a real load, with real losses of power, and with data centres 20 to 80 ms apart? One machine cannot say, since the survivors there get the cores of the dead.
Six machines of four cores are the fewest that the promise covers. Three more are for a second fault beside one machine that is down.
