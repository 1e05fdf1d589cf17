# An edge's key is not the cluster

Edges stand in street cabinets. Reading each path from a peer's connection to a change showed five ways in which one
edge's `node.pem` was as good as the admin's token:

| The holder could | Because |
| --- | --- |
| Change the topology and the tokens | Any node took a later plan from any peer. |
| Write a steward's books, or stop another edge | Raft's messages and a leader's words were taken from any node. |
| Learn the admin's token | A command picked any edge to talk to, and a forwarded order carried the token. An edge that refused the callers' token was sent the admin's instead. `fence end` even sent it to the dead edge's address, to see whether that ran. |
| Have an operator commit its plan | It could say that it led `core-s1`, or had the newest plan, and the next change was made from that. |
| End its own fence, or declare any link down | Its reports passed those words on, and the steward believed them. |

## The choice

| Design | Why, or why not |
| --- | --- |
| The operator signs each plan and order | Tokens are bearer secrets of which the cluster has only hashes, so every credential would have to be issued again. An edge that is far behind may not know the signer. |
| The ordering machine signs each plan | Edges could go on passing plans on. But a signature must outlive its certificate, the CA and a revocation, and a whole plan is encoded anew by whoever sends it. It does nothing for the other four ways. |
| **Judge each message by its sender** | The transport already proves the sender, and the plan says who is a machine. It needs one field and no cryptography, and runs in the simulator. |

The first two were weighed and not built.

`Plan.MachinesOnly` says that no edge is a member of any steward. `init` sets it if there are steward machines. In any other
network the machine that orders changes sets it once the last steward has left the edges. It cannot be derived from the plan, since
members move without a change of plan. While it is set:

- `node/sender.go` lists what an edge may say. A new message is refused until it is listed.
- Edges still tell each other of a new version, and then fetch it from a machine. If no machine gives it within about three seconds,
  the node asks nine edges from all over the topology, and takes what most of them, and at least two, offer alike. The first version lacked this, and
  the test that wipes every machine showed the dead end: only the edges had the plan, and the machines refused the admin's token for knowing of a later one.
  A network's only machine asks them at once. When it too waited, a clone's original granted by its old plan in 13 seeds of 20, where that had been 1.
- A token goes only to machines. The one that acts checks it, and an edge gets the machine's word.
- A fence ends only if the leader has the operator's word from a machine. That is kept in memory, and the command can be repeated.
  Committing it would have taken a ledger operation that does nothing but wait for a report.
- A steward takes links' states from edges only after a refounding, only those from before it, and only of the edge's own links.

## What it costs

- `refound` needs one steward machine, if only on a new folder. It goes on from the newest plan that a machine or the cluster's folder has.
- If every machine loses the plan and only one edge has it, that edge looks just like a thief. The machines then need new folders. Chaos found this in 2 of 400 seeds, and its operator now issues them.
- The keys of most of those nine edges together can still change the plan. Two keys do in a network of three edges.

## A witness must prove its word

The gate left every message in which an edge says what it has heard, since believing those is what keeps an old disk from overbooking.
Going through each message, call and frame of the transport showed what they were worth to a thief. The last five rows were not known before.

| An edge said | And so it could | Now |
| --- | --- | --- |
| A promise, in `Hello`, `TakeNumber`, `CheckIn` or `Report` | Void any steward's books | It needs the steward's tag. |
| An entry, in `RaftTestimony`, `RaftGone` or through its backups | Keep a steward without a leader after a blackout | It needs the steward's tag. A machine repeats none that it cannot check. |
| A position or a run number, in `Receipt`, `Sealed` or `FormerCopy` | Fence any edge, or make it exit | It needs that edge's tag. |
| A `Chunk` or a `Piece` | Forge a log or events | Each frame and volume needs that edge's tag. |
| A later plan, in `Ping`, `Pong` or `RaftTestimony` | Keep a node unsure of its tokens, or a member waiting, for ever | One edge's word lasts 30 s, and on an edge only until a machine has answered. |
| A `Barred` | Depose a leader at will, and use up the terms | It is ignored if the steward never had a lone member, and otherwise costs an election in 5 s at most. |
| A roster, in `RaftGone` or `RaftTestimony` | Make every member discard its replica | It is dropped. |
| A wrong time, in a stream of `Pong`s | Have its peers refuse 1,000 requests of 1,000 | One dispute a second is heard. The test allows 50 refusals. |
| A `Report` on a link that it has no path over | Hoard any link | The line is ignored. |
| Suggested addresses | Have every node dial anything, and restart its dials | They are dropped. |

