# The figures of 0.9.0, run by run

Most of [the manual's figures](figures-before-0.9.0.md) were of three older builds, so they were measured again, beside 0.8.0 (6ead4b46) and the first version (666b45e). [The manual](../docs/figures.md) has the commands.
Each set of runs had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, though its host was shared. The builds ran by turns, with no run beforehand. A cell lists its runs in order, and no run is left out.

## What it showed

- **0.9.0 takes half of 0.8.0's processor time in the stadium, and about three quarters of its p99.** The aims were 0.5 and 0.6.
- **Three edges at 6,000 reserves a second are no faster than on 0.8.0,** as far as six rounds can show. 0.8.0 had the lower p99 in two of them. The machine mattered more than the build: both were 2 ms slower on one than on the other.
- **Saturated JSON over HTTP/2 costs 3% to 9% more than on 0.8.0,** in all six phases, though it answered as many calls. That was not profiled.
- **A flood slows a quiet tenant by a third to a half more than on 0.8.0,** in both floods that were compared. That showed only after the code was frozen.
- **Plain callers get 1% more false rejects,** for a reason that was not found.
- **The floor had stopped working.** The Go client now asks each edge who leads its pair. `benchmarks/cpufloor` took that call for a Release and panicked, which cost one set of runs. No test runs it. It now leaves the call open, as an edge does.

Not measured again were the grid, the simulated outages, the stalls, the crowds, the clients, the takeovers, the gateway with TLS, and the false rejects under faults. The machine could run only one benchmark at a time, and there was no time for those.

## The stadium

| | p50, ms | p99, ms | The median edge's part of a core | Its memory, MiB |
| --- | --- | --- | --- | --- |
| 0.8.0 | 2.67; 2.51; 2.32 | 5.44; 4.83; 4.70 | 32.9%; 31.7%; 30.7% | 48; 48; 47 |
| 3a16daec, by turns with it | 1.78; 1.75; 1.82 | 3.50; 3.79; 3.78 | 16.1%; 16.4%; 16.3% | 50; 50; 50 |
| 0.8.0, on another machine | 3.01; 2.67; 2.22 | 6.56; 5.44; 4.70 | 33.5%; 32.6%; 29.8% | 48; 49; 47 |
| 9d81a7e5, the frozen code, by turns with it | 1.96; 1.85; 2.10 | 3.94; 3.87; 4.54 | 17.4%; 16.8%; 17.3% | 49; 49; 49 |
| 666b45e, on another machine | 0.91; 0.97; 0.92 | 1.90; 2.04; 1.97 | 18.7%; 19.8%; 18.9% | 29; 28; 29 |
| 4531f34a, by turns with it | 1.74; 1.80; 1.79 | 3.55; 3.70; 3.68 | 16.3%; 16.0%; 15.9% | 50; 50; 50 |

Each build ran its own `bench`. 666b45e's trace has 75,414 requests, of which 7, 10 and 11 were falsely rejected. The others' has 75,297, with no false reject.

## False rejects

These are counts, and not rates. The simulator is deterministic, so each is one run, of 09b3380d or of 0.8.0, with `--edges 400 --duration 6s`. The manual's earlier figures were of 30 s, so the two do not compare.
A cell with three counts has all false rejects, those on links that are not thin, and those left after one retry. The last four columns are of 09b3380d.

| Scenario | Seed | Requests | 0.8.0 | 09b3380d | With the change below | Carried, % of the ideal | The worst edge's odds, points under the ideal | Messages a request: others; backups' | The busiest steward machine's, a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `evening` | 81101 | 286,756 | 223; 0; 0 | 230; 0; 0 | 231 | 99.88 | 8.4 | 1.13; 3.90 | 3,396 |
| `evening` | 81102 | 288,659 | 385; 0; 0 | 393; 0; 0 | 392 | 99.87 | 7.7 | 1.28; 3.90 | 4,796 |
| `evening` | 81103 | 287,956 | 708; 1; 0 | 709; 0; 0 | 710 | 99.89 | 6.1 | 1.13; 3.89 | 5,199 |
| `evening` | 81201 | 290,184 | 2,158; 0; 0 | 2,176; 2; 0 | 2,149 | 99.83 | 8.5 | 1.46; 3.95 | 6,805 |
| `evening` | 81202 | 288,750 | 830; 0; 0 | 853; 0; 0 | 856 | 99.87 | 6.3 | 1.53; 3.92 | 4,781 |
| `evening` | 81203 | 287,808 | 1,195; 0; 0 | 1,192; 0; 0 | 1,185 | 99.85 | 7.1 | 1.59; 3.94 | 5,460 |
| `kickoff` | 81101 | 251,458 | 337; 0; 0 | 332; 0; 0 | 331 | 99.84 | 9.6 | 1.69; 3.74 | 5,219 |
| `kickoff` | 81102 | 249,497 | 648; 0; 0 | 669; 0; 0 | 652 | 99.84 | 10.4 | 1.58; 3.77 | 6,569 |
| `kickoff` | 81103 | 251,239 | 1,026; 0; 0 | 1,060; 0; 0 | 1,034 | 99.86 | 11.3 | 1.73; 3.78 | 5,372 |
| `kickoff` | 81201 | 252,194 | 2,176; 0; 0 | 2,207; 0; 0 | 2,225 | 99.81 | 6.7 | 2.03; 3.84 | 8,735 |
| `kickoff` | 81202 | 254,291 | 994; 0; 0 | 995; 0; 0 | 1,017 | 99.85 | 7.6 | 1.86; 3.81 | 7,493 |
| `kickoff` | 81203 | 243,607 | 2,119; 0; 1 | 2,147; 0; 1 | 2,147 | 99.85 | 6.8 | 2.15; 3.85 | 6,258 |
| `backbone` | 81101 | 294,974 | 1,704; 0; 1 | 1,672; 0; 0 | 1,689 | 99.70 | 6.7 | 2.13; 3.94 | 9,836 |
| `backbone` | 81102 | 296,435 | 1,449; 0; 3 | 1,456; 0; 6 | 1,460 | 99.77 | 7.1 | 1.53; 3.87 | 5,375 |
| `backbone` | 81103 | 296,225 | 1,417; 0; 0 | 1,399; 0; 0 | 1,402 | 99.74 | 7.4 | 1.43; 3.87 | 4,456 |
| `backbone` | 81201 | 298,528 | 2,497; 0; 6 | 2,502; 0; 5 | 2,501 | 99.78 | 9.6 | 2.06; 3.93 | 7,604 |
| `backbone` | 81202 | 296,687 | 540; 0; 1 | 546; 0; 1 | 549 | 99.72 | 8.0 | 1.47; 3.85 | 4,856 |
| `backbone` | 81203 | 296,758 | 2,847; 0; 6 | 2,808; 0; 3 | 2,880 | 99.70 | 11.8 | 1.90; 3.89 | 5,861 |
| `rings` | 81101 | 254,146 | 2,463; 0; 0 | 2,608; 0; 0 | 2,621 | 99.82 | 10.7 | 2.10; 3.79 | 6,910 |
| `rings` | 81102 | 251,120 | 511; 5; 0 | 528; 3; 0 | 531 | 99.90 | 8.4 | 1.40; 3.69 | 4,927 |
| `rings` | 81103 | 250,662 | 3,265; 1; 0 | 3,340; 0; 0 | 3,306 | 99.85 | 8.4 | 2.49; 3.91 | 9,775 |
| `rings` | 81201 | 249,890 | 1,468; 1; 0 | 1,476; 0; 0 | 1,464 | 99.90 | 7.3 | 1.83; 3.80 | 5,068 |
| `rings` | 81202 | 253,911 | 4,009; 2; 0 | 4,040; 2; 0 | 4,093 | 99.86 | 6.4 | 2.47; 3.91 | 11,618 |
| `rings` | 81203 | 245,127 | 1,176; 1; 0 | 1,174; 0; 0 | 1,173 | 99.88 | 8.4 | 1.98; 3.77 | 5,061 |
| `longtail` | 81101 | 278,013 | 309; 0; 0 | 291; 0; 0 | 289 | 99.91 | 10.3 | 1.07; 3.92 | 3,910 |
| `longtail` | 81102 | 280,666 | 734; 0; 0 | 749; 0; 0 | 742 | 99.90 | 8.9 | 1.12; 3.91 | 4,266 |
| `longtail` | 81103 | 278,846 | 666; 0; 0 | 667; 0; 0 | 671 | 99.86 | 8.1 | 1.29; 3.92 | 4,304 |
| `longtail` | 81201 | 285,001 | 1,864; 1; 1 | 1,850; 1; 1 | 1,872 | 99.87 | 9.4 | 1.52; 3.95 | 4,959 |
| `longtail` | 81202 | 280,458 | 619; 0; 0 | 640; 0; 0 | 632 | 99.88 | 8.6 | 1.35; 3.95 | 6,090 |
| `longtail` | 81203 | 281,894 | 1,976; 1; 0 | 1,992; 1; 0 | 1,994 | 99.90 | 9.2 | 1.60; 3.97 | 5,698 |
| `calls` | 81101 | 286,363 | 640; 1; 0 | 678; 1; 0 | 672 | 99.88 | 6.7 | 1.50; 4.00 | 4,703 |
| `calls` | 81102 | 288,101 | 247; 0; 0 | 267; 0; 0 | 248 | 99.86 | 7.8 | 1.24; 3.96 | 4,117 |
| `calls` | 81103 | 285,559 | 123; 0; 0 | 122; 0; 0 | 127 | 99.86 | 7.3 | 1.18; 3.94 | 3,542 |
| `calls` | 81201 | 291,877 | 953; 0; 0 | 994; 0; 0 | 972 | 99.85 | 5.9 | 1.59; 3.99 | 5,644 |
| `calls` | 81202 | 289,733 | 291; 1; 0 | 291; 0; 0 | 298 | 99.87 | 5.3 | 1.35; 3.95 | 4,767 |
| `calls` | 81203 | 288,196 | 226; 0; 0 | 218; 0; 0 | 214 | 99.90 | 7.8 | 1.16; 3.95 | 3,900 |

| Scenario | Seed | The seer | Hints | The topology's wait; requests that waited | A lowest option; low starts | `--wait 200ms`: first answers; after the wait; waits | The same on 0.8.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `evening` | 81101 | 156 | 0 | 0; 526 | 2; 14,792 | 342; 0; 4,089 | 333; 0; 4,123 |
| `evening` | 81102 | 128 | 0 | 0; 652 | 1; 15,227 | 425; 0; 5,260 | 424; 0; 5,348 |
| `evening` | 81103 | 599 | 0 | 0; 1,239 | 70; 16,264 | 612; 0; 6,045 | 660; 0; 6,054 |
| `kickoff` | 81101 | 137 | 0 | 0; 691 | 2; 17,502 | 454; 0; 4,182 | 454; 0; 4,231 |
| `kickoff` | 81102 | 491 | 2 | 0; 1,382 | 23; 18,106 | 507; 0; 5,913 | 497; 0; 5,863 |
| `kickoff` | 81103 | 775 | 0 | 1; 1,741 | 56; 18,925 | 678; 0; 6,204 | 680; 0; 6,261 |
| `backbone` | 81101 | 1,174 | 0 | 0; 3,133 | 189; 32,145 | 2,222; 0; 11,903 | 2,227; 0; 11,826 |
| `backbone` | 81102 | 865 | 0 | 0; 2,879 | 230; 21,725 | 1,848; 0; 8,118 | 1,742; 0; 8,124 |
| `backbone` | 81103 | 966 | 2 | 0; 2,418 | 87; 20,053 | 399; 1; 6,803 | 375; 0; 6,835 |
| `rings` | 81101 | 1,781 | 0 | 1; 3,473 | 240; 25,647 | 1,736; 0; 8,483 | 1,677; 0; 8,626 |
| `rings` | 81102 | 397 | 0 | 0; 773 | 32; 15,746 | 506; 0; 4,846 | 494; 0; 4,899 |
| `rings` | 81103 | 2,504 | 0 | 0; 4,058 | 244; 26,435 | 2,262; 0; 9,157 | 2,217; 0; 9,150 |
| `longtail` | 81101 | 41 | 0 | 0; 813 | 1; 10,579 | 265; 0; 3,280 | 260; 0; 3,269 |
| `longtail` | 81102 | 462 | 0 | 1; 1,465 | 43; 11,880 | 1,185; 0; 4,934 | 1,183; 0; 4,927 |
| `longtail` | 81103 | 356 | 0 | 0; 1,418 | 12; 13,629 | 917; 0; 5,156 | 910; 0; 5,154 |
| `calls` | 81101 | 260 | 0 | 0; 1,370 | 31; 13,115 | 656; 0; 6,798 | 615; 0; 6,670 |
| `calls` | 81102 | 42 | 0 | 0; 685 | 3; 10,634 | 175; 0; 7,112 | 182; 0; 7,178 |
| `calls` | 81103 | 18 | 0 | 0; 331 | 2; 10,688 | 157; 0; 5,964 | 156; 0; 5,981 |

### One percent more false rejects

09b3380d has 45,271 false rejects in the 36 runs, and 0.8.0 has 44,793. It has more in 25 runs and fewer in 10. The first answers of the 18 runs with `wait` are 1.7% worse too, so this is probably not chance.

`experiments/dealing` plays the policy alone, and gives the same count until a commit changes how plain callers are dealt. On `-edges 100 rings:1`, I built it at each of the 21 commits to the policy since 0.8.0.

| Commit | False rejects a million | Why |
| --- | --- | --- |
| 0.8.0 | 2,434 | |
| 29d79865 | 2,448 | An edge is starved if its spare quota is less than its loan. With no loan, that also holds of any edge whose retries need more than its slack. |
| 2cdfd10f, and all later ones | 2,527 | [Lean slack](room-after-a-break.md#lean-slack-on-untrusted-disks), which is meant. That program's disks are not trusted, but the scenarios' are, so it plays no part in them. |

I took the first for the cause, since asking that of only the edges with unrenewed use gave exactly 2,434 again. **That guess was wrong.** With that change, on 52926abe, the 36 runs had 45,329. So it was not kept.
What is left lies outside the policy, and may be the timing of commits and copies. Telling two builds apart takes all 36 runs, which is over an hour of one core, so it was not bisected.

## Three edges that back each other up

The first machine ran 52926abe with that one change to the policy. Its runs at 250 a second had `perf` attached.

| | Syncs an operation | Context switches | µs of the core | p99, ms |
| --- | --- | --- | --- | --- |
| 0.8.0, 250 a second, trusted | 3.93; 3.79; 3.81 | 24.9; 24.8; 24.9 | 876; 1,131; 1,132 | 3.01; 4.51; 4.05 |
| 0.9.0 | 2.27; 2.29; 2.35 | 11.2; 11.1; 11.0 | 791; 764; 477 | 4.96; 3.02; 1.70 |
| 0.8.0, not trusted | 3.03; 3.00; 2.99 | 19.8; 19.9; 19.8 | 947; 1,071; 1,044 | 2.40; 3.98; 2.67 |
| 0.9.0 | 1.34; 1.34; 1.36 | 8.9; 8.9; 8.9 | 674; 738; 429 | 2.48; 2.69; 1.45 |
| 0.9.0 with `trust_sync` | 1.27; 1.26; 1.28 | 8.7; 8.9; 8.7 | 634; 711; 431 | 2.22; 2.51; 1.26 |
| 0.8.0, 6,000 a second, trusted | | 5.5; 5.1; 6.0 | 240; 243; 238 | 8.45; 7.81; 7.13 |
| 0.9.0 | | 3.2; 3.2; 3.3 | 216; 219; 213 | 9.86; 6.75; 6.78 |
| 0.9.0 with `trust_sync` | | 3.2; 3.2; 3.3 | 233; 230; 225 | 7.13; 6.85; 5.47 |
| 0.8.0, 6,000 a second, on a second machine | | 6.2; 6.6; 7.3 | 222; 219; 223 | 5.63; 5.25; 4.83 |
| 88f8ac36, on that one | | 3.7; 4.0; 3.5 | 194; 195; 203 | 5.34; 4.93; 6.59 |

## Faults

The times are in ms. In the first run of 3a16daec, the machine waited 30 s in all for its host's processors, and about 1 s in the other two.

| | 3a16daec | 88f8ac36, on another machine | 0.8.0, by turns with that |
| --- | --- | --- | --- |
| Ready after an edge's power loss | 218; 188; 190 | 164; 173; 182 | 234; 205; 206 |
| After a region's | 560; 311; 348 | 376; 334; 311 | 504; 562; 443 |
| After the fleet's | 984; 626; 498 | 647; 667; 635 | 728; 690; 675 |
| A refill after the leader is killed | 42; 49; 42 | 33; 36; 33 | 49; 52; 58 |
| After it stops cleanly | 249; 195; 223 | 167; 249; 251 | 275; 195; 269 |
| After it is paused | 331; 350; 364 | 339; 380; 396 | 383; 381; 297 |
| After a region's cut heals | 61; 73; 40 | 106; 56; 49 | 71; 43; 36 |
| A dead edge's quota, after its horizon | 1,140; 1,110; 1,081 | 1,276; 1,212; 1,144 | 1,187; 1,200; 1,153 |

## Each way in

These are the µs of the core for two calls, with TLS. The three servers shared the core.

| | 0.8.0 | 88f8ac36 | The floor |
| --- | --- | --- | --- |
| Saturated: stream | 10.2; 11.2; 12.0 | 10.6; 11.2; 12.4 | 1.5; 1.6; 1.6 |
| With renewals | 12.3; 11.4; 12.5 | 11.9; 11.5; 12.3 | 1.7; 1.6; 1.7 |
| Unary gRPC | 39.8; 35.2; 37.8 | 36.6; 31.9; 33.9 | 9.4; 8.5; 9.0 |
| With renewals | 41.4; 41.9; 36.7 | 36.9; 36.6; 32.3 | 9.5; 9.6; 8.7 |
| JSON over HTTP/2 | 59.2; 54.6; 46.0 | 62.8; 56.2; 50.2 | 20.8; 19.1; 17.9 |
| With renewals | 65.9; 54.6; 48.0 | 68.8; 57.5; 51.3 | 21.5; 18.9; 16.7 |
| JSON over HTTP/1.1 | 157; 176; 108 | 156; 192; 112 | 45.6; 62.1; 32.8 |
| With renewals | 151; 192; 127 | 151; 193; 127 | 44.9; 59.8; 36.3 |
| At 250 a second: stream | 618; 714; 658 | 594; 660; 603 | 237; 273; 253 |
| Unary gRPC | 676; 622; 645 | 624; 586; 602 | 278; 247; 261 |
| JSON over HTTP/2 | 630; 730; 641 | 576; 699; 606 | 269; 303; 270 |
| JSON over HTTP/1.1 | 701; 746; 666 | 631; 727; 641 | 263; 275; 245 |

The next three measurements ran at once, on separate cores and one disk, without TLS. They are of 52926abe with the one change.

| Saturated | Valkey 9.1.0 | The edge |
| --- | --- | --- |
| Stream | 52.5; 55.5; 35.0 | 17.8; 15.5; 9.8 |
| With renewals | 29.5; 35.4; 20.9 | 16.0; 18.8; 10.8 |
| Single calls | 65.5; 102; 54.9 | 31.7; 49.3; 26.9 |
| With renewals | 60.9; 68.4; 41.5 | 40.5; 47.3; 27.6 |

| Saturated, with `-window 1500ms` | `Reserve` | `Ensure` | With renewals by `Extend` | By `Ensure` |
| --- | --- | --- | --- | --- |
| Stream | 15.0; 14.3; 10.2 | 19.1; 19.1; 14.3 | 14.4; 16.1; 10.1 | 15.4; 19.0; 11.8 |
| Unary gRPC | 38.7; 40.4; 28.7 | 47.9; 45.1; 27.6 | 41.4; 39.5; 26.8 | 38.1; 47.3; 27.2 |
| JSON over HTTP/1.1 | 134; 105; 69.8 | 135; 132; 68.5 | 112; 95.2; 70.0 | 101; 114; 71.8 |

With 1.5 million reservations, the edge had 233, 236 and 237 MiB after 25 s, and peaks of 322, 318 and 318. With one reservation it had 44 each time.

## The gateway

This is 88f8ac36. No call was rejected or refused, and the least that it carried of 50,000 a second was 49,890.

| Way in; reserves a second | Added at p50, ms | Added at p99, ms | µs a call |
| --- | --- | --- | --- |
| Unary gRPC; 2,000 | 0.35; 0.30; 0.32 | 0.36; 0.22; 0.21 | 183; 165; 184 |
| 20,000 | 0.31; 0.32; 0.31 | 0.30; 0.58; 0.48 | 60; 58; 62 |
| 50,000 | 0.82; 1.20; 1.07 | 2.81; 3.78; 2.78 | 34; 34; 35 |
| Stream; 2,000 | 0.26; 0.28; 0.36 | 0.32; 0.22; 0.29 | 138; 138; 148 |
| 50,000 | 0.51; 0.48; 0.47 | 0.68; 0.39; 0.58 | 18; 19; 18 |
| JSON; 2,000 | 0.34; 0.38; 0.39 | 0.09; 0.67; 0.44 | 216; 217; 225 |
| The gate; 2,000 | 0.48; 0.50; 0.48 | 0.97; 0.68; 0.65 | 265; 265; 269 |

## Tenants, the highest rate, and the rest

All of these are of 4531f34a. Times are in ms.

| Another tenant's flood | The quiet tenant's p99 |
| --- | --- |
| `none` | 2.86; 3.17; 3.09 |
| `calls` | 7.49; 7.13; 8.32 |
| `callers` | 4.54; 4.54; 4.99 |
| `connections` | 6.37; 8.26; 6.01 |
| `batches` | 5.73; 7.01; 6.43 |
| `json-batches` | 6.05; 5.89; 7.55 |
| `atomic` | 5.31; 5.57; 7.26 |
| `streams` | 6.30; 5.54; 7.07 |
| `waits` | 9.66; 10.18; 10.94 |
| `watchers` | 6.24; 5.89; 6.05 |
| `pages` | 3.65; 4.83; 4.61 |
| `slow` | 3.01; 2.67; 2.91 |

| Way in; reserves a second | p99 |
| --- | --- |
| Stream; 12,500 | 3.92; 3.74; 3.34 |
| 25,000 | 5.66; 7.04; 5.54 |
| 37,500 | 9.02; 6.27; 7.36 |
| 50,000 | 23.6; 12.4; 9.73 |
| 62,500 | 66.1; 26.5; 8.96 |
| Unary gRPC; 5,000 | 3.10; 3.12; 2.83 |
| 10,000 | 5.70; 3.77; 4.00 |
| 15,000 | 9.34; 6.82; 6.01 |
| 20,000 | 8.38; 5.44; 6.78 |

| Measure | Runs |
| --- | --- |
| A paired edge's p99, and a lone one's | 3.86, 3.27; 4.13, 3.29; 3.57, 3.22 |
| Rx: the p99 of an AAR | 11.1; 9.9; 10.6 |
| The gateway's µs for a call | 569; 566; 567 |
| An export as lines: thousands of events a second from a backlog, and µs an event when live | 702, 7.9; 791, 7.6; 876, 7.0 |
| In batches to a webhook | 1,012, 8.4; 1,110, 8.1; 1,135, 8.1 |
| Singly to a webhook | 28.7, 175; 28.5, 177; 29.0, 171 |
| The admits' p99 beside the same 1,000 rejected ids, and with an export | 2.56, 2.85; 2.57, 2.98; 2.53, 2.67 |
| Beside new ids | 3.73, 4.03; 4.20, 4.02; 3.01, 4.67 |

The export to NATS printed no row. Its error was not kept, but nats-server had not been installed for these runs.

## The highest rate and two floods, beside 0.8.0

Both looked worse than the older figures, so they were run beside 0.8.0. The first set, of 84be289a, says nothing. Its machine waited 34 to 415 s for its host's processors in each run of about 70 s, and both builds had p99s of up to seconds.
The second set was quiet. Each build ran its own `benchmarks/edge`.

| p99, ms | 0.8.0 | 9d81a7e5 |
| --- | --- | --- |
| Stream; 12,500 reserves a second | 4.61; 4.35; 3.21 | 4.58; 3.29; 5.47 |
| 25,000 | 6.97; 8.70; 4.54 | 6.08; 3.79; 7.26 |
| 37,500 | 13.6; 16.3; 7.93 | 7.42; 5.25; 18.9 |
| A quiet tenant beside `calls` | 6.59; 6.05; 6.72 | 8.96; 8.19; 9.47 |
| Beside `waits` | 7.42; 7.10; 8.77 | 9.92; 12.5; 12.3 |

So the highest rate had fallen by 0.8.0, and this release is no worse. **The floods are worse in this release,** in all six pairs.
The flood's own calls were answered 8% to 64% more often in each pair, so a turn may now take in more of them before the quiet tenant's. That is a guess, and nothing was profiled.
