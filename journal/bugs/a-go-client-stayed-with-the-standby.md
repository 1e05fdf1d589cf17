# A Go client stayed with the standby

**Found by** a model tester: `moved-subscriber-sends-a-go-client-to-the-standby` and `go-client-at-a-standby-never-hears-of-its-bad-token`.

**How it showed.** A prefix moved away from a paired edge, and 4 of 10 Go sessions stopped with `NOT_LEADER`. A client with a wrong token or subscriber, whose first address stood by, got `NOT_LEADER` for ever.

**Cause.** A Go client goes only by what the halves say of their lead, and both refused to say. After a move it [left the half that refused first](a-client-followed-an-address-to-another-edge.md), which could be the leader. And the standby [no longer gave the true reason](a-cut-off-half-hid-the-leader.md).

**Fix.** A client that knows its edge asks again without the subscriber, so it also follows later takeovers. A call or a stream that misses the leader turns to a half that has refused to say.

**Cost.** After a move, each question about the lead takes two calls.

**Test.** `TestALineFollowsATakeoverAfterItsSubscriberHasMoved` and `TestAClientThatBeginsAtTheStandbyHearsWhyTheLeaderRefusesIt`.
