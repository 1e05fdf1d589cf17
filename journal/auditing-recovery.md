# Auditing starts, clones and the new traffic from outside

**Problem.** The outside check knew two kinds of restart, with the disk and without. A start now has three proofs or none, restored
reservations can be renewed or kept, and requests have groups, classes, options and protection. Run unchanged on the new code, it gave
406 violations in two trials, all of them renewals that the guarantees now allow, and it could not have seen a needless fence at all.

## Choices

- **A fault's kind says what the documents promise, not what was done.** A clean stop followed by an empty disk is a `crash`, since nothing may be lost
  or fenced. A reboot of an untrusted disk is a `disk-loss` that may forget nothing. The old checks then apply unchanged.
- **Fences that outlast the trial.** With a reach of 10 s, a needless fence or a `fence end` that does nothing hides among the faults.
  The new trials have a `max_ttl` of two minutes, and long-lived reservations that are still there to restore.
- **A clone needs no proxy.** A local cut is enforced at both ends by node id, so it would cut the clone off too. Instead the original's messages are
  delayed by an hour, the clone gets new addresses by `apply`, and the callers' connections are moved to it. The original's admits count as the old quota.
- **A renewal counts as new use in the check of promise 4.** Overbooking alone would miss a free renewal until the fence ended.
- **A reservation on a protected path is live only where it is sure to be**, and held wherever it may be. A move is seen only at the next read.

## What changed in strictness

| Check | Now | Why |
| --- | --- | --- |
| A restored reservation cannot be changed | It can, and must then be ordinary. `failed_precondition` is a violation. | Documented change |
| An extension that a lost disk took must hold until its expiry | It gives way to the terms that a later Reserve, Extend or Modify states. Its bandwidth is still counted. | Documented change |
| A cut-off region rebalances within 2 s | Dropped. Its quota is now held to promise 4. | Stewards are spread over regions |
| `limit:four-of-five` | A violation | The same boot needs no fourth member |
| `limit:rejects-live` | Only across a reboot | The boot mark shows a rollback within one boot |
| Only wiped and copied disks are fenced | Rollbacks, zeroed tails and untrusted reboots too | They are now noticed |
| An id may return a minute after its first call | Also no sooner than a minute after the release that ended it | See below |

## What it found

- **A repeated Release did not restart the id's minute.** With a full disk, a Release was `unavailable` for 21 s and then acknowledged. The same Reserve
  was admitted 43 s later, for five ids. The old judge excused any Reserve a minute after the id's first call, and noticed only because a listing
  then showed the id. Every Release now keeps the id dead for a minute.
- **A reservation made without a class showed none**, though the `.proto` file said it would show its class.

Wrong guesses, each of which first read as a violation: a steward shows a frozen holder with nothing reserved, so its slack must be judged by the clients'
record; a reservation reads as stranded for the 50 ms before it moves, with no event for that; a new leader can list a fenced edge as silent too.

## Separate machines

Nine 2-core virtual machines in three regions 10 ms apart, and the load on a tenth at least 2 ms away: 1,080 new ids a second, `max_ttl` 10 min, `lease` 1 min.
Power loss dropped unsynced writes, and the boot mark was removed. Three runs made 5.76 million calls, with no wrong answer but the one above.
False rejects are first tries on links that are not thin, from the event until service was whole. Frozen is the peak on the oversubscribed core link.
Calls that a dead edge could not answer are not counted.

| Event | False rejects | Frozen | Full service |
| --- | --- | --- | --- |
| Every process killed for 2 s | 1 | 12% | First admits 0.46 s after the start |
| A process killed while cut off | 11 | 5% | It admits 0.42 s after its start, still cut off |
| Power loss for 3 s, trusted disk, a leader | 88 | 11% | 0.35 s after the start |
| The same for the whole fleet | 137 | none seen | 0.41 s |
| The same while cut off for 6 s more | 1,298 | 10% | 0.5 s after the heal |
| A region's blackout, with two of three dark for 18 s | 870 | 48% | The third admits in 0.16 s; whole 0.4 s after the others start |
| The whole fleet, with two members of a steward dark | 6,341 until `attest`, 13 s on | 27% | It admits 0.84 s after `attest` |
| Power loss, untrusted disk, `--keep-restored` 15 s later | 2,407 | 20% | When the command returns, in 0.1 s |
| The whole fleet, three disks untrusted, the same | 4,449 | 34% | The same |
| A machine destroyed, replaced in 48 s, kept 32 s later | 4,278 | 5% | The same, in 0.16 s |
| A region cut off for 20 s | 137 | 29% | 0.27 s after the heal |
| A full disk that failed writes for 24 s | 2,144 | 16% | 0.47 s after space was freed |
| A full disk replaced under a running process | 519 before the stop, 64 after | 6% | 0.76 s, with no fence |
| A move to a new machine with an empty folder, 48 s down | 2,563 | 11% | 0.76 s, with no fence |
| A move with a copied folder, 77 s down | 3,984 | 18% | 0.28 s, with no fence |

In settled time there was 1 false reject in 407,518. The p99 at the client was 6.6, 8.0 and 13.4 ms, with the network and a loop device in it, so these runs do not show promise 3.

A stopped edge costs about 50 false rejects a second while it is down. Its steward keeps all that was reserved at the stop until the edge's
horizon, although most of those reservations end within seconds. The slack comes back after 5 s.

## Can it fail?

Thirteen of the simulator's planted bugs were built into the real binary, and each was run through one trial. Eight were caught at once.

