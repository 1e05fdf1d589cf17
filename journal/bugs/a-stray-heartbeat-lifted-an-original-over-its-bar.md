# A stray heartbeat lifted an original over its bar

**Found by** chaos, in 1 seed of 120,000.

**How it showed.** A steward's only member was cloned, and the original ran on under a bar. The clone added a member, which came to lead, and one of its heartbeats reached the original.
That took the heartbeat's term, elected itself above every bar, and led with its old ledger.

**Cause.** A bar relies on the original gaining terms only one at a time, but Raft takes any term that it hears.

**Fix** (`outgrownBy` in `replica/bar.go`). An only voter that hears a later term from a stranger recovers again, as when it meets a bar.
One whose vote floor already keeps it from leading does not, or it could never catch up from that leader.

**Test.** `TestAStrayHeartbeatDoesNotLiftTheOriginalOverItsBar` fails without it.
