# An Rx call that ended on a fenced edge got an abort

**Found by** a model that reviewed Rx.

**How it showed.** A peer ended a call at the second gateway, and the first then told it to abort that call.

**Cause.** A gateway marks such a release by renaming the group in the same batch. An overdrawn edge rejected the renaming, so the release went unmarked and looked like an operator's.

**Fix.** From feature version 7, an edge that is catching up takes a renaming if the next part releases that reservation and no link's use changes. It takes no quota, and the answer and the event say `unconfirmed`.

**Considered.** Holding the release until the mark is taken would keep the link overdrawn. Marking by the order of the two releases would let an operator's batch pass for a gateway's, and its call run unbooked.

**Cost.** One exception to the rule that a batch does what its parts would.

**The same on other edges.** One with no trusted clock, or with no memory or disk for new ids, also refused the renaming. It now takes it. The batch frees more than it takes, and needs no quota.
Without a trusted clock, the revision moves one step past the last, or past any that were lost. Dating it by that clock could have put it far ahead.

**What remains.** Three edges still release unmarked. One with no space even to renew keeps what is left for ends. One that awaits the current topology cannot name the reservation's links. And one whose doubted clock may be past the expiry must not show the reservation as live.
Nothing is lost or overbooked. A `Release` would have to carry a note, which is a new field of the API and the log.

**Tests.** `TestABatchRenamesAGroupOnAnOverdrawnLinkOnlyAsItReleasesItsOnlyMember` and `TestABatchRenamesAGroupAsItReleasesOnAnEdgeWithNoTrustedClockOrNoRoom`.

**A second reading.** It holds through real gateways: three calls that ended at the second, on a fenced edge, were released with the mark, and drew no abort.
It holds for a doubted clock too. Five calls ended there on a cut-off edge whose clock was a minute fast. They drew an abort before the change, and none after it. They stayed ended through a kill, and through a lost disk once the backups had heard.
On a full disk, 19,484 reservations were renamed to groups of 128 bytes and released. None was refused, and none came back after a loss of power.

**Since then.** [A note on Release](../a-note-on-release.md) has replaced this exception and its tests, and closed what remained.
