# The Kamailio example ignored a later 183

**Found by** a model tester.

**How it showed.** A call of 30,064 kbps connected on a link of 10 Mbps, and held 164. Its answer came in the 183 of a second fork or a re-INVITE.

**Cause.** `ims_qos` takes any 183 of an open session for a repeat, and reports success.

**Fix.** The example shows it a 189, and restores the status afterwards. It writes `$msgbuf`, since `change_reply_status` is not allowed in the route that runs after the answer.

**Cost.** One more request for each early answer that raises a rate.

**Tests.** `TestTheHighestOfSeveralForksIsReserved`, `TestAnUpgradeThatIsAnsweredEarlyIsReserved`.
