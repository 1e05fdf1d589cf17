# An entrusted volume passed for surplus

**Found by** a model tester, on real processes. In the same story 0.9.0 loses the events sooner, since it offers a standby nothing.

**How it showed.** A pair with tenants was cut off while its leader's disk was full. Later a few megabytes were freed, and `retire` let the standby go. Of a quiet tenant's 50 changes, 14 then had no event.

**Cause.** With no room, every busy tenant counts as a flooder. A flood's whole volume is surplus, because an abridged one has the other tenants' events. But only the whole one was entrusted, and neither `retire` nor a stop waits for a surplus volume.

**Fix.** A volume is entrusted with no flooders in its label. Teaching `retire` to look for the abridgement would have left the four other places that pass over a surplus volume.

**Cost.** While an edge's disk is full, a flood takes its peers' room like any other events.

**Test.** `TestAVolumeThatAFullEdgeEntrustsIsNotSurplus`.
