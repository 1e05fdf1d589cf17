# The audit of the front door

Tenants, atomic batches, gateways and the export were added, and giving way was rebuilt. The audit knew none of them, and had never run two releases together.
This entry says what it now holds them to, and what that found. Its author, a model, wrote none of them.

## The promises

They were listed afresh from the manual. The five promises and those of [recovery](audit-of-continue-or-break.md) stand. These were missing:

| Promise | Violation | Trials |
| --- | --- | --- |
| A tenant's ids, groups, owners, listings and events are its own, and it gets only its classes, even from an edge whose disk knows no tenant. | `trespass`, `locked-out` | `tenants`, `medley` |
| No tenant or owner passes its limit, or is rejected short of it. A lowered limit ends nothing and refuses no renewal. | `over-held`, `wrong-limit` | The same |
| An atomic batch takes effect whole or not at all, answered or not, and in a lost tail too. | `half-batch` | `atomics`, `medley`, the upgrades |
| A gateway gives the answer of the right edge, and a search that is not marked incomplete misses nothing. | Every check on an id | `gateways`, `medley` |
| At the gate, 204 means live at that rate. A viewer is renewed, is freed within a ttl, and can come back. | `wrong-gate` | The same |
| Every event is exported at least once, in order and under one id, and every gap is told. | `wrong-export` | `exports`, `medley`, the upgrades |
| Two releases run side by side, any node can go back, and `finish-upgrade` fails until all have the new one. | Every check | `upgrade`, `machine-upgrade` |
| Lesser classes give way first, no more than is lacking, and stay refused. The link fits within two ttls. | `wrong-way`, `slow-way` | `giving-way` |

Rx, NATS, a tenant's flood or removal, and batches that swap one id for another are promised too, and are not audited. Only their authors' tests cover them.

## How the checks were chosen

The alternatives here were weighed, and not built.

**Tenants share their names.** All three send the same ids and groups, and the record puts the tenant before each. So every older check finds what one tenant's call did to another's id.
Distinct ids with a rule of their own would have tested the filters, and never a collision. Tenants are added after the founding, so that a wiped edge starts without them.

**A count that leaks.** A rejection is wrong if the request fitted throughout the second before it. That seems generous, but a leak lowers every peak, so it still shows.
What a tail may have taken is not counted: its fence protects the link, and nobody knows whose it was. A tenant can therefore pass its limit by a lost tail.

**Bundles.** Deciding for each part of an unanswered batch whether it applied needs a case for each call, and for each way that a tail can undo it.
Instead some ids are only ever changed together and alike, and must always look alike. Reading them atomically would trust what is under test, so the first is read again last.
Bursts of batches of 60 to 120 calls make a kill meet one. `atomics` looked 175 and 98 times after an unanswered batch in two runs, and 51 and 54 times after one that a tail may have taken.

**The gate** answers only with a status, so its answers are held against the events that a reader gets at the end. **The export** is held against the same events, which are held against the calls.

**Two releases under one `up`.** It starts each node from its own path, so the trial replaces that file before each start. Every fault then works as it did.

To see that the trials can fail, three bugs were planted in one binary:

| Bug | Found in one run |
| --- | --- |
| A start forgets what tenants hold. | `over-held`, 8,280 times |
| An atomic batch is written as two frames. | `half-batch`, 3 times |
| The export saves its cursor before it delivers. | `wrong-export`, 9 times |

## What it found

**A gateway destroyed every gRPC error.** An edge sends an error as headers alone, and the gateway did not end the stream with them. Callers got `internal` in place of `not_found`, `already_exists` or `data_loss`: 2,558 times in 9.5 s with no fault. It was fixed in 5734af67.

The `gateways` trial passed all the same. A call with no answer may have done anything, so every check excuses it, and only first Reserves had to be answered. It showed in `medley`, where some of those are denied.
Now every call in settled time must have an answer.

**A refusal does not outlast a change of leader.** In two runs of three, at 5734af67 and fb5ea8b2, sessions that were giving way were renewed just as a restarted steward machine took back the lead, and were refused again at their next renewal.
The last stranded session then moved 10.3 s after the cut, with a ttl of 4 s. The third run took 7.8 s. Nothing was overbooked, and no stranded session lapsed.

Giving way was exact otherwise: 99.95% of a halved link stayed in use, and 98.6% of one that took another's sessions.

## Wrong guesses

Four verdicts were the checker's fault. Each has a test now.

- A class that is denied is no false reject.
- A stranded session is not told to give way when its renewal is rejected. That happens for about a second after the cut, and after its edge's crash, until room is owed to it. It must not lapse.
- A blackout in the middle of a fence delays its end, here by 2.07 s. One of two checks knew that as `limit:late-quota`, and the other did not.
- An owner seemed 276 kbps over its limit. A listing had waited in a paused gateway since before an admit, and its terms, from a later Modify, were taken for the first.

## What is not known

Every trial ran at least once, and the new ones three or four times, on five builds and a machine of 32 cores with a load of 15 to 150. A bare synced write took up to 280 ms, so the 5 ms was not judged.
Nine runs had 1 to 23 settled false rejects, one restart on an empty folder took 1.28 s, and in two runs of `medley` some calls took just over a second.
Where they were looked into, the machine was slow at that moment too. Only a quiet run can show that to be the whole cause.

One miss is not explained. `medley` with seed 3 at a0dc1980 had 181 false rejects in 19,822, from 2 to 5 s after one region's slow network was mended, and up to 7 s after another's cut.
Most were `QUOTA_ON_ITS_WAY`, chiefly in the region that had been cut off, and no quota was frozen. The bare write took at most 61 ms then. That is within promise 5's 15 s, and past the audit's 2 s.

## The whole run

All 57 trials then ran once on edc32438, seven at a time, which alone loaded the 32 cores to about 40. Every answer was right, and no trial had too many settled false rejects. It exited with 3 all the same.
Six trials missed 5 ms at p99: `quiet` had 10.4 ms at its cut-off edge, and `refounds`, `same-boot`, `rolling`, `tails` and `snapshots` had 5.1 to 5.8. In 17 places the disk was too slow to judge by.
The trials share one disk, so a run of one at a time is needed to say how much of that is the product's.
