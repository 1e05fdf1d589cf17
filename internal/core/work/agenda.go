package work

import (
	"container/heap"

	"headroom/internal/core/unit"
)

// Agenda holds things that each have a time to be looked at, so that finding those that are due takes no
// look at the others. The zero value is ready for use.
type Agenda[T any] struct{ entries entries[T] }

// Alarm is one thing's place in an Agenda. The zero Alarm is not set.
type Alarm struct {
	at     unit.Mono
	listed unit.Mono // Its entry has this time. Alarms are put off far more often than they ring, and that moves no entry.
	active bool
}

// Set says when a thing is next due, which may be never.
func (a *Agenda[T]) Set(alarm *Alarm, thing T, at unit.Mono) {
	alarm.at = at
	if at != unit.Never && (!alarm.active || at < alarm.listed) {
		alarm.listed, alarm.active = at, true
		heap.Push(&a.entries, entry[T]{at, alarm, thing})
	}
}

// Next is a time before which nothing is due.
func (a *Agenda[T]) Next() unit.Mono {
	if len(a.entries) == 0 {
		return unit.Never
	}
	return a.entries[0].at
}

// Take removes the earliest entry, once Next has come. Its thing may have been put off since.
func (a *Agenda[T]) Take(now unit.Mono) (thing T, due bool) {
	first := a.entries[0]
	heap.Pop(&a.entries)
	if alarm := first.alarm; alarm.active && alarm.listed == first.at {
		alarm.active, due = false, alarm.at <= now
		if !due {
			a.Set(alarm, first.thing, alarm.at)
		}
	}
	return first.thing, due
}

type entry[T any] struct {
	at    unit.Mono
	alarm *Alarm
	thing T
}

type entries[T any] []entry[T]

func (e *entries[T]) Len() int           { return len(*e) }
func (e *entries[T]) Less(i, j int) bool { return (*e)[i].at < (*e)[j].at }
func (e *entries[T]) Swap(i, j int)      { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *entries[T]) Push(x any)         { *e = append(*e, x.(entry[T])) } //nolint:forcetypeassert // Only Set pushes.

func (e *entries[T]) Pop() any {
	last := len(*e) - 1
	(*e)[last], *e = entry[T]{}, (*e)[:last]
	return nil
}
