# A second reading of 0.9.0

After 3a16daec the manual was rewritten, and several checkers and tests were changed. A model tester that had written none of it read the contract against its earlier versions, and read each of those changes. The changes to detours had a reader of their own, and are left out here.

## The contract

The guarantees were compared sentence by sentence with those of 3a16daec and of 0.8.0. The pages on recovery, limits, known issues and the API were read beside their old versions. The rewrite had changed none of the five promises, and no bug had vanished: three entries went with their fixes, and one moved from the limits to the bugs.

| Where | What had changed | Now |
| --- | --- | --- |
| README | The limit about expired reservations after a blackout was gone. | Restored. |
| README | Going on alone had lost its bound, the lease, and a gateway its dependence on reaching the edge. | Restored. |
| README | Its short list of bugs left out the first, which can overbook a real link. | Added. |
| The callers' guide | "A delayed copy of an older call changes nothing" had no exceptions. | It names the minute and the lost disk. |
| Events | A slow reader "slows nobody", which was new, and is false behind a proxy that shares connections. | Removed. |
| API reference, retries | `unconfirmed` was only for restored reservations, and no longer ended with the fence. | Both corrected. |
| Known issues | The entry about a thief's fence no longer said that `fence end` does not free it. | Restored. |
| Guarantees, known issues | They said that "a few" or "some" edges miss 5 ms on one-core machines. In the release's run, two thirds of the undisturbed ones did. | They say "most". |
| Guarantees | Since before the rewrite, nothing said that those for tenants and an edge's key begin with `finish-upgrade` in a cluster from before 0.8.0. | Restored from 0.8.0's page. |

Four guarantees are narrower than 0.8.0's, and the changelog had given the feature without its price. It now says these:

- An edge that goes on alone loses all since its boot with its disk, and a trusted disk that is restored in place can spend old quota.
- A silent edge's whole quota counts on its detour, which can reject every request there.
- An expired reservation's room can be freed up to 300 ms later after a reboot or a step of the clocks.
- `trust_sync` is the operator's word that no sync is dropped.

A snapshot from before `trust_disk` was withdrawn, which goes on alone, is rightly a limit: to an edge that is cut off it is the same history as a power loss under the old topology. It is new since 0.8.0, and the guarantees now name it among what is not covered.

The writer of the page on recovery had guessed at some terse sentences. Those about a member that is written over, and a close that only the old disk can save, agree with the code. Those about the journal's two copies and a region's outside witnesses agree with the other pages. The one about a copied member that is needed to remove another was not traced.

## Checkers and tests

| Change | Verdict |
| --- | --- |
| The audit's `checkWait` | The old rule contradicted the documented, selective `wait`. The new excuse needs the topology's own wait, and a link of the route past 95% within a second. The load does leave out a wait that equals the topology's. An early second choice is now judged too. |
| The audit's `mayGoOnAlone` | It is wider for a clean stop inside a cut, as the guarantees are, and such an edge then has to serve. It is narrower for pairs. |
| The audit's lanes and collections | No limit has changed, and a verdict loses no field between processes. But the README's command now keeps the folders in memory, so its 5 ms include no real sync. The README now says so. |
| The audit's checks of detours, `Ensure` and leases | They are only additions. |
| `checkIns`, `checkStalls` (63cebb60) | Each excuses a part of the time that it excused before. |
| The dashboard's test (8876f596) | It is as strict as before the recording rules. It changes one rule's `> 0` to `>= 0`, so that filter itself is not run. |
| `verify/known/page_test.go` | Stricter: each bug needs advice, and each name a Go test. |
| The eight scripts that became Go tests | Stricter, since each control runs and none is skipped when it fails to show. The simulated distant steward is the same story. The slow disk's test has no traffic during the stop, and shows the same overrun. |
| The end-to-end harness on the shared rig | The same time-outs, and a crash still fails its test. |
| The simulator's `checkedInSince` | It could have switched `checkOtherHalf` off, if home heard of a break before the checker did. It has not: that check still catches its planted bug, in 26 seeds. |
| The simulator's three excuses for breaks and orders, its images' declarations, and `releaseProtected` | Each follows a cause that the real product has. The last hides no leak, since the links are still filled after the releases. |
| The simulator's `hasPassed` | **Looser in one case.** After the clocks go wrong, it took the whole step off every later deadline, which for a slewing clock could be hours, far more than it had gained. It now takes off only what a clock can have gained. A deadline that a sound clock has stated beside fast ones still gets that allowance. That is only in a trial's last phase. Deadlines from before the fault, and the cover of each reservation, are held as before. The rest was not tightened, since the checker is not told whose clock stated a deadline. |
| Its excuses for a start that was overtaken, a copy from before the key, a late hang-up, and a disk's lone runs | Each is tied to its cause, and the last only repeats the product's own ranking of logs. After the first three, the planted bugs of a pair's lost disk, its shorter log and its late order were still caught. |
| The audit's idle streams | **A little looser.** A stream that ends while it is idle is opened again unrecorded, so one that the product dropped for no reason no longer fails the next call. One that ends under a call still does. |
| The webhook's test | It had come to repeat every notification after a 503. Those that are refused without a leader must again be refused at once. |
| The manual's examples | Their waits are lengthened to 10 s, so those tests no longer show that 0.2 s is enough. |
| The repeated CANCEL, and waiting for each edge's view | The tests were wrong, and are as strict about the product. |

"Excuse a leader's syncs for three seconds after a large frame" changes the product, and no checker. For those seconds a slow sync does not make a leader hand over. A disk that stalls then is still found by the rule for stalled disks, later than the usual 50 ms. That needs a frame of 4 MiB.

Two fixes for tests that failed on a busy machine changed the product too. An early refusal waits for the end of its request, and a leader that stops waits up to 2 s for its successor. Each wait has a bound, and neither touches what is decided or saved. They were only read.

## The fixes for failing seeds

| Fix | Could it lose a call, or overbook? |
| --- | --- |
| Quick breaks wait for the clock | No. The names of incarnations are as far apart as before, and the wait is at most a second. This was only read. |
| A closed log's offer needs no frame | No. The offer waits for the close record, and no run goes on alone from a closed log. This was only read. |
| Home records a number that it did not give | **The case that it left open could lose a call.** If the clone gives the same number to the other half, both checked in. [That is now fixed](bugs/home-had-not-numbered-the-run.md), and the first fix for it was itself wrong. |
