# `apply --yes` replaced a link under a stranded film

**Found by** a model tester, on real processes.

**How it showed.** One change gave a fibre of 1 Gbps a new id without `was`, and sent a film of 600 Mbps over a link that was too narrow for it. The film stayed under the old id, and another edge booked 900 Mbps under the new one.

**Cause.** `apply` refused such a change only for reservations that follow no path, for frozen quota and for silent edges. It overlooked those that its own estimate called stranded.

**Fix.** The estimate now says on which links those would stay, and `apply` refuses to replace one. If the estimate is wrong, the film [keeps its room](../room-for-moved-traffic.md) under the new id all the same.

**Cost.** Such a change takes two steps.

**Test.** `TestApplyPutsNoNewLinkInThePlaceOfOneOnWhichItStrandsAReservation`.
