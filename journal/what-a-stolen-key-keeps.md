# What a stolen key keeps

[An edge's key is not the cluster](an-edges-key.md) left some gaps. Each has a test, and is in the [known issues](../docs/known-issues.md#thieves-and-hostile-callers) or the [limits](../docs/concepts/limits.md#keys-are-not-stolen). This is what was tried against them.
[Signed plans](signed-plans.md) have since closed the gaps through which a jury or a machine changed the tokens and the topology.

## Where an edge's bare word still counts

In three places the guard was closed outright. Each time the thief's test stopped showing, and honest histories broke.

| The change | What then failed | What could be tried next |
| --- | --- | --- |
| No plan is taken from a jury of edges. | `TestMachinesThatArePutBackToBeforeARefoundingWaitForTheJury`. Only edges have the later plan there. | Plans that their orderer signs, as below. |
| No steward takes an untagged promise from an edge that it has never served. | `TestBooksThatHaveGoneBackAreFoundOutWithOrWithoutTheirSecret` and `TestBooksFromBeforeTheirSecretAreFoundOutByAnEdgeThatTheyNeverServed`. Old books went on granting, which overbooks, where the thief only stops a steward. | `init` now gives the first stewards their secrets, so they could demand tags. That helps no older cluster, and a folder that lacked the file would overbook. |
| A refounded steward takes no link's state from an edge. | `TestALateEdgeAndARefoundedStewardAgreeOnALinksState`. A cut fibre would be used again. | A tag on each state, under a secret that outlives the books. |

Each time the only honest memory is an edge's, and whatever could check its word was lost with the books. Demanding two edges fails where one is all that there is.

An edge that loses its disk while its home is refounded now [gets its key from books that survive](bugs/a-refounded-home-forgot-its-edges-keys.md), and has none only if none do.
A copy that claims to end before the edge had its key needs no tags [until every backup has had a later one](bugs/an-older-copy-needed-no-tags.md). Such a volume of events [mostly needs none](bugs/a-backdated-volume-needed-no-tag.md).

## A steward machine's key

Taking a plan only once two machines have offered it was built. `TestKnownIssueAStewardMachinesKeyChangesThePlan` stopped showing, but the hole stayed: a machine that led `core-s1` still gave every machine a new admin token, since Raft's followers believe their leader.
Three stories of honest recovery failed too, such as `TestStewardMachinesThatArePutBackTogetherGrantNothing`. A refounding begins at one machine.

No check of tokens can help, because operators send theirs to the machines. The operator would have to sign each plan with a key that no node has, and every node check that. That is a new credential for every admin, and for `rescue`. It was not built.
Even then a leader could grant a link twice or end a fence. Only consensus that bears liars would stop that, with four machines where there are now three.

## A cut-off edge takes a revoked token

An edge that is cut off has the same state whether or not a token has been revoked since. So it takes a token in both histories or in neither.
For a caller's token, neither means that a cut-off edge stops deciding, and an expiry only sets the date for that. The same holds for a link that may have been declared down.
For an operator's token, neither bars `refound` and `attest`, which exist for a node that hears no leader. Refusing only at edges beside steward machines would cost `status` of a cut-off edge, and gain little, since such an edge's word changes nothing for others.
To break this, find a caller's token that a cut-off edge may refuse without breaking promise 3.

## Callers and certificates

A caller that has only `ca.crt` and an address hears only from whoever is at that address. A thief there leaves out any list of revocations, so only a second source or a short life can help.
The gateway, the export and the Go `Fleet` have the second source. `cert renew --days` gives the short life, but no default can: nodes do not hold the CA's key, so each renewal is the operator's work.

A CA that signs a node's name for somebody else could be overruled by keys that the plan lists. It was not built. A node on a new folder would then need a commit before any peer took it, so a cluster that has lost most of `core-s1` could not be given the machines to refound it.

## A program at an Rx peer's address

Giving a peer's name only to its first connection at each gateway was built. The impostor's test stopped showing, and eight others failed, such as `TestAnAbortWaitsForItsPeerAndIsRepeatedUntilAnswered`: a peer that restarts or reconnects is shut out. Nor does it guard a gateway that the impostor reaches first.

Over plain TCP, a peer that has restarted has no state and no secret, so another program at its address can send the very same bytes. The gateway must take both or neither.
To break this, find something that a restarted peer knows and its neighbour does not. A secret, as in Diameter over TLS, would be one. That is a new feature, and was not built. Until then, the peer's host can keep other accounts from the port.

It has since been built, as `--rx-peer-ca`. A connection may speak only for the hosts that its certificate names. That holds for agents too, since a certified neighbour could otherwise call itself a relay, and end the peer's calls or take its aborts.
The authority is the operator's own and not the cluster's, so that a proxy's certificate is good for nothing else. It cannot be the default: Kamailio 5.6 has no TLS for Diameter, and there is no certificate that a gateway could assume.

## A second reading

Another model tester tried to break each argument. Only the first two rows were built and run.

| Argument | Verdict |
| --- | --- |
| Tags guard a copy, but for two gaps. | **Broken.** [Every copy held the secret](bugs/a-backup-could-read-its-edges-secret.md). That is fixed. |
| A founder without books must take an edge's word. | **Broken.** [Founders now have their steward's secret](bugs/an-edges-key-stopped-a-founder.md). |
| A jury must be believed. | Not shown. The machines could wait in both histories, until the operator refounds from a folder that has the later plan. That costs recovery without an operator. |
| An untagged promise must be believed. | It holds for clusters that exist. Stopping in both histories is what a steward does now. |
| An edge must be believed about a link's state. | It holds for "down". Refusing every "up" would use no cut fibre, and cost a repeated `link-up`. |
| A machine's key changes the plan. | It holds, short of signed plans and consensus that bears liars. |
| A cut-off edge takes a revoked token. | It holds. |
| A caller accepts a revoked certificate. | It holds. |
| Overruling the CA takes a commit for each new folder. | Not shown. A second key in the cluster's folder, which the plan lists once, could countersign nodes' keys. `rescue` would have to replace it. |
| A gateway cannot tell an Rx peer from its neighbour. | It holds between machines. On loopback the kernel names the account, as it does [for tenants](tenants-caveats.md). |
