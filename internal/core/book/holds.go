package book

import "headroom/internal/core/unit"

// Hold is what a renewal has made of the leaps of time that had delayed an entry's expiry.
type Hold struct {
	Since unit.Time // It was renewed then.
	Until unit.Time // What it had before is surely over by then.
}

// What a Hold takes of memory and of a record. Few entries have one, so slots have no room for it.
const (
	holdMemory = 64
	holdBytes  = 16
)

// Term is the time for which the entry is to last, as far as leaps have yet to be allowed for.
func (e *Entry) Term() (from, until unit.Time) { return e.Hold.term(e.Began, e.Expires) }

func (h Hold) term(began, expires unit.Time) (from, until unit.Time) {
	if h == (Hold{}) {
		return began, expires
	}
	return h.Since, max(expires, h.Until)
}

type holds map[Key]Hold

func (all *holds) set(k Key, h Hold) {
	switch {
	case h != Hold{} && *all == nil:
		*all = holds{k: h}
	case h != Hold{}:
		(*all)[k] = h
	case *all != nil:
		if delete(*all, k); len(*all) == 0 {
			*all = nil // A map never shrinks.
		}
	}
}
