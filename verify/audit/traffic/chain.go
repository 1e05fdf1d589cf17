package traffic

import (
	"fmt"
	"time"

	"headroom/verify/audit/history"
)

// Chain sends each edge ten batches a second from now on. Each holds the whole life of one id,
// whose answers are right only if they were applied in order.
func (l *Load) Chain() {
	small, larger := history.Terms{Path: "wide", Kbps: 10}, history.Terms{Path: "wide", Kbps: 20}
	reserve, get := history.Op{Call: history.Reserve, Asked: small, TTL: time.Second}, history.Op{Call: history.Get}
	life := []history.Op{
		get, reserve, get, {Call: history.Modify, Asked: larger}, get, {Call: history.Extend, TTL: 2 * time.Second}, get,
		{Call: history.Release}, get, reserve,
	}
	for edge, conn := range l.conns {
		n := 0
		l.every(100*time.Millisecond, func() {
			n++
			var ops []history.Op
			for i, op := range life {
				op.Edge, op.ID, op.Place = edge, fmt.Sprint("c", n), i+1
				ops = append(ops, op)
			}
			caller{Load: l, conn: conn, timeout: 2 * time.Second}.callBatch(ops)
		})
	}
}
