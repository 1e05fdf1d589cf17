# An edge that came back from draining took the original's grants

A model tester found it on real processes, as two holes in the fix of [new-node-heeds-the-original.md](new-node-heeds-the-original.md). Its script was lost, and the simulator shows both.

**How it showed.** A steward's only member was cloned while an edge was draining and out of reach. The edge was put to use again, heeded the original, and 175% of a link was booked.

**Cause.** A run that is checked in hears only statements, which did not say how many voters the steward has. So the node guessed whether to ask the others for bars.
It counted the plan's steward machines, although the original is alone whatever the plan says. And it asked only if this process had seen the plan change, so a restart forgot that it must.

**Fix.** A statement says whether its leader is the only voter. Every process asks before it takes the first that does, and again after such a plan. Both guesses are gone.

**Test.** Both cases of `TestANodeThatComesBackAsksBeforeItTakesALoneMembersStatement` fail without the fix.

**Cost.** A statement has one more byte, in protocol 4, which no release speaks yet. With one steward machine, a process that restarts gets its first refill a round trip later, or a second later while a node that it asks is dark. It admits from its quota meanwhile.
