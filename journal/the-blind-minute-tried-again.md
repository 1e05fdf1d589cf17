# The blind minute, tried again

[A late Reserve can revive an id whose Release was in the tail](bugs/released-id-revives.md). A second attempt to stop that was not kept, and the bug is open.

**What was built.** For a minute after a break, a Reserve that named no revision got `CATCHING_UP` if its id was unknown, and `unavailable` if it repeated a restored reservation.
That took seven lines and no new state, since the log has the time of each break.

| Check | Result |
| --- | --- |
| Real processes, with the Reserves repeated through the whole minute | None was admitted, and a new id was 65 s after the Releases. Without the change a repeat was admitted after 5 s. Each is one run. |
| `kb3-released-id-revives` | Unproven. It needs a new id admitted within 15 s. |
| The edge's tests | 17 of 251 failed. |
| The simulator's stories | 40 of the 468 that finished failed, of which five are tests of known issues, such as this one. They were not read one by one, or run without the change. |

**Why it was not kept.** It trades one promise for two others. [Recovery](../docs/recovery.md#after-a-break) says that new ids are admitted at once beside a fence, and the fifth promise allows 15 s.
Disks are untrusted by default, so every power loss would refuse new calls for a minute, emergency calls too. The tests of those promises would have had to wait the minute out.

**Sparing later requests.** An id that was admitted and released within the tail leaves the survivors with the same bytes as one that was never used. So only the request can show that it is new. These were weighed, and none was built.

| Sign | Why not |
| --- | --- |
| Its connection was opened after the break. | A proxy or a caller repeats an old request on a new connection. |
| It has the emergency class. | That class's ids would still revive. |
| It names the incarnation that its caller had seen when it chose the id. | This is sound, but needs a new field in the API. Every caller that does not send it would still wait for the minute. |
