# Contradictions in the manual

**Found by** model testers, who listed every promise of cadb773 and found 32 places where two documents disagreed, or one disagreed with the five promises. They are D1 to D32 in the model testers' list of promises.

**Cause.** Most came about in one of two ways. A limit was written down where it was found, and the stronger sentence elsewhere was left standing. Or a feature changed the manual and not the comments in `proto/`.

**The rule.** Where a page misdescribed the code, the page changed. Where the product falls short of a promise, the promise stays, and the shortfall is a known issue in the README.
Three narrower promises were weighed and not adopted: that the 45% for renewals be of what fences and class limits leave, that unknown ids wait for every steward, and that a busy core may refuse calls.
Each stands as a known issue beside the old promise.

| | Subject | What became of it |
| --- | --- | --- |
| D1 | Cloned disks | [Narrowed in the code](edges-bear-witness.md). The README's first paragraph no longer claims them, and what is left is a known issue. |
| D2 | 95% on thin links and in faults | The promise stays. The guarantees call these misses, where they were exceptions. Known issue. |
| D3 | 95% on other links | The same. The guarantees and the page on files now say that clumps miss it there too. |
| D4 | How an admit ends | The guarantees say that a plain `fence end` overrules promise 2, on an operator's word. |
| D5 | Reassigning quota | The same, for promise 4. |
| D6 | Local decisions | The wait after a clean stop or a reboot [has no fix](what-nobody-can-notice.md), and is a known issue. The page on steward machines now names the topology's `wait`. |
| D7 | 5 ms | The promise stays, and the guarantees say who misses it. Known issue. The README's sample run is left as it was measured. |
| D8 | Confirmed data | Records that no backup had, and events, are a known issue. Deploy says what a lost disk takes. A power loss [no longer skips events](bugs/events-skipped-after-power-loss.md). |
| D9 | Catching up first | The guarantees add that what cannot be checked is marked `unconfirmed`. A [lost last write](bugs/trusted-tail-is-lost.md) is now noticed, and a trusted disk that is put back is a known issue. |
| D10 | Lowered capacity | The guarantees say that lowering evicts nothing, and that renewals can keep a link above it. The behaviour is unchanged: refusing them would end sessions. |
| D11 | Replacing a disk | Deploy was right: events outlast a clean stop. The API page says so, and Deploy names exit status 4. |
| D12 | What a stop costs | Deploy now says that it fences and loses nothing, but that the edge waits for other nodes. |
| D13 | Renewals on a removed link | Operating was wrong. A removed link has a row of its own. |
| D14 | Stranded reservations | The tables of errors were too wide. The code refuses only a later expiry or a raise that would stay on such a link. |
| D15 | Extensions | The recipe names the two exceptions. |
| D16 | A steward's outage | The second release's changelog claimed too much: a pause or a cut adds nothing, but members that are down can. The README and Deploy add that time. |
| D17 | Rolling upgrades | The fourth release's changelog now says that an upgrade rolls if it keeps the peer protocol. The two since have not. |
| D18 | Pages of `WatchEvents` | `admission.proto` was wrong. The default is 1,000. |
| D19 | `already_exists` | `admission.proto` now compares with the first Reserve too. |
| D20 | Safe to repeat | Fixed by [revisions](revisions.md). `admission.proto` names the minute, and a Modify without a revision is a known issue. |
| D21 | Doubt | `admission.proto` says doubt where it said a lost disk. |
| D22 | Rejections in doubt | The guarantees say "of a Reserve", and Modelling warns that the id may be live. |
| D23 | Class shown | `admission.proto` says that a removed class reads as the last, and no longer speaks of renaming one. |
| D24 | Down links | The API page says that a cut-off edge does not know. Known issue. |
| D25 | Loopback | The API page excepts operators' commands. |
| D26 | Age of status | Both were true: a gathering is a second old, and the reports in it ten. Each place now gives both. |
| D27 | Stranded count | The code counts both kinds. `status.proto`, the metric's help, the alert, `status` and `list --help` now say so. |
| D28 | Slices | Both were true: 0.1 ms in the API server, and 0.3 ms in the core. Each page says which it means. |
| D29 | Surviving two losses | The page on steward machines adds that three rebooted members wait for a fourth or for `attest`. |
| D30 | False reject | The README now counts first answers for which there was room, as the judge does. Benchmarking has the detail on classes. |
| D31 | QuotaLagging | The alert is right, since those runs do miss promise 5. The runbook says that thin links fire it with no fault. |
| D32 | Scale | Still not run on 1,000 machines, and steward machines are still extra. Known issue. |

The table of what a fault costs was measured again. A run just before 7613c8c had 48 false rejects at an edge that was cut off for an hour, where cadb773 and 7613c8c have none.
The other figures name the release that they were measured on.

**Test.** `TestNoLinkInTheManualIsDead` checks the links. Nothing checks that two sentences agree.
