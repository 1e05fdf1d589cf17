# `apply` overlooked frozen quota in two more places

**Found by** a model tester, on real processes. In both cases the dry run said that all fits, and `apply` asked nothing.

| Script | How it showed | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- | --- |
| `apply-strands-on-frozen-class-limit.py` | A dark edge's quota filled a class's limit, and 29 of 30 sessions that were moved there lapsed. | The rehearsal [charged frozen quota](apply-strands-on-frozen-or-unheard-links.md) to the link, and not to its limits. | It charges every limit of the link too. | `TestFrozenQuotaTakesRoomUnderAClassLimit` |
| `lowering-beside-a-dark-edge-ends-sessions.py` | A link was halved while its edge was off. The fence then filled it, and 20 of 20 sessions lapsed. | A lowering was taken to be harmless, since ordinary renewals need no new quota. Those of an edge in doubt do. | `apply` asks before it lowers a link or a limit where quota may be frozen. | `TestApplyAsksBeforeItLowersALinkWhoseQuotaMayBeFrozen` |

**Cost.** The command does not know the class of frozen quota, so it may ask when the limit has room. A lowering now asks every edge what it uses, which takes some seconds if one is dark.
With `--yes` the sessions still lapse: the fence must cover what the dark edge could have admitted.
