# A class's limit was treated as if it were its whole link

**Found by** a model tester, on real processes of 0.9.0. Reading the code then gave the last row.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A limit of 10% was `LINK_FULL` at 90%, with one busy edge and 19 idle ones. | Cushions within the limit were 1% of the whole link. | A cushion is sized by the narrowest share that it lies on. |
| `check` found nothing thin, where 16 edges shared a limit of 400 Mbps. | It looked only at whole links. | It lists thin limits too, each with its class. |
| A link with classes could turn requests away as full from about 94%. | The steward counted the cushions, which are 2% of the link, as reserved. | They no longer count toward calling a link full, or past the promised fill. |

**Cost.** A class that has a limit, and another class after it, has a smaller cushion within that limit. The cushion of the first class is as it was.

**Tests.** `TestCheckNamesAThinClassLimit`, `TestIdleCushionsLeaveAClassItsLimit` and `TestCushionsDoNotMakeALinkFull`.
