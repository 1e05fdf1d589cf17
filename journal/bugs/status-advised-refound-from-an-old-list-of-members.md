# Status advised `refound` from an old list of members

**Found by** a model tester, with `advice-refounds-after-a-long-cut.py` and `advice-refounds-a-steward-that-has-moved.py`.

**How it showed.** A steward had replaced its members, and led beyond a cut. On the other side, `status` named only the former members, and advised `refound` if those were gone. They were, and the link was then booked to 180%.

**Cause.** Three branches of the advice named the silent nodes that may have replaced the members, and three did not. One of those three had just gained its `refound`, [for old copies beside a dark member](status-advises-attesting-an-old-copy.md).

**Fix** (`leaderless` in `operator/problems.go`). Every advice to refound first names those nodes, or the first eight and a count of the rest.

**Test.** `TestStatusNamesEveryPossibleSuccessorBeforeItAdvisesRefounding` tries every state of three members, and fails in 60 of its 128 without the fix. Both scripts hold.

**Beside steward machines.** A second model tester got "No replica is left", and 180% again, while edges still hosted the steward beyond a cut (`advice-ignores-edges-beside-steward-machines.py`).
The machines were draining, or had just been added, and the advice counted only machines as hosts. It now names every silent node, machines first. `TestStatusNamesSilentEdgesBesideStewardMachinesWhenItAdvisesRefounding` fails without that.

That made status name running edges in a fleet of over 64, which a third model tester found (`status-names-running-edges-as-silent.py`). Status asks only that many of those that another steward hears, and took the unknown health of the rest for silence.
Leaving those edges out was tried and undone: a fourth tester then got "No replica is left" while five of them led the steward beyond a cut (`status-omits-cut-off-members.py`).
Naming too many is the safer error. It is open, and `TestKnownIssueStatusAdvisesReconnectingEdgesThatItHasNotAsked` shows it. Asking every edge would cure both, and was not built.

**Cost.** The advice is longer, and names any dead edge.
