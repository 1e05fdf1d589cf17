package admit

import "headroom/internal/core/unit"

// Attend takes the events that requests leave to their readers and their volumes, looks over the hints, and returns when there is more.
func (d *Desk) Attend(now unit.Mono) unit.Mono {
	return min(d.Archive.Flush(now), d.readers.Flush(now), d.reviewHints(now))
}

// lull is what the last Work left.
type lull struct {
	backlogged bool
	nextExpiry unit.Time
}

// Settled reports whether Work would do nothing before the time that it last returned.
func (d *Desk) Settled() bool {
	next, _ := d.Book.NextExpiry()
	underWay := len(d.waits.kept) > 0 || d.forfeiting != nil || d.Router.Moving() || d.Sorting() || d.Foreseeing() || d.Usage.Part != nil || len(d.State.Breaks.Listed) > 0
	return !underWay && d.lull == lull{nextExpiry: next}
}

func (d *Desk) noteLull() {
	d.lull.nextExpiry, _ = d.Book.NextExpiry()
	d.lull.backlogged = d.Backlogged()
}
