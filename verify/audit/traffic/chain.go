package traffic

import (
	"fmt"
	"time"

	"google.golang.org/grpc"

	"headroom/verify/audit/history"
)

// Chain sends each edge ten batches a second from now on. Each holds the whole life of one id,
// whose answers are right only if they were applied in order.
func (l *Load) Chain() {
	small, larger := history.Terms{Path: "wide", Kbps: 10}, history.Terms{Path: "wide", Kbps: 20}
	life := wholeLife(history.Op{Call: history.Reserve, Asked: small, TTL: time.Second}, history.Op{Call: history.Modify, Asked: larger})
	for _, conn := range l.conns {
		n := 0
		l.every(100*time.Millisecond, func() {
			n++
			l.callInOrder(conn, fmt.Sprint("c", n), life)
		})
	}
}

func wholeLife(reserve, modify history.Op) []history.Op {
	get := history.Op{Call: history.Get}
	return []history.Op{get, reserve, get, modify, get, {Call: history.Extend, TTL: 2 * reserve.TTL}, get, {Call: history.Release}, get, reserve}
}

func (l *Load) callInOrder(c *conn, id string, life []history.Op) {
	var ops []history.Op
	for i, op := range life {
		op.Edge, op.ID, op.Place = c.edge, id, i+1
		ops = append(ops, op)
	}
	caller{Load: l, conn: c.leading(), timeout: 2 * time.Second}.callBatch(ops, grpc.WaitForReady(true))
}
