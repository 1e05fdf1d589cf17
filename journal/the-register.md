# The register at an edge's home

## The problem

A start used to ask a shifting set of stewards and backups whether its log was current, and ordered incarnations by the dates in their names.
No one place could say which start was the latest, or who might hold a copy. So a copy could turn up at any time, and had to be merged into a book that was serving.

Now one steward, the edge's home, numbers its runs and lists its backups. This entry is about the stewards' half of [continue or break](continue-or-break.md).
The options below were weighed on paper, each against the history that is given for it. Each history that decided something is now a test in `ledger` or `steward`.

## Taking a number

| Option | Verdict |
| --- | --- |
| Every request takes the next number | A request of a start that has lost power can arrive after its successor serves. That one then hears of a higher number and exits, so a power loss needs an operator. |
| Read the number, and then swap it | Right, and a round trip longer at every start. |
| **Name the highest number seen, and lose if home knows a higher one** | The log's own number is right at an ordinary start, so that takes one round trip. An empty disk takes two. |

The run's random id makes a repeat harmless. I first meant the number to replace that id. But a running edge takes a second number at a refounded home, and may crash before it has logged that.
Its next process would find a higher number and stop for good. With the id beside the number it knows the number for its own, and its reports to the other stewards stay valid too.

A number shuts the earlier run out at home at once, and not only at the check-in. Otherwise that run could return quota after the start had read the last position.
A leader hears positions that it does not commit, since a report that changes nothing costs no entry. The operation that gives the number commits the latest of them.

## The register is not the account

Keeping the number in the account would save a list. But a refounded steward takes an edge's declaration only when it opens the account, and "no account" is what speaks against a start there.
A stale closed copy could then take a number, lose power, start again and be believed. So taking a number leaves the account alone, and only a check-in makes a record.

The register is a struct of its own, so a standby's leader and pairing can join it.

## A home that has no list

After a refounding, and after the upgrade, home has no list. Reading nobody would lose everything, and the edge's own plan may be as old as its folder.
So the leader fills the list from its plan, with the backups and the former backups that are not retired. That is the only use left for the plan's former backups.
A start may then wait for a node that has had no copy for years, which costs time in a rare double fault. A running edge states its true list within a round trip.

## Ending a fence

The steward used to give the edge only what its restored reservations needed. The edge had to set quota aside while that was in flight, and each line of a fence carried a total for the purpose.
Now the whole fence becomes quota, with its deadline, and the policy returns what is spare. A refounding's fence has no amount, so it still shrinks to the edge's list and waits until the link fits.

A declaration to a refounded steward used to count use as quota. Restored use may have been released long ago, so the steward now takes no more than the quota that the edge names.

## Old formats

The ledger reads one format. An old entry that may or may not be committed cannot be replayed under new rules, so the upgrade turns it into the ledger that the old rules gave, which one operation installs.
