# New events cannot be read with a steward and a backup away (open)

**Found by** a model, in the simulator.

**How it shows.** An edge starts after a clean stop, and reaches one steward and one backup. It admits on that steward's links, but a reader of its events gets `unavailable` for those admits until the other backup, or every steward, has answered. No event is lost.

**Why it stays.** A copy of the same folder can start beside the other steward and the other backup, and neither run hears of the other. Both continue one stream, so they would show different events under the same cursors, and a reader that moved between them would skip some unawares.

**An attempt, undone.** Such a run showed its new events under a name of its own, made from the stream's and the run's, which later runs knew from their ancestry. So a rival would refuse the cursor, and nobody had to list again.
The reader got its admit. But if an earlier reservation had run out before that admit, the reader got its expiry too, while a Get of it rightly gave `unavailable`.

The run cannot tell two histories apart. In one, the other steward and the other backup are down. In the other, a copy runs beside them and has extended that reservation. It hears the same from its own steward and backup in both.
An expiry is a reservation's last event, and in the second history it is false. Events come in order, so all that follow it have to wait too.

Stopping at the first such expiry would help only until one reservation ran out, and the simulator's check that a page keeps its cursor's stream would have had to go.
Showing later events first would need an order of events apart from the log's. Neither was built.

**Test.** `TestKnownIssueNewEventsNeedMoreThanOneStewardAndOneBackup` in `lab/sim/rig`. `TestARunThatIsNotConfirmedShowsNoExpiryOfAnEarlierReservation` fails with the attempt.
