# Ending a refounding's fence: a dead end, and a needless word

Found by model testers: `unfit-keep-leaves-no-way-out` in the `fences` cases, and `kb13c-ended-fence-needs-every-fence` in the `known` cases.

**An order that could not be carried out was taken.** 600 Mbps were to be kept on a link of 500. The check counted a fence of unknown amount as room, the doubt ended, and `status` then named no command.
The edge now refuses when its own reservations exceed the link, and says by how much. It cannot see what other edges hold, so an order can still stand. `status` now shows that as a problem of its own, with the three ways out.

**A doubt that had been ended still called for `--every-fence`.** Any recent incarnation that began in doubt made the refounding's fence an earlier one. One whose predecessors an operator has settled no longer counts.
The tester's sketch read that from the positions in the ancestry. The log now has the [word](../endings.md) itself, which says so directly.

`TestRestoredReservationsThatExceedARefoundedLinkAreNotKept` and `TestADoubtThatAnOperatorEndedMakesNoLaterFenceAnEarlierOne` failed before. `TestStatusTellsOfAnOrderThatStandsAndACopyThatIsUnread` covers the advice.
