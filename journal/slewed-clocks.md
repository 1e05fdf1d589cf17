# A clock that nothing slews

## The problem

A node ran on `CLOCK_BOOTTIME` so that a step of its wall clock could not move it. But Linux slews that clock together with the
wall clock, and chrony by up to 8%. With one edge's readings slewed by 5 s, a reservation ended 4.6 s early and its link was
booked to 180%. Two things let it through: the two clocks never parted, so nothing looked like a leap, and the allowance
for a clock that is ahead was capped at 250 ms, whatever the peers said.

## Options

| Option | Verdict |
| --- | --- |
| Keep the clocks, and lift the cap | Needs peers. A cut-off edge would still run 8% fast. |
| Add an unslewed stopwatch as a third reading, with a second deadline on every reservation | Right, but a field in the book and the log, and a rule in two more places. Not built. |
| **Make the monotonic clock the unslewed one** | A slew becomes a run of small steps, which the clock already had peers judge. No caller changed. |

The reading is `CLOCK_MONOTONIC_RAW` plus time suspended, which is `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. That is two system
calls a turn in place of one, and the whole reading takes 590 ns here.

## What that broke

We first thought that this was all. But the slewing that did the harm also corrected the oscillator. A raw clock that is 100 ppm
slow falls 100 ms behind a sound wall clock in 17 minutes, which looks like a freeze, so a cut-off edge would have stopped
admitting. The time now follows a nearby wall clock by up to 200 ppm either way: twice the assumed drift, and under the 500 ppm at
which ntpd slews.

A wall clock that is wrong at just that rate cannot be told from drift. So the allowance grows from the last agreement with peers,
by what was followed plus 100 ppm. After an hour's cut with a sound wall clock, capacity is freed 250 to 970 ms after expiry,
in place of 250. A reservation can read as ended up to 300 ppm of the cut early, while its capacity stays held.
`TestNoSlewFreesCapacityEarly` runs 60 combinations of slew, drift and cut for an hour each.

We also thought of not counting a slew as a possible freeze. But a machine that a hypervisor froze, and that chrony then slews
forward, looks just like that. So a fast slew ahead costs one round trip for each 100 ms, or lasts until the heal if the edge is cut off.

Two sure peers that are behind now lift the cap too. With a wrong time server for one region, the peers inside it confirm each other.

## A restart in the same boot

An edge that crashes while cut off can go on only if it still knows the time. The monotonic clock belongs to the boot, so a
few numbers in the boot mark are enough, and the gap is treated as a pause. The first version trusted any wall clock after such
a restart: it had no peers yet, and took itself for a cluster of one.
