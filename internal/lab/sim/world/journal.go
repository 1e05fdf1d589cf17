package world

import (
	"slices"

	"headroom/internal/core/disk"
)

// With Config.Journal a disk does as package wal does with its journal. It makes one commit at a time, of what whole steps have
// written to any log, and reports that in one step. Frames that wait for the next commit are only in the process's memory.

// shareBytes is how much one commit takes of any log but the edge's.
const shareBytes = 64 << 10

// commit is the frames that are on their way to the disk.
type commit struct {
	logs    []*log // The edge's is first. Each has some frames taken.
	stalled bool   // It would have ended, but for the disk's health.
}

// startCommit takes effect once the present step is over.
func (d *Disk) startCommit() {
	w := d.machine.world
	if c := d.commit; c != nil {
		if c.stalled && d.health == Healthy {
			c.stalled = false
			w.After(w.Sync.Draw(w.Rand), func() { d.finishCommit(c) })
		}
		return
	}
	if d.health == Full || !slices.ContainsFunc(d.logs, func(l *log) bool { return len(l.pending) > 0 }) {
		return
	}
	c := new(commit)
	d.commit = c
	w.After(0, func() {
		if d.commit != c {
			return
		}
		for _, l := range d.logs {
			for size := 0; l.taken < len(l.pending) && (size < shareBytes || l.id.Kind == disk.Edge); l.taken++ {
				size += len(l.pending[l.taken].Data)
			}
			if l.taken > 0 {
				c.logs = append(c.logs, l)
			}
		}
		w.After(w.Sync.Draw(w.Rand), func() { d.finishCommit(c) })
	})
}

func (d *Disk) finishCommit(c *commit) {
	if c.stalled = d.health != Healthy; c.stalled || d.commit != c {
		return
	}
	d.commit = nil
	var reports []input
	for _, l := range c.logs {
		reports = append(reports, input{log: l, count: l.taken})
		d.persist(l, l.taken)
	}
	d.startCommit()
	if m, last := d.machine, len(reports)-1; last >= 0 {
		m.inbox = append(m.inbox, reports[:last]...)
		m.give(&reports[last])
	}
}
