package replay

import (
	"strconv"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/workload"
)

// lookahead reads the timed rows so far ahead that each can be hinted before it is due.
type lookahead struct {
	*player
	rows  *workload.Rows
	zero  time.Duration // the true time at which the record's clock will begin
	ahead []workload.Row
}

// note takes the next row, and schedules its hint.
func (l *lookahead) note(row workload.Row) {
	i := uint32(len(l.rec.Requests) + len(l.ahead))
	l.ahead = append(l.ahead, row)
	if l.options.Hint == 0 {
		return
	}
	l.After(l.zero+row.At-l.options.Hint-l.Now(), func() {
		m, hint := l.Machines[row.Edge], l.rec.HintFor(new(l.rec.Network.Request(row)), strconv.FormatUint(uint64(i), idBase))
		if m.Up() {
			m.Ask(func() { m.Process.Submit(ticket(i, call.Hint), &hint) })
		}
	})
}

// fill reads every row whose hint is due before the next row is.
func (l *lookahead) fill() {
	for len(l.ahead) > 0 && l.ahead[len(l.ahead)-1].At <= l.ahead[min(1, len(l.ahead)-1)].At+l.options.Hint {
		row, more := l.rows.Next()
		if !more {
			return
		}
		l.note(row)
	}
}

// sendNext runs until the next row is due, and sends it.
func (l *lookahead) sendNext() {
	row := l.ahead[0]
	l.RunUntil(l.zero + row.At)
	l.ahead = l.ahead[1:]
	l.reserve(l.add(row))
	l.fill()
}
