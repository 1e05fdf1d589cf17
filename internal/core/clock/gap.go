package clock

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file tells the time that stopwatches have counted from the time that only wall clocks have shown. Only the first frees capacity.
// verify/model/gap.pml checks its rules:
//
//  1. A gap opens whenever a node takes up a log after a boot, or its time gets ahead of its stopwatch.
//  2. A stopwatch that was sighted before a gap, and is read after it, measures it. The rest of the gap is a Leap.
//  3. A sighting serves only for the first gap after it. A later gap may be wall clocks catching up after a slow spell,
//     and what began in that spell has not had the time that the stopwatch shows.
//  4. Time is counted once. A late measure may include a freeze that this node has yet to notice,
//     so later sightings give up what it has taken off a leap.

// leastLeap is more than the time moves when a sound wall clock is corrected, or than a measured gap is usually left with.
const leastLeap = 2*Accuracy + creep

// moment is a node's time, and its stopwatch then.
type moment struct {
	time unit.Time
	mono unit.Mono
}

// Account is what a log keeps of a Count.
type Account struct {
	Reaches   unit.Time // The log was last written then.
	Leaps     Leaps
	Sightings []Sighting
	Lead      time.Duration // This is at least the PastLead, or zero if the log does not say.
}

// Count knows how much of a node's time no stopwatch has counted.
type Count struct {
	own   unit.StopwatchID
	leaps Leaps
	ahead time.Duration // This much is in no leap, being too little for one.
	since tape          // It has the sightings since the last gap.
	gap   *gap          // This is the last leap's, if that may yet be measured.

	// ahead has been no less than settled since settledAt.
	settled   time.Duration
	settledAt unit.Time

	changes, measures uint64

	downtime downtime
	past     past
}

// gap is a stretch of time that this node's stopwatch did not run through.
type gap struct {
	tape
	open bool // The time has not been trusted since it began. So nothing has been given a ttl, and any further gain belongs to it.
}

// Leaps are those that may still delay an expiry.
func (k *Count) Leaps() Leaps { return k.leaps }

// Ahead is how long all capacity must be held for the uncounted time that is in no leap.
func (k *Count) Ahead() time.Duration { return k.ahead }

// Changes rises whenever a log should be written at once: the leaps have changed, or which stopwatches have been sighted.
func (k *Count) Changes() uint64 { return k.changes }

// Measures rises whenever a leap has become shorter, so that something may be due sooner than it was.
func (k *Count) Measures() uint64 { return k.measures }

// goOn continues the count of a log that was written by this stopwatch, and has every leap up to now.
func (k *Count) goOn(log Account, now moment) {
	k.leaps, k.ahead, k.settled, k.gap, k.since = log.Leaps, 0, 0, nil, tape{sightings: slices.Clone(log.Sightings)}
	k.takeUp(log, k.since)
	k.downtime = downtime{furthest: span{origin: now.time - unit.Time(now.mono)}}
	if i := k.since.find(k.own); i >= 0 {
		last := k.since.sightings[i]
		gained := now.time.Sub(last.At) - now.mono.Sub(last.Reading.Shows) // A process that had run on would not have doubted its stopwatch either.
		k.ahead, k.since.sightings = min(max(0, gained), leastLeap), slices.Delete(k.since.sightings, i, i+1)
	}
	k.changes++
}

// reopen takes up any other log, with a gap since its end.
func (k *Count) reopen(log Account, now moment) {
	k.leaps, k.ahead, k.settled, k.since = log.Leaps, 0, 0, tape{sightings: slices.Clone(log.Sightings)}
	k.since.read(Reading{k.own, now.mono}, now.mono)
	k.takeUp(log, tape{})
	k.downtime = downtime{from: log.Reaches, sightings: log.Sightings}
	k.downtime.read(Reading{k.own, now.mono}, now.mono)
	k.openGap(now)
	k.setLast(leapTo(now.time, now.time.Sub(log.Reaches)))
	k.measure(now)
}

