# Two machines both reached the position of a pairing

`twins.pml` found it, and the simulator then showed it on the code of 0.9.0. It was not tried on real processes.

**The history.** A leader filled a standby's new machine, and crashed without that frame. Its next process found the old machine's log in its tail, and paired with that one. When the leader died, the new machine took over with no break, and lacked all that had been confirmed since.

**Cause.** Home remembered the position that both logs had when they paired. Another machine with the standby's name could have got as far.

**Fix.** Home remembers the position of the frame that begins the pairing. The leader gives the pairing up if it turns to another shift before that frame is acknowledged. A resumed leader first writes one frame, so that no pairing is at the position of one that it has lost. That frame is the only cost.

**Tests.** `TestOfTwoMachinesWithOneNameOnlyThePairedOneTakesOver` ends in `unbacked-quota` without the fix. The model has a switch for each of the three rules, and only it shows the need for the last two singly.
