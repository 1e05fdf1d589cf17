# A raise of `max_ttl` revived a released reservation

Found by a model that read [the limits of lasting tombstones](../lasting-tombstones.md#limits), and then shown in the simulator.

**How it showed.** An edge lost an admit with its disk, and a caller released it. After a raise of `max_ttl`, a Reserve that named its revision admitted it again.

**Cause.** A lasting tombstone goes by the `max_ttl` of its making. How long a tail's reservations may return went by the present one, and so could outlast the tombstone.

**Fix.** Each gap in the log says when the first of its tombstones goes, and admits nothing from then on.
Fixing that time at the break was set aside: an empty disk may begin with an old topology, and would then give up sessions although nothing had been forgotten.

**Cost.** One field of the edge's state, from feature version 7 on. If an edge ends such a reservation while it still has an old topology's lower `max_ttl`, lost sessions can return only for that long.

**Test.** `TestALostAdmitThatIsReleasedStaysEndedWhenMaxTTLIsRaised` fails without it.
