# Growing a cluster with one steward machine stopped renewals

A model tester found it on real processes. It was a regression of a fix in [new-node-heeds-the-original.md](new-node-heeds-the-original.md).

**How it showed.** An `apply` added edges, a link and a steward, and routed an old path over that link. Until every new edge had started, the steward had no leader, and the path's renewals were rejected as `catching_up`.
`status` said that the machine had rebooted or been moved, and advised `attest`.

**Cause.** So that a clone and its original would not both found the steward, the founder canvassed every active node, as it does after a reboot. Nodes that the same `apply` adds cannot be running yet. A dead edge did the same.

**Fix.** That canvass is undone. A node that adopts such a plan extends its bar for `core-s1` to the added steward, and the founder begins in the term of its own `core-s1`.
The clone's canvass has barred the original's term already, so nobody heeds what that one founds. New nodes learn the bar by their inquiry, and so need not wait for each other.

| Option | Verdict |
| --- | --- |
| Leave the added nodes out of the canvass | A dead edge, or one that an earlier `apply` added, would still stop the steward. |
| Wait a second for dark nodes | Each copy would finish a canvass of its own side. |

**Tests.** `TestALoneMemberFoundsAnAddedStewardWhileNodesAreDark` fails without the fix. `TestTheOriginalOfALoneMemberDoesNotFoundAnAddedStewardToo` fails if the canvass is only undone.

**Cost.** Each node logs one more bar for each added steward. One that hears of the plan only after a later bar may ask for too much, and the steward then canvasses once more. No format changes.