| Missed at first | Why | Change |
| --- | --- | --- |
| The boot mark is no evidence | The trial's disks were untrusted, and so in doubt anyway. | A trusted disk is put back within one boot while cut off. |
| A class's limit is as large as its link | The limit was 97%, and links fill only to about that. | The limit is 90%. |
| A stop's offer keeps nothing; what is kept is freed with the fence | The reservations ended before anybody took the bandwidth. | `unbacked` compares a steward's books with what clients know to be live. |
| What is kept is not set aside | Not found. The window is probably only the moment before the command commits. | None. Only the simulator catches it. |

`unbacked` then showed an error of the judge's own: an id that a lost disk forgot, and that was admitted afresh 23 s after its expiry, was counted as live in between.

## The run on 25eaecd

All 23 trials ran on commit 25eaecd, on a quiet 32-core machine, in 4 min 42 s. Twenty-two gave no violation in 6.35 million calls, with no false reject in
331,389 settled first tries. Alone, `quiet` had a p99 of 3.1 ms, and 3.3 ms cut off. Six trials at once made the disk too slow to judge that in the others.

`trusted` failed, because `fence end --keep-restored` refused. A 600 Mbps reservation had been released under 50 ms before its region was put back. No backup had the release,
so it was restored, and it exceeded the fence. That is the documented refusal, and the script had not allowed for it. The script now repeats the command once
that reservation has expired. Its second run passed, but did not meet the refusal again.

## Small stewards, late starts and batches that wait

The product gained rules that no trial met, so six trials were added. Three of them were also run on 2021176, which lacks those rules.

| Trial | What it adds | Can it fail? |
| --- | --- | --- |
| `stops` | A stopped edge's quota is back 2 s after its last expiry, and never before. Batches keep their order behind a `wait`. | On 2021176 both fail. |
| `refusals` | A release is lost with a disk after another edge has taken its bandwidth, so `fence end --keep-restored` must refuse, and then succeed. | The script fails if the command does not refuse. |
| `pair`, `trio` | One member of two or three is put back or cloned. | `pair` found the fault below. |
| `blackouts` | Three rebooted members elect a leader once attested. A trusted member that was put back must not make a majority. | With no attestation, 2021176 elects nobody. |
| `latecomers` | A trusted disk and an old closed log start after their steward has been refounded, and must be in doubt. | Not tried. |

- **A pair stopped for good when one member was put back within one boot.** The boot mark made it discard its replica, which two voters cannot replace.
  The same rollback across a reboot recovered. That cost time and no right answer, and is mended.
- **The judge missed a Release that overtook its own waiting Reserve.** Every answer in such a batch is a denial, and each denial was judged only against
  earlier admits. On 2021176 the trial only lacked evidence. A Reserve that is told its id has ended now needs an earlier call that could have ended it, which gave 77 violations there.
- **A changed restraint on chaos showed a trade that the guarantees did not state.** Trusted disks had been allowed to stand in for `attest`, and chaos
  no longer drew the fault that this made unsafe. The rule was taken back: see [trusted-replicas.md](trusted-replicas.md).

The second refounding in `refounds` takes 11 s, because the command waits for four dead or paused edges. The sleeper's horizon has passed by then,
so only `ruins` and `latecomers` test a refounded steward's fence for an absent holder.

## The run on 1270119

All 29 trials ran once, on a quiet 32-core machine, in 5 min 36 s, and the exit code was 4. There was no wrong answer and no missed target of time in 7,729,709 calls.
None of 398,530 settled first tries was falsely rejected. Counting only what was live, 482 were, and 422 of those were in `trusted`; we did not look into why. The thin link had 17,214.
Alone, `quiet` had a p99 of 2.1 ms, and 2.2 ms cut off. Six trials at once made the disk too slow to judge that in the others, whose p99 was 5.8 to 27 ms.

Both documented limits were met. In `outages` a dead edge's quota came back 12 s past its horizon, which cost 249 false rejects that are not in the count above.
In `trusted`, 33 repeats of live ids were rejected with `CATCHING_UP`. A stopped edge's last quota was back 1.1 s after its last expiry.

## The run on 647672a

All 29 trials ran once more, in 5 min 41 s, and the exit code was 1, because `fibre-cuts` failed. Its `link-down` chose an edge that had just been cut off and did not yet know it,
and gave up after 10 s without trying another, although the steward had a leader. So the link never went down: judged afterwards, that record has no wrong answer, and 772 `slow-move`s. We did not run it again.

The other 28 met only the two documented limits in 7,472,040 calls, and none of their 386,767 settled first tries was falsely rejected. Alone, `quiet` had a p99 of 3.1 ms, and 2.8 ms cut off.

## Reading the changes to tests

Every change to a test, to the checker and to the restraints on chaos was read by someone who had not written it. Reading the product's fixes beside them found two faults that chaos had not.

| The fix | What it broke | Why chaos missed it |
| --- | --- | --- |
| A class's limit was fenced by what nobody had claimed of it. | A limit that was added while an edge was awaited no longer counted what that edge might hold. | The checker allows the highest limit that a class has ever had, so it cannot see that a new or lowered one fails to bind. |
| A damaged log of plans was written afresh. | The damage was what stopped a founder from founding a refounded steward twice. | It takes two damaged logs and two starts, and one such founder breaks no promise. |

Both now have a test. The first was mended, and the second was taken back.

`link-down` and `link-up` now give one edge 3 s and then try another. `fibre-cuts` alone then ran once on 046369a, on a loaded machine, with every answer right and its latency not judged.
The other commands that change the cluster still keep to the first edge that they pick.
