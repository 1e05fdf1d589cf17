# A move that becomes a clone

Two seeds of a sweep failed with `unbacked-quota`.

Seed 5005008390 was the checker's fault: it read a reused link name by an older plan. With that mended, the same run goes on and passes.

Seed 5000007841 really lost commits, in a steward of five.

1. One member was moved, and its copy passed its trial. The new machine's process then ended.
2. The old machine was started again, passed a trial of its own, and took the id back. It, the leader and a third member committed entries.
3. The leader's disk was put back in place, and the third member was cut off from hearing anyone.
4. The new machine started again. It learned that it was superseded, but answered probes with its old log. So a leader was elected without those entries.

That is the documented case of members that forget together: one cloned, one put back, and one silent. But f8b4096 survived the story, because it discarded a copied replica.
The first answer was to have chaos count a moved folder as a clone, and to say so in the changelog. That narrowed an assumption and fixed nothing, so it was taken back.

## Options

| Option | Verdict |
| --- | --- |
| A replica on trial leaps its incarnation whenever it takes its id back, so that the other folder goes on trial too. | Not built. Two copies that both run would leap in turn at every round trip, and only 65,536 leaps fit. |
| A replica that was ever moved goes on trial whenever it is superseded. | Not built. After a reboot it may draw the higher incarnation by chance, and then never hears that it was superseded. |
| The folder that was left never takes its id back. | Not built. Two copies of one closed folder have the same number of leaps, so neither counts as left. An old copy that has passed its trial and not yet caught up also answers probes like a disk that was put back. |
| **A replica that passes its trial is discarded, and its node joins under a new id.** | Shipped. |

Each of the first three is one more rule about two folders with one id. The last removes the cause: without an operator's word, nothing ever rests on a copy, just as in f8b4096.
The trial now only keeps the data for the case in which `attest` is needed. What makes quick moves safe was the roll call all along, and not the id.
The losing design is `experiments/moves/keep-the-id.patch`. `TestAMovedFolderWhoseOriginalRunsAgainCountsOnlyAsEmptied` gives two histories with it.

That test first passed on both designs. A leader that had counted the copy's acks made the original discard itself, so the story needs a change of leader between the two.

## What the roll call had to learn

A move now changes the members three times, so the next stop meets rosters in motion. Each of these left a steward waiting for `attest`:

| Gap | Found by | Rule |
| --- | --- | --- |
| Three members are two for a moment, and a pair does not wait. | Chaos seed 9391000333, already on the first design | Only a cluster that has one or two hosts does not wait. |
| A learner stops at once, and is then promoted. | The scripted test of quick moves | A learner calls the roll as the voter that it will be, and a stopping node withdraws an offer to join. |
| The leader has committed a removal that the others have not heard of, so they need one vote more than it thinks. | 1 of 300 seeds with nine nodes | An answer counts only if it shows the same roster. |

The trial had a gap of its own, which chaos seed 19000090512 found. It asked each member once, so a copy that asked while three were two went on waiting after the third had joined. It now asks again.

## Cost

This is how long a stop lingers, in simulated ms, when every node is moved twice in random order and each stop begins as the last node starts. Each row is 300 seeds of the replica package's cluster.

| Nodes | Keeping the id: p50, p99, longest | A new id | And searching again after 300 ms, not 1 s |
| --- | --- | --- | --- |
| 3 | 32, 136, 182 | 181, 1,056, 1,182 | 181, 432, 1,030 |
| 5 | 8, 130, 1,482 | 22, 1,006, 1,103 | The same |
| 9 | 6, 102, 170 | 6, 183, 1,106 | The same |

No seed of the last column ended without a leader. A stop waits for at most 2 s, so a very slow rejoin can still leave a move to `attest`. The stopping node's log then says so.
