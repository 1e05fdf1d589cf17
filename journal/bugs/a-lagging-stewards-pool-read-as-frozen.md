# A steward's pool read as frozen until it heard of a lower capacity

**Found by** repeating `verify/e2e` on a busy machine. `TestRacingAppliesEachTakeEffectWhollyOrSayNot` failed in 7 runs of 180.

**How it showed.** An `apply` that lowered a link just after another had done so asked whether to go on, because quota "may be frozen". Every node was healthy.

**Cause.** A steward that has yet to hear of a lower capacity may still grant up to the old one, so status counts all of that as held. It showed the part that no edge had, 6.25 Gbps of 10, as frozen.
The API defines frozen as held by silent edges, or fenced.

**Fix** (`describeLink` in `operator/link.go`). That part is slack, since it returns by itself. The excess is unchanged, so an operator still waits before reducing the real link.

**Test.** `TestAStewardThatHasYetToHearOfALowerCapacityShowsNothingAsFrozen` fails without it. The unchanged test of racing applies passed 320 runs of 320.

**Wrong guess.** A question to the steward was thought to have timed out under load. The failed runs took no longer than the others.

**Cost.** None.
