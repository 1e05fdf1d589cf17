package traffic

import (
	"fmt"
	"time"

	"headroom/verify/audit/history"
)

// largeBundle has records that span disk sectors, and two calls on each of its ids still fit a tenant's batch.
const largeBundle = 60

// bundle is some ids that are reserved, changed and released only together and alike, in atomic batches.
// Whatever becomes of those batches, its ids must therefore always look the same.
type bundle struct {
	*session
	paths []string // of its ids
}

// Bundle begins ten bundles a second on each edge, until the load ends.
func (l *Load) Bundle() {
	for _, edge := range l.network.Edges {
		l.every(100*time.Millisecond, func() {
			b := l.newBundle(edge.ID, 0)
			l.workers.Go(func() { b.live(2000, 700*time.Millisecond) })
		})
	}
}

// Burst has four callers change large bundles on an edge without a rest, for so long. A fault then meets a batch under way.
func (l *Load) Burst(edge string, length time.Duration) {
	end := l.Now() + length
	for range 4 {
		l.workers.Go(func() {
			for l.Now() < end && l.ctx.Err() == nil {
				l.newBundle(edge, largeBundle).live(10, time.Millisecond)
			}
		})
	}
}

// newBundle has so many ids on the link with room, or else two to four on any path.
func (l *Load) newBundle(edge string, size int) bundle {
	n := l.bundles.Add(1)
	c, _ := l.door(edge, int(n+n/9)) // Nine edges take turns at the count.
	b := bundle{session: l.newSession(c, fmt.Sprint("b", n), n)}
	b.timeout = 2 * time.Second
	for range size {
		b.paths = append(b.paths, "wide")
	}
	for least := 2 + b.random.IntN(3); len(b.paths) < least; {
		b.paths = append(b.paths, b.terms().Path)
	}
	return b
}

func (b bundle) live(kbps history.Kbps, longestRest time.Duration) {
	outcome := b.change(history.Op{Call: history.Reserve, Asked: history.Terms{Kbps: kbps}, TTL: longestTTL - time.Second})
	// After an unanswered change no other is made, since it could land first.
	for steps := b.random.IntN(8); steps > 0 && outcome != history.Uncertain && b.sleep(b.between(0, longestRest)) && b.look(); steps-- {
		kbps += kbps/8 + 1
		modify := history.Op{Call: history.Modify, Asked: history.Terms{Kbps: kbps}}
		extend := history.Op{Call: history.Extend, Until: b.Now() + longestTTL - time.Second}
		outcome = b.change([][]history.Op{{modify}, {extend}, {modify, extend}}[b.random.IntN(3)]...)
	}
	for outcome != history.Released && b.sleep(b.between(0, longestRest)) {
		b.look()
		outcome = b.change(history.Op{Call: history.Release})
	}
	if b.sleep(b.between(0, 3*longestRest)) {
		b.look()
	}
}

// change makes the calls on every id in one atomic batch, and gives the first one's outcome. One in six
// has a last call that must fail.
func (b bundle) change(calls ...history.Op) history.Outcome {
	var ops []history.Op
	for i, path := range b.paths {
		for _, op := range calls {
			op.ID, op.Atomic = b.member(i), true
			if op.Asked.Kbps != 0 {
				op.Asked.Path = path
			}
			ops = append(ops, op)
		}
	}
	if b.chance(16) {
		ops = append(ops, history.Op{Call: history.Get, ID: b.member(len(b.paths)), Atomic: true})
	}
	if ops[0].Asked.Kbps != 0 && b.chance(30) {
		ops[0].Wait = UsualWait
	}
	return b.sendAll(ops)
}

// look reads every id and then the first again, until it is answered. It reports whether that is live.
func (b bundle) look() bool {
	for b.ctx.Err() == nil {
		var ops []history.Op
		for i := range len(b.paths) + 1 {
			ops = append(ops, history.Op{Call: history.Get, ID: b.member(i % len(b.paths))})
		}
		if outcome := b.sendAll(ops); outcome != history.Uncertain && outcome != history.NotLeader {
			return outcome == history.Live
		}
		b.sleep(250 * time.Millisecond)
	}
	return false
}

func (b bundle) member(i int) string { return fmt.Sprint(b.id, "-", i) }

func (b bundle) sendAll(ops []history.Op) history.Outcome {
	for i := range ops {
		ops[i].Edge, ops[i].Bundle, ops[i].Place = b.conn.edge, b.id, i+1
	}
	for !b.failedOver().conn.up() {
		if !b.sleep(50 * time.Millisecond) {
			return history.Unsent
		}
	}
	b.failedOver().callBatch(ops)
	return ops[0].Outcome
}
