# Faults on separate machines, and a tail that can be explained

## The problem

The first runs on separate machines started the edges by hand and made faults with outside scripts. So `faults` was never run there, and
a cluster founded for other options showed as 116% full. The worst edge's p99 was 38 to
140 ms, and the record had nothing to say why.

## Who does a fault

| Option | Why, or why not |
| --- | --- |
| An outside script, with its notes attached to the record | It stays, for losses of power. Its times are good to 100 ms, which is all that a backup is allowed. |
| A fault port on each edge or each machine | Not built. It would be a way to kill an edge from the network. |
| Each part starts its edges, and does its share of each event on the common start time | Chosen. It reuses the local cluster's pipe to each edge, which the baseline has too, so both are measured by one generator and one judge. |

Every part applies every cut and heal, though a block on one side stops both directions. A heal that names one edge of a cut region
changes what the others in it must block, so a part that skipped it would go wrong later.

Each part records only its own edges' share. Merging the shares into one event would let the slowest machine widen every edge's excuse.
The report joins them for display alone. The judge had taken a part's clock error off the age of a lost record, up to 11 ms of the 100 in
earlier runs. One clock now times the answer and the kill, so it takes nothing off.

## Runs back to back

A missing machine should cost seconds, while a hot edge may need much longer than the rest. One patience could not serve both, so a
working part now renews it each second. Three more waits came from thinking through a chain of runs:

- A part keeps its edges up until the judge has every record. Another part's restored edge may still need them as backups.
- It starts them only when half of the parts have come. One that dropped out of a run would otherwise use up its wait for readiness alone.
- Each run has its own ports, and all judges listen from the start. A late part then cannot join the wrong run.

A rehearsal found a fourth: a part that came after its run had ended waited two minutes for a judge that had gone. It now waits 3 s for any
judge but the first.

Rehearsals were on one machine, over TLS by host name: `faults` with 12 and 30 edges, the same with the baseline's edges at 30, `--outage`
with both, and 12 edges with two machines missing. All passed but the last, which failed as short, with every figure printed.

## Checking a running cluster

`GetCluster` has every capacity, but each part that called it would gather the books of every steward, and open connections that the
report counts. A part instead asks for its own edges' links, from stewards that those edges already talk to. That compares each edge's set
of links, and not how its paths divide them. A part with its own folders compares the whole topology.

## The tail

The record now has each edge's own histograms beside its clients' times, and its machine's busy and stolen time. Its first catch was my
own. The rehearsals had a p99 of 65 to 215 ms, which I put down to the shared disk. With the data in memory, every part's core still
read 90% busy, to the same decimal. My script had pinned them all to one core.