func (k *Count) openGap(now moment) {
	k.leaps, k.gap, k.since = k.leaps.with(leapTo(now.time, 0)), &gap{tape: k.since, open: true}, tape{}
}

func (k *Count) setLast(l Leap) {
	k.leaps = k.leaps.withoutLast().with(l)
	k.changes++
}

// gain takes the news that the time has moved by so much against the stopwatch, in either direction.
func (k *Count) gain(by time.Duration, now moment) {
	k.ahead = max(0, k.ahead+by)
	k.settled = min(k.settled, k.ahead)
	isOpen := k.gap != nil && k.gap.open
	if k.ahead <= leastLeap && !isOpen || k.ahead == 0 {
		return
	}
	if !isOpen {
		k.openGap(now)
	}
	k.setLast(leapTo(now.time, k.leaps.last().length()+k.ahead))
	k.ahead, k.settled = 0, 0
	k.measure(now)
}

// read takes a reading of another node's stopwatch, which has just arrived.
func (k *Count) read(r Reading, now moment) {
	k.since.read(r, now.mono)
	k.downtime.read(r, now.mono)
	if k.gap != nil {
		k.gap.read(r, now.mono)
		k.measure(now)
	}
}

// measure shortens the last leap to what no stopwatch has counted. A closed gap with next to nothing left needs no leap.
func (k *Count) measure(now moment) {
	last := k.leaps.last()
	if rest := k.gap.uncounted(now); rest < last.length()-creep {
		k.since.deduct(last.length() - rest)
		last = leapTo(last.To, rest)
		k.setLast(last)
		k.measures++
	}
	if !k.gap.open && k.ahead+last.length() <= leastLeap {
		k.leaps, k.gap, k.ahead = k.leaps.withoutLast(), nil, k.ahead+last.length()
		k.changes++
		k.measures++
	}
}

// trust closes the gap, since ttls are given from now on.
func (k *Count) trust(now moment) {
	if k.gap != nil && k.gap.open {
		k.gap.open = false
		k.changes++
		k.measure(now)
	}
}

// sight takes a reading that was made when the time, which is trusted, was at or past a point.
// A peer on the same machine tells nothing: this node reads that stopwatch itself, and with no round trip.
func (k *Count) sight(r Reading, at unit.Time) {
	if r.Stopwatch == k.own {
		return
	}
	s := Sighting{Reading: r, At: at.Add(-k.ahead)}
	if r.Stopwatch == battery {
		k.past.sightBattery(s)
	}
	s.Deducted = k.past.battery.Deducted // A peer that agrees with a time which has stood still was frozen too.
	if isNew := k.since.sight(s); isNew {
		k.changes++
	}
}

// sightings are those that may measure a gap which follows now.
func (k *Count) sightings(now moment) []Sighting {
	others := k.since.sightings
	if k.gap != nil && k.gap.open {
		others = k.gap.sightings[max(0, len(k.gap.sightings)-mostSightings):]
	}
	return append(slices.Clone(others), Sighting{Reading: Reading{k.own, now.mono}, At: now.time.Add(-k.ahead)})
}

// Forget drops the uncounted time that can delay nothing any more, given that the true time is past a point and nothing lasts longer than most.
func (k *Count) Forget(past unit.Time, most time.Duration) {
	for len(k.leaps) > 0 && k.leaps[1:].Delay(0, k.leaps[0].To.Add(most), most) < past {
		k.leaps = k.leaps[1:]
		k.changes++
	}
	if len(k.leaps) > 0 {
		return
	}
	if k.gap = nil; past.Sub(k.settledAt) > most {
		k.ahead -= k.settled
		k.settled, k.settledAt = k.ahead, past
	}
}

// Clear drops all uncounted time, when nothing is left that it could delay.
func (k *Count) Clear() {
	if len(k.leaps) > 0 {
		k.changes++
	}
	k.leaps, k.gap, k.ahead, k.settled = nil, nil, 0, 0
	k.past.lead, k.past.olderLead = 0, 0
}
