# New events cannot be read with a steward and a backup away (open)

**Found by** a model, in the simulator.

**How it shows.** An edge starts after a clean stop, and reaches one steward and one backup. It admits on that steward's links, but a reader of its events gets `unavailable` for those admits until the other backup, or every steward, has answered. No event is lost.

**Why it stays.** A copy of the same folder can start beside the other steward and the other backup, and neither run hears of the other. Both continue one stream, so they would show different events under the same cursors, and a reader that moved between them would skip some unawares.
A new stream for every such start would prevent that, but would make readers list again after each restart. That was not tried.

**Test.** `TestKnownIssueNewEventsNeedMoreThanOneStewardAndOneBackup` in `lab/sim/rig`.
