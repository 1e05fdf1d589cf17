# Trying the fixes of pardons and twins

A model tester attacked the fixes from [the trial of giving way](trying-giving-way-and-the-export.md) and [that of held breaks](trying-held-breaks.md), for about 20 minutes on a busy machine.

## Finds

All three showed on real processes. The first two are fixed, and nobody else has tried those fixes.

- [A session renewed into room that was given away](bugs/a-session-renewed-into-room-that-was-given-away.md).
- [A damaged original evicted its waiting copy](bugs/a-damaged-original-evicted-its-waiting-copy.md).
- [A paused standby lets a replacement fence its pair](bugs/a-paused-standby-lets-a-replacement-fence-its-pair.md), which is open.

## Seed 280202789

It failed as `wrong-way` on a33cf8a3 and d68a7455, and the checker was out of date. A session of 2,808 kbps was refused at 14.9 s. A larger one had to go at 17.2 s, and the first was renewed at 17.5 s. All that stayed then left 284 kbps of the tightest limit, and nobody was refused afterwards. So it was [a true surplus](pardons.md).
By the sessions' expiries, the last limit was met no later for it. The capacity was met about a second later, which is the recorded cost of a pardon.

`ExpectRelief` now accepts a renewal during an excess only at feature version 9, without a group, and if all that are not refused at that moment fit the bound. It judges every renewal, and not only the first. The seed passes on both commits. Another model tester read the change and accepted it.

| Mutant | Outcome |
| --- | --- |
| Each edge pardons once without an offer. | The new rule fails it, in the story of a lowered link. |
| The steward's surplus is 3 Mbps too large. | That seed fails, since the link does not fit in two ttls. |
| It is 1 or 2 Mbps too large, or an edge ignores the size of its offer. | That seed passes, since each gives the same single pardon in it, which fits. |

## What held

| Attack | Outcome |
| --- | --- |
| A loaded pair's leader was replaced while it ran: at feature version 8, on untrusted disks, by a copy of its own folder, by a machine that crashed as it started, beside a standby that paused for 0.3 s, and with 100 ms to home. | In 118 replacements nothing was fenced, and none of 31,435 admits was lost. |
| A waiting copy lost power, and its original then booted. | The original exited with 3. |
| Two links were lowered in turn under 48 sessions, 24 times, before the first find was fixed. | Both always fitted within two ttls. The slowest took 1.6, which led to that find. |
| With our fixes, a lowering was undone beside a dead edge, on a second link that had refused sessions of its own. | Only the four that this link needed expired. Before ed339f04, 13 did. |
| With our fixes, a storm replaced a half 31 times. | Nothing was lost or fenced. |
| The scripts of an undone lowering, a waiting copy, a silent standby, guessed times and a fence from before the upgrade ran with our fixes. | They hold. |

We tried no new case against the last three of those fixes, and only read that of the alert's label.

## As second reader

| Change | Verdict |
| --- | --- |
| The checker excuses a guessed time only beside a wrong wall clock | It is stricter than the rule before it, on both kinds of page. The excuse is still wider than it need be: it lasts for good, and a slow clock or a slight slew earns it too. |
| A break is held to what the other half had when it answered | It is looser, and rightly. It excuses only frames that reached the same process after its first answer to the numbered start, and that no word has shown. With no such answer the old rule holds, and so it does for all that a paired leader has confirmed. |
| The model `standby` has the sounding | Without `SOUNDS` it has the same steps as before. It adds an assertion and three mutants. We read it, and did not run it. |

## Leads

- An Rx gateway of 0.9.0 does not know `timeUnsure`, so after `finish-upgrade` a fast wall clock could still mislead it.
- Chaos lowers only one link under sessions, so it cannot find the first bug's kind.
