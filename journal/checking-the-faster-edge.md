# Checking the faster edge, and the new shares

These checks followed [the hot edge's changes](hot-edge-storage.md), [the new rule for shares](ordinary-requests-first.md) and the fixes beside them. The machine had a load of 60 to 100 for most of them, so they judge answers and not times.

| Check | Build | Result |
| --- | --- | --- |
| Chaos, 5,000 seeds from 280200000 | 4a7c72c5 | One failed. A refused session had rightly got a surplus back, and [the checker's rule was replaced](trying-the-fixes-of-pardons-and-twins.md). |
| Chaos, 5,000 seeds from 280300000 | ee339444 | None failed. |
| The whole audit, on twelve shared cores | 4a7c72c5 | Every answer was right. Nearly every trial missed a target of time, and seven had settled false rejects. |
| 367 of the testers' scripts that had held before | ee339444 | 364 held. The other three are below. |

- `clients/busy-core-refuses` had 36 of a flood's 163,482 calls refused, on crowded cores. On quieter ones it held three times of three, and 205f613a failed it twice of three. The cause is not known.
- `sessions/stale-modify-succeeds-across-a-restart` found an empty list after a restart, which looked like a loss. Its rig takes a `List` that got no answer for an empty one. In 40 starved runs of each build, two got no answer at first, and all 80 had the reservation 3 s later.
- `fleet/idle-standbys-strand-a-link` no longer starts, since `check` now names a thin class limit and the script asks for no thin entry at all. It holds if it asks only that no link be thin.

## What a first run of all the tests found

- **A planted bug went uncaught.** An idle edge that seeds no backup was saved by the frame of a renewal, once other changes had moved the story's timing. The story allowed 7 s, and now allows one.
- **The program that times takeovers struck nobody.** A paired leader that is overdue names no leader, and the program took it for the standby.
- Two tests of the shares failed, and [the trial of the shares](trying-the-shares.md) has their second reading.

## Fixes that no second tester has tried

They are 40acc975, 1610405f and 48ce5574. Each mends a regression that the last testers found, and has a test that failed without it.
