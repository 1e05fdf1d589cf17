# Each method chose its own guards

**Found by** model testers, on real processes of 0.9.0.

| How it showed | Cause |
| --- | --- |
| The callers' token read every tenant's rejected ids and owners. | `ListRefused` got the default role, and never looked at the caller's tenant. |
| A revoked token's `GetLead` stayed open, and learnt of a later standby. | Only streams watched their tokens. |
| A gateway on loopback showed its metrics to a tenant. | It checked nothing unless it served TLS. |
| One call of 31 kB by an alarm system took a node to 1.4 GiB. | Every method of `AdminService` had the 32 MiB that a topology needs, and none of it was counted. |
| One notification took a gateway to 1.3 GiB. | Only its bytes were counted, and not its 11 million empty alerts. |

Looking for the same mistakes found three more. A request that waited for quota could be admitted after its token's revocation. Connect's protobuf codec decoded any number of options in a `Reserve`.
And a steward machine took any relayed call of `AdminService` on the role `operate`, and left the rest to the node that acts on it.

**Fix.** [One table](../who-may-call.md) has each method's role, scope and size, and a revocation ends every call that is held.

**Cost.** On loopback, another account needs the same token for a gateway's metrics as for a node's. An operator's call may be 1 MiB, unless it carries a topology. A notification may have 200,000 alerts.

**Tests.** `TestOnlyATokenThatSeesAllLearnsAnotherTenantsIDs`, `TestEveryMethodRefusesARequestAboveItsSize`, `TestARequestWithTooManyMessagesInItIsNotDecoded`, `TestARevocationEndsTheCallsThatAreHeld`, `TestARevocationEndsItsOwnTokensWaits`,
`TestOnLoopbackTooTheMetricsRefuseATenant` and `TestANotificationTakesLittleMoreMemoryThanItsBytes` all fail on 0.9.0. `TestEveryMethodHasARuleOfItsShape` fails for a method with no rule. The relayed call has no test of its own.
