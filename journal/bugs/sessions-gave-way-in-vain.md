# Sessions gave way in vain, and a refused one renewed

Found by chaos and a model that went through the known issues, in [the refused work](../the-refused-work.md).

| When | Cause |
| --- | --- |
| Across an election | The choice of who goes was tight only as a whole, and the new leader chose the rest afresh. |
| An edge that led its steward crashed | Both the choice and the edge's copy of it went with the process. |
| A class limit bound a member of a more important stream, at feature version 5 | Every bound that lacked room began a cut, even where another bound's choice had made the room. |
| A new leader's first statement was overtaken | It had no relief, and passed for fresh, so a refused session renewed. |

**Fix.** An edge lists with each lot how much an earlier leader has chosen, and keeps the choice in the boot mark unless over 32 sizes have yet to go. Only the bound that chooses begins a cut. No line ends a relief while its link drains.

**Cost.** The first two add a field each, and so need feature version 7.

**Test.** `TestNoSessionGivesWayInVainAcrossAFault`, `TestAChoiceOutlastsTheCrashOfAnEdgeThatLeads`, `TestARiderDoesNotGiveWayForALimitThatOthersMakeRoomUnder` and `TestAStatementWithNoReliefEndsNoRefusalWhileTheLinkDrains`.
