# A clone that had been cut off founded an added steward again

A model tester found it on real processes (`early-clone-founds-again.py`). It was a regression of [the fix for growth](growth-with-one-machine-stops-renewals.md).

**How it showed.** A clone of the only steward machine started, cut off. An `apply` added a steward, which the original founded. The clone then got the network and founded it too, with empty books: 160% of the link was booked.

**The invariant.** A lone founder may skip the canvass only if every node took the bar of its `core-s1` before it heard of the steward. Only such a bar is extended.

**Cause.** It skipped the canvass whenever its process was older than the order. The clone's was, but its bar was not.

**Fix.** It canvasses for any steward that was in its plan when its `core-s1` last recovered. That canvass waits for every node's plan, so it knows all that any node had heard of. The clone then meets the edge's witness, and gives up its replica. The steward needs `refound`.
Any lone founder that canvasses now asks for a bar above the term of its `core-s1`, since the original may have begun near that.

**Test.** `TestACloneThatWasCutOffDoesNotFoundAnAddedStewardAgain` fails without the fix.

**Cost.** None in plain use, where `core-s1` orders a steward only after it has recovered. No format changes.
