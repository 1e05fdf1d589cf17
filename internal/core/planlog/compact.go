package planlog

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// This file bounds the log. Each node makes its own whole version, since sending a large one would start elections.

// The log starts afresh after so many changes, or once they are a quarter of the whole version's size.
const wholeEvery = 256

// mostGrowth is how many bytes of changes may follow a whole plan of some size.
func mostGrowth(whole int) int { return max(whole/4, SmallPlan) }

// Background runs work that touches no node outside any step, and then its result in a step. A nil one does both at once.
type Background func(work func() (finish func()))

func (b Background) run(work func() func()) {
	if b == nil {
		work()()
		return
	}
	b(work)
}

func (l *Log) isDue() bool {
	return (l.logged >= wholeEvery || l.grown > mostGrowth(l.size)) && len(l.saving) == 0 && !l.encoding
}

// compact has the log replaced by the current plan, if that is due. An outline's log must first be read.
func (l *Log) compact() {
	switch p := l.current; {
	case !l.isDue():
	case p.Outline:
		l.read()
	default:
		l.encode(func() *plan.Plan { return p })
	}
}

// encode takes a source of the whole plan, which may be slow, or give nil.
func (l *Log) encode(source func() *plan.Plan) {
	l.encoding = true
	commons, rank := l.Commons, l.current.Rank()
	l.Background.run(func() func() {
		var m *wire.NewPlan
		if p := source(); p != nil {
			m = commons.whole(p)
			m.Digest()
		}
		return func() {
			switch l.encoding = false; {
			case l.Newest().Rank() != rank:
				l.compact()
			case m != nil && m.Digest() == l.digest: // The next change must find the digest that it names.
				l.rebase(m)
			}
		}
	})
}

// rebase replaces the log, of which no frame may be in flight, by the current plan.
func (l *Log) rebase(whole *wire.NewPlan) {
	l.Env.Write(ID, disk.Frame{Base: true, Trim: true, Data: whole.Encoded()})
	l.inLog, l.saving, l.size, l.grown, l.logged = true, []*plan.Plan{nil}, len(whole.Encoded()), 0, 0
}
