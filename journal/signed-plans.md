# Signed plans

**The problem.** Cabinets stand in the street. Up to 100 edges the default is no steward machines, and there one edge's key could give every node a new admin token: any peer was believed about the plan.
With machines, one machine's key could, and so could five edges' of the nine that a node asks when no machine answers. Three tests showed this.
The same rule also caused hangs. A node took a plan only from those that its own plan names, so [old nodes believed no later machine](bugs/old-nodes-believe-no-later-machine.md).

Both come from judging a plan by who sends it. Now an admin signs it, and every node checks that before it saves the plan.

## Where the key lives

| Option | Verdict |
| --- | --- |
| Derive it from the admin's token | No. Nodes see tokens, and without machines every edge does. |
| Use the CA's key | No. It may be kept offline, and `apply` and `token add` must work with only a credential file. |
| One key for the cluster, copied to every admin | No. Revoking one admin would need a new file for all the others. |
| **One Ed25519 key for each admin, in the credential file** | Chosen. It is never sent. It ends with its token, so there is no new command. |

These were weighed by reasoning, and only the last was built.

The plan lists every key that has ever been added, each with the signature of the key that added it. A node with an old plan follows that chain from a key which it knows. It never passes through one that it knows to be revoked.
An entry takes about 140 bytes, and none is removed.

| Procedure | What it does with keys |
| --- | --- |
| `init`, `up` | They put a key into `admin.json`, and sign the first plan. |
| `apply`, `token`, `retire`, `refound`, `fence end`, `cert revoke`, `cert new-ca` | They all make their plan through one function, which signs it. |
| `cert renew`, `cert issue`, `put-back`, `attest`, `link-down`, `outage` | They need no key. An own CA changes nothing either. |
| `token add --role admin --out FILE` | It writes a new key to the file, and adds it under the command's own. |
| `token revoke` | It drops the token's key. That is the cure for a leaked one. |
| `finish-upgrade` | It saves a key in the credential file first, and then commits the first signed plan under the old rules. Other admins must be added again, since a node could supply a key of its own in their name. |
| `rescue` | It is the cure when every key is lost. The file that the operator copies to each node now has a public key too. |

## What is signed

The cluster changes the plan by itself in three ways. The node that commits a plan adds its author, its history and a refounding's arrears. The machines turn on `MachinesOnly` once no steward is left on an edge. With an inventory, outages change paths.
`plan/charter.go` blanks just those fields, and hashes the rest, which it calls the charter. So a new field is signed unless somebody names it there.

A seal has three hashes:

- **The charter's.** No node takes a plan that does not match it.
- **The whole plan's,** but for the author and the history. A plan that matches this too is taken from any single edge once the machines fail to give it. A refounding has none, because its node adds arrears after the signature, and an edge could strip them.
- **The change's.** An edge of a large fleet keeps only an outline, and could hash neither of the others without reading its disk. A tree of hashes would have cost each edge a megabyte.

A plan that the cluster has amended is believed from a node with authority, either in the receiver's plan or in a later signed one, or else from a jury of edges.
So the jury could not be deleted. Without it, the only machine could not get the plan back after a lost disk, if the last change was an outage. Having the machines sign their amendments would replace it, but the core knows no certificates. That was not built.
Jurors that stay silent are now replaced. Below feature version 8 they are not, since any five keys would then own the node, where now it takes five of a certain nine.

## Replays and large versions

An unsigned version must be able to follow a signed one. So a thief could offer the seal from before a revocation under a huge version, and the true plan would then rank lower for ever.
A rank therefore counts signed versions first. Without an inventory the cluster may make no version at all but the one for `MachinesOnly`. With one it may make 2^24 between two signatures.
A node never swaps its seal for another of the same number, or a proposal that had lost a race could be amended until it won.

The plan's log used to remember the rank that it had last refused, and skip it. One forgery would have barred the true plan of that rank. It now only uses that to keep its log quiet.

## A command must not sign a lie

