# A late extension revived a raise that had expired

**Found by** a model tester, on real processes (`expired-raise-revives.py`). [An earlier fix](a-carried-expiry-hid-an-extension.md) caused it.

**How it showed.** 50,000 restored reservations were raised, and ran out at their carried expiry while no backup heard. Another edge took the bandwidth. After a second lost disk, 528 came back at the raised rate with a lost extension's expiry, and the link held 118%.

**Cause.** A restored raise took an extension if its incarnation's fence lasted long enough. But that incarnation had freed the raise at its expiry, so the fence no longer held it. Expiry is sliced, so in a large book the extension came before the lapse.

**Fix** (`lengthen` in `edge/extension.go`). An entry that has expired takes no extension on the strength of that fence. It lapses, and the loser is restored on its own terms.

**Test.** `TestAnExtensionRevivesNoRaiseThatHadExpired` fails without it.

**Cost.** Such a raise is undone, as any other that has lapsed is (`TestKnownIssueALateCopyUndoesTheRaiseOfAReservationThatHasLapsed`).
