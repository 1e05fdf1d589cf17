# Fresh seeds after the checks of the copies

Chaos ran 27,729 fresh seeds on 9ebe14e, from 72000000, and four failed. A seed replays only on that build.

| Seed | Violation | What it was |
| --- | --- | --- |
| 72016800, 72020003 | `copy-erased` | A real bug, now fixed: [old word of a forfeit](bug-old-word-of-a-forfeit.md). Both pass with the fix. |
| 72000639 | `revived` | A trusted disk was wiped, and then put back to an image that ended exactly where its backup's copy and its steward's mark did. That is the known issue of a trusted disk that is put back unheard. Chaos means to stay clear of it, and took the backup for a witness. We think that its count of saves is thrown off by the run in between, and did not confirm that. |
| 72021058 | `bad-merge` | The checker wanted an id restored that a later incarnation had released, with the answer `ok`. The edge was right. An operator had ended that incarnation's fence, which clears the checker's record of the release. |

Neither of the last two was answered by a change to chaos or to the checker, so a sweep of this size may meet them again.