A command signs a whole plan, most of which a node has just told it. The first design missed that, and a thief's node could have had its own token signed. So a command checks every plan that it fetches, against the keys in its credential file and its folder.
Checking only the plan that it finally changes was not enough, since `apply` keeps what it made of the preview. A command with a folder also refuses to go on from an older plan than the folder's, unless it is refounding `core-s1`.

`cert renew` and the commands that only record a plan in the folder check it too. A false count of revocations would have given the thief's node a certificate that no later revocation reached.

## What it costs

`go run ./benchmarks/planchange -edges 10000` has a plan of 13 MB. These are the medians of its nine changes, with and without the three lines that sign. The machine was very busy, so the times are rough.

| | Unsigned | Signed |
| --- | --- | --- |
| The command signs | | 255 ms |
| The machine prepares the change, outside its steps | 260 ms | 400 ms |
| An edge checks and saves it, in a step | 1.6 ms | 2.1 ms |
| A change of one token, as it is sent | 77 bytes | 472 bytes |

Checking a whole plan takes 134 ms there. A command does that for each plan that it fetches. A node does it outside its steps, unless it is a member of `core-s1` that takes a whole plan from its own log. An edge's memory stayed at 15.2 MiB, and no request touches any of this.

## How it was checked

[The model](../verify/model/README.md#signing) was written after the first code, and not before. Its first run found a revoked token returning: a thief had put in force a revocation that had lost its race, and the next true plan undid it.
The command had reported no success there, so the assertion now covers committed revocations only. What that leaves is listed below.

The simulator's admins sign, and are replaced now and then. A thief offers 42 kinds of forgery, whole and as changes, and replays. Any node that adopts one fails the run.

## What is left

- **A node with authority still speaks for the stewards.** That is every edge where there are no machines. Its key can overbook links, stop stewards, or name a plan that does not exist, after which nodes refuse all tokens until they restart.
  Letting such a claim lapse was not built: an honest node's word is what keeps a steward that has gone back from granting twice, and the thief could still stop Raft. It also sees admins' tokens, which suffice for `fence end`, `attest`, `put-back` and `link-down`.
- **The cluster's own part is only as good as its sender.** Such a key, or those of most of a jury, can set the outages, and with an inventory the paths and class limits. Nodes could work the paths out again, but routing is outside the core.
- **A proposal that failed is still signed.** A thief whose node relayed it can put it in force until the next change. If that next change races it, some nodes can keep the wrong one of the two until the change after.
- **A command with no folder** cannot know that a genuine plan is old. One change on top of an old plan ranks too low, but two in a row, or a refounding, can undo a revocation.
- **A node that has not heard of a revocation** takes that admin's plans, from somebody who has a node's key too. Nodes that have heard refuse them.
- **A node whose only plan is from before `finish-upgrade`** knows no key.
- **A rescue breaks the chain.** A node needs the rescue's file until it has a later plan, and other admins need `cert trust`. A second rescue cannot trace the running plan, and warns that it signs it as it is.

## What a tester found

A model tester who had not written this ran the manual's procedures on real processes, and then played the thief.

| Found | Cause | Now |
| --- | --- | --- |
| After two reroutes, gateways, exports and fleets missed later changes, such as a new edge or a revoked key. No thief was needed. | A node compared its plan's rank, which counts signed versions first, with a directory's bare version. Each further reroute hid one more change. | It compares versions. |
| After an interrupted `finish-upgrade` with another admin's file, the folder's `admin.json` did not believe the cluster. No later run named the file to back up. | A file learnt the other's key only after the commit. | The two keys add each other, and a later run completes the files. |
| Two runs of `finish-upgrade` with one file could leave the trusted key in no file. | Each saved a key, and the loser could save last. | At first the winner saved its key again. Now the runs share one key, as told below. |
| With a revoked admin's key, a node had a command with the folder sign its token. | A plan of the folder's own rank counted as older, and `apply` knew its preview by the rank alone. | Only an older plan may be by a revoked admin, and the preview must have the same seal. |
| One false date barred planned outages for good. | The time of routing never went back. | It goes back if it is over a minute ahead of a confirmed clock, and what has begun stays in force. |
| `rescue finish` deleted the file that nodes which were away still need. | It dated from when the file held only a token. | The file stays. |

A second model tester killed three simultaneous runs of `finish-upgrade` up to 12 ms after the first key was saved. In one trial of eight the cluster then trusted a key that no file had, since the winner never came to save its key again.
Edits of a credential file now take turns under a lock, and a run keeps the key that it finds there. None of 60 such trials then lost the key. The lock is a second file: `up` holds the folder's, and the credential file itself is replaced by each edit.

That tester also found that the signature had hidden an older guard. With the rule that only steward machines are believed taken out, `TestAnEdgesKeyChangesNoPlan` still passed. It now also runs before `finish-upgrade`, and fails there without the rule.

The recovery from a theft had been reasoned and never run. As it was written, it left the thief's paths in force, left gateways with the thief, and restarted too few nodes. The manual now has [six steps](../docs/operating/incidents/stolen-key.md).
One claim was too dark. A node that has once confirmed its plan goes on taking tokens whatever a thief names, so the revocation went through while the thief was still connected.

These were weighed and not built:

- **Nodes could route the inventory again,** and refuse other paths. That takes 16 ms at 400 edges, which no step may, and an edge with an outline has no inventory. Two releases would also have to route alike to the last tie, or an upgrade would split the cluster. The thief would keep the outages, and its power to overbook.
- **A node could forget a named plan once its namer is revoked.** A ping that is already on its way would name it again, so the restart would stay in the manual.
- **A fleet could want a second speaker for each directory.** Beside one node that lags it would then miss changes, and in a cluster of two the thief could hold back its own revocation. Signing the directory is the real cure, and needs an admin's public key in every caller's credential.
- **A credential file could list revoked keys.** Commands would have to write to a file that is often a read-only secret, and it would still miss what other admins revoke.

A thief's false arrear stayed in the plan, and was fenced again at each version if it claimed to be from a later one. That has [since been narrowed](#false-arrears).

One of the lock-outs after a put-back is cured only for a plan that is as it was signed. If a minority of edges has a later reroute, the machines believe that it exists and cannot take it. That showed in two real runs of two.
They could take tokens meanwhile, since a reroute revokes none, but that would not help once a signed change is missing too. Having the machines sign their reroutes would cure both.

These held: put-backs across `finish-upgrade` and across two admins' revocations, a node that was away while its only known admin was revoked, a lost `admin.json`, a read-only credential file, and six races of two `finish-upgrade` runs.
Three planted faults in the checks of a seal were each caught by chaos within 15 seeds, and a fourth, which lets a revoked admin sign, by a script.

## False arrears

No admin signs arrears, and `fence end` leaves their fences while the edge runs. So any cluster that may raise its own version let a thief fence a link for 50 years, whenever it liked. Keeping detours had spread that from inventories to every `protect` list.

Only a refounding adds arrears, and an admin signs each refounding. A node therefore refuses an arrear that claims to be from after the plan's seal, and any new one under the seal that it has already.
The second rule is waived under a refounding's seal, since an operator's folder can have that plan without its arrears. An arrear that is dated back to then fences only a link that is new, or whose steward is refounded or has yet to adopt that plan.

A thief can still add an arrear to an admin's change that it passes on, and one that leads a steward can write any fence into its books. These were weighed on paper:

| Option | Why not |
| --- | --- |
| Refuse new arrears under the next seal too. | A thief could strip a true arrear at one node, which would then refuse the very change that revokes the thief. |
| Sign the arrears. | A refounding's are known only to the node that commits it, and that node also drops those which have expired. |
| Cap an arrear at `max_ttl + lease`. | True ones come from books that went by a longer `max_ttl` than the plan remembers. |
| Let `fence end` free them while the edge runs. | Its process may hold that quota from an earlier plan, and cannot list it. |
