package verdict

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

const (
	// moment is how finely the echoes are matched with requests: about a dozen fall in one.
	moment       = 100 * time.Millisecond
	worstSeconds = 3
)

// compareWithMachine shows how the control fared while the requests were made. It judges nothing.
func (j *judge) compareWithMachine(ops []*history.Op) {
	moments := map[time.Duration]bool{}
	for _, op := range ops {
		moments[op.Due.Truncate(moment)] = true
	}
	echoes := slices.DeleteFunc(slices.Clone(j.Echoes), func(e history.Echo) bool { return !moments[e.Due.Truncate(moment)] })
	if len(echoes) == 0 {
		return
	}
	whole, sync := tails(echoes, 99)
	j.figure("  a bare synced write in another process meanwhile: p99 %v, and %v in the write alone", whole, sync)

	stalled := map[time.Duration]bool{}
	for _, e := range echoes {
		if e.Done-e.Due > answerLimit {
			stalled[e.Due.Truncate(moment)], stalled[e.Done.Truncate(moment)] = true, true
		}
	}
	var slow, late, shared int
	var calm []time.Duration
	bySecond := map[time.Duration][]*history.Op{}
	for _, op := range ops {
		if !stalled[op.Due.Truncate(moment)] {
			calm = append(calm, op.Done-op.Due)
		}
		if op.Done-op.Due <= answerLimit {
			continue
		}
		slow++
		bySecond[op.Due.Truncate(time.Second)] = append(bySecond[op.Due.Truncate(time.Second)], op)
		if op.Done-op.Sent <= answerLimit {
			late++
		} else if stalled[op.Due.Truncate(moment)] {
			shared++
		}
	}
	if slow*100 <= len(ops) {
		return
	}
	j.figure("  %d of %d were over %v: %d only for being sent late, %d in a tenth of a second when the bare write was too, and %d not. Outside such tenths (%d): p99 %v",
		slow, len(ops), answerLimit, late, shared, slow-late-shared, len(calm), rounded(percentile(calm, 99)))
	seconds := slices.SortedFunc(maps.Keys(bySecond), func(a, b time.Duration) int {
		return cmp.Or(len(bySecond[b])-len(bySecond[a]), cmp.Compare(a, b))
	})
	for _, second := range seconds[:min(worstSeconds, len(seconds))] {
		j.showSecond(second, bySecond[second])
	}
}

func (j *judge) showSecond(second time.Duration, slow []*history.Op) {
	var longest, latest time.Duration
	edges := map[string]bool{}
	for _, op := range slow {
		longest, latest, edges[op.Edge] = max(longest, op.Done-op.Due), max(latest, op.Sent-op.Due), true
	}
	whole, sync := tails(slices.DeleteFunc(slices.Clone(j.Echoes), func(e history.Echo) bool { return e.Due.Truncate(time.Second) != second }), 100)
	j.figure("  second %.0f (%s): %d on %d edges took up to %v, sent up to %v late; the bare write up to %v, and %v in the write",
		second.Seconds(), j.Start.Add(second).Format(time.TimeOnly), len(slow), len(edges), rounded(longest), rounded(latest), whole, sync)
}

// tails gives a percentile of the echoes' whole times, and of their writes'.
func tails(echoes []history.Echo, p int) (whole, sync time.Duration) {
	var wholes, syncs []time.Duration
	for _, e := range echoes {
		wholes, syncs = append(wholes, e.Done-e.Due), append(syncs, e.Sync)
	}
	return rounded(percentile(wholes, p)), rounded(percentile(syncs, p))
}

func rounded(d time.Duration) time.Duration { return d.Round(10 * time.Microsecond) }
