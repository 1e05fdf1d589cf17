# A mass expiry outran the volumes

**Found by** a model tester, who ran chaos with a history of 24 events and volumes of 2,000 bytes. Of 600 seeds, 5 lost events, and one of those to a mere burst.

**How it showed.** At the real sizes, 300,000 reservations with ids of 100 bytes expired during a pause of their edge. A reader then got `out_of_range`, and some of the ends were on no disk.
With 200,000, the events that no volume had peaked at about 99,000 of the 100,000 in memory.

**Cause.** Expiry was paced only by the log, where an end is just a key. A volume spells each end out, so one sync ended more reservations than a volume holds.

**Fix** (`Behind` in `edge/events/archive.go`). Expiries, moves and forfeits wait while half of the history is in no volume. They wait a second at most, so a disk that saves no volume cannot keep capacity from being freed.
Callers never wait for volumes, so they can still outrun a slow disk.

**Test.** `TestNoEndIsLostWhenEveryReservationExpiresAtOnce` fails without it. `TestExpiryGoesOnWhileNoVolumeIsSaved` guards the other side.
