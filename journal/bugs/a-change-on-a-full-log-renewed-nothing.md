# A change on a full log renewed nothing

**Found by** a model tester, on real processes.

**How it showed.** A viewer changed channel at an edge whose log was full. Every try got `unavailable`, and the channel that it had expired.

**Cause.** There were two. A new group was taken to need disk, although it needs only memory. And a change that the edge could not afford was an error, while an `Ensure` renews the old terms only after a rejection.

**Fix.** Only a longer group or a new route needs room in the log. An `Ensure` whose change the edge cannot afford, in its log, its memory or a tenant's share, is rejected with `REASON_OVER_LIMIT` and the new `LIMIT_EDGE`. The usual rule then renews it.

**Options.** The edge could renew and still give the error. The caller would then believe that its reservation had expired, and stay booked and billed. A new reason would be unknown to older clients, while they take this one as any rejection.

**Cost.** Such a rejection uses up the sequence's one try.

**Test.** `TestAViewerWhoChangesChannelOnAFullLogIsRenewedEitherWay`.
