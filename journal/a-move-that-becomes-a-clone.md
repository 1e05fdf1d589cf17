# A move that becomes a clone

Two seeds of a sweep failed with `unbacked-quota`.

Seed 5005008390 was the checker's fault: it read a reused link name by an older plan. With that mended, the same run goes on and passes.

Seed 5000007841 really lost commits, in a steward of five.

1. One member was moved, and its copy passed its trial. The new machine's process then ended.
2. The old machine was started again, passed a trial of its own, and took the id back. It, the leader and a third member committed entries.
3. The leader's disk was put back in place, and the third member was cut off from hearing anyone.
4. The new machine started again. It learned that it was superseded, but answered probes with its old log. So a leader was elected without those entries.

That is the documented case of members that forget together: one cloned, one put back, and one silent. Chaos means to stay out of it, but still counted a copied
folder as emptied, which was true while copies were discarded. It now counts a moved folder as a clone once the old machine runs again.

Keeping a moved replica has therefore made this limit easier to reach: a discarded copy would not have answered the probes. Two ways to win that back were thought through, and neither was built.

| Option | Why not |
| --- | --- |
| A replica on trial leaps its incarnation whenever it takes its id back, so that the other folder goes on trial too. | Two copies that both run would leap in turn at every round trip, and only 65,536 leaps fit. It needs a bound, and a pair would need `attest` again. |
| A replica that was ever moved goes on trial whenever it is superseded. | After a reboot it may draw the higher incarnation by chance, and then never hears that it was superseded. |