The rest of what `node/sender.go` lists is about the sender's own account or log, or is a hint on where to look. An operator's call needs a token or a machine's word, as before.

| Design | Verdict |
| --- | --- |
| Demand two witnesses | One is often all that there is, so an old disk would overbook. |
| Sign with the node's key | A proof would have to outlive its certificate and the CA, and a signature costs far more than the statement. |
| A secret in the machines' folders | An upgrade would have to copy files, and a wrong one would silently turn the witnesses off. |
| Keep copies only on machines | Each would hold 50 edges' logs. |
| **An HMAC, with a secret that the party keeps where it already survives** | Built. The others were only weighed. |

**A steward's secret** is drawn once, into its ledger, so books that go back still have it. Books that go back to before it draw another, and would reject every honest witness.
So an edge's bare word counts until the ledger has made it a promise under its secret. That one rule also covers the upgrade. For an edge that it has never served, it counts only at a steward from `init`, since no other can be founded twice, and at one that [has lived without a secret](second-reading-of-the-front-door.md#honest-witnesses).
The secret is never changed or dropped: a witness with a later one would be ignored.

**An edge's secret** is part of its list of backups, which its log and its home both keep. The log [now leaves the secret out](bugs/a-backup-could-read-its-edges-secret.md). So a lost disk gets it back with its run number, and a refounded home from the running edge.
Deriving it from home's secret was the first plan, but each refounding would then have made every copy uncheckable. A tag covers a part's bytes and both of its ends, so none can be left out or moved.
An edge that was shipped untagged restates its log once, and only then lists the key, with the position from which copies are wholly tagged. No restart is needed after `finish-upgrade`.

The node's generator was PCG, whose output peers see in nonces. It is now ChaCha8, seeded by the kernel.

### What it costs

Nothing is added to a request's decision or sync. A network without steward machines has no secrets. These are three runs each of `BenchmarkTag` and `BenchmarkAnAnswer`, on a Xeon that was busy with other work.

| | Without | With |
| --- | --- | --- |
| One tag | | 0.28 to 0.31 µs, and no allocation |
| A leader's answer to a report | 8.2 to 9.8 µs, 78 bytes | 9.0 to 9.3 µs, 98 bytes |
| A shipment's bytes | | 2.3 µs for 2 KiB, 126 µs for 128 KiB |

At 4,500 messages a second, two tags each are under 0.3% of a machine's core. That is arithmetic, and no loaded fleet was measured. At `finish-upgrade` every edge compacts once, at the pace of its backups.

### Tests

`rig/false_witness_test.go` tells each lie, most of them both in a new cluster and in one that was upgraded while it ran. One story replays every kind of message that any node has sent, with numbers changed.
Each failed with its guard taken out. An old story raised an honest edge's promise to void a steward, which was the very attack. It now needs the secret.

## What the holder can still do

- **Its own edge.** It can overbook or hoard the links of its paths, have lesser classes give way on them, and spoil its own account. At a refounding it is believed about those links' states.
- **Read** the plan, the status and the copies that it keeps, and see its callers' tokens.
- **Withhold** a copy's end, or stay silent. That is a backup whose disk is lost or dark, and may take an `attest`. It can also crowd other edges' commits out of what its own backups remember.
- **Cost time.** It can flood a node, add 30 s to a blackout of the machines, make its peers refuse for a round trip each second, and move a steward's lead by saying that it cannot reach it.
- **With only one steward machine,** stop a steward until `attest` or `refound`. The edges stand in for the other members there. Two copies of that machine may each have drawn a secret, so its canvass must take bare words.
- **Before a proof exists:** until `finish-upgrade`; against a steward from `init` or from before the proofs that the plan gives the edge and that has never served it; and against an edge that starts under a refounded home, until it has a new key.
  After an upgrade it can also offer a copy or events from before the key. Such a copy is taken only if no other backup has one, and such events expire with the genuine ones.

`cert revoke` ends them all. [A later entry](what-a-stolen-key-keeps.md) has what was tried against them.
