# One slow pong delayed every expiry for seconds

Found by the independent fault check, in [the refused work](../the-refused-work.md).

An edge frees capacity once an expiry has surely passed, and how sure it is goes by its vaguest recent reply. One that took 300 ms raised the delay from 60 to 210 ms until that peer's next turn, and requests got `OVER_LIMIT` for reservations that had ended.

**Fix.** A peer whose last reply was slow is pinged every second. Leaving slow replies out was not built, since distant peers guard against a region's wrong time server.

**Cost.** One ping a second for each peer that is over 100 ms away.

**Test.** `TestASlowReplyDelaysExpiriesOnlyUntilTheNextPing`.
