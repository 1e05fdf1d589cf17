package backup

import (
	"slices"
	"time"

	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

const (
	// A frame must reach each backup within shipWithin of its sync. Frames gather for what is left
	// of that after a round trip, which allows twice the usual time for the way there.
	shipWithin  = 100 * time.Millisecond
	leastGather = 40 * time.Millisecond
	mostGather  = 80 * time.Millisecond

	confirmPeriod = 500 * time.Millisecond
	idlePeriod    = 5 * time.Second // A quiet backup is asked this often whether it still has its copy.
	firstProbe    = 50 * time.Millisecond
	absentAfter   = 2 * time.Second

	// TailBytes is how much of the log's end is kept in memory for backups that lag.
	TailBytes = 4 << 20
	tailParts = 1 << 13
	shipBytes = 128 << 10
)

// Shipper streams an edge's synced frames to its backups.
type Shipper struct {
	env         env.Env
	run         unit.RunID
	incarnation unit.IncarnationID // A stream may begin only with a frame of this incarnation.
	vouched     bool               // The edge's disk is known to be current.
	targets     []*target

	tail    []wire.Part // These are the log's last frames, with no gap.
	offsets []int       // Each frame of the tail had this many bytes appended before it.
	total   int
	before  unit.Mark // The log stood here before the tail's first frame.

	unfinished bool // A backup has begun at a base that no trim has followed.
	finished   bool // The log has its last frame.
}

// target is the stream to one backup.
type target struct {
	node    unit.NodeID
	attempt uint32
	heard   bool // The backup has answered this run.
	knew    bool // It had a copy when it first answered.
	cleared bool // The edge needs nothing more from the copy, so it may be written to.
	has     unit.Mark
	synced  unit.Mark
	wholeAt unit.Position // Its copy is complete from this frame on. It is zero until that is known.
	trip    time.Duration // The last receipt took this long to come. It is zero until one has.
	sent    unit.Mark     // The copy ends here if all has arrived.
	next    unit.Position // This frame is sent next. It is zero while the stream waits for a base.
	start   unit.Position // This attempt began with this frame.

	shipAt, askAt unit.Mono
	askedAt       unit.Mono // The oldest unanswered request for a receipt left then. It is Never if there is none.
	probe         time.Duration
}

// NewShipper returns a shipper with no backups and an empty tail.
func NewShipper(e env.Env) *Shipper { return &Shipper{env: e} }

// Begin starts over for a new run: every backup must be heard again.
func (s *Shipper) Begin(head unit.Mark, backups []unit.NodeID) {
	s.run, s.incarnation, s.targets, s.vouched = head.Run, head.Incarnation, nil, false
	s.SetBackups(backups)
}

// SetBackups changes the backups, leaving streams to those that stay as they are.
func (s *Shipper) SetBackups(backups []unit.NodeID) {
	targets := make([]*target, len(backups))
	for i, node := range backups {
		targets[i] = s.target(node)
		if targets[i] == nil {
			targets[i] = &target{node: node, probe: firstProbe, askedAt: unit.Never}
		}
	}
	s.targets = targets
}

func (s *Shipper) target(node unit.NodeID) *target {
	if i := slices.IndexFunc(s.targets, func(t *target) bool { return t.node == node }); i >= 0 {
		return s.targets[i]
	}
	return nil
}

// Hear takes a backup's receipt. If it returns true, the stream is stopped until Clear.
func (s *Shipper) Hear(now unit.Mono, from unit.NodeID, r *wire.Receipt) (stopped bool) {
	t := s.target(from)
	if t == nil || r.Attempt != (wire.Attempt{Run: s.run, N: t.attempt}) {
		return false
	}
	if t.askedAt != unit.Never {
		t.trip = max(now.Sub(t.askedAt), t.trip/2, 1)
	}
	t.has, t.synced, t.askedAt, t.probe = r.Has, r.Synced, unit.Never, firstProbe
	if r.Refused || !t.heard {
		t.knew = t.knew || !t.heard && r.Has != unit.Mark{}
		t.heard, t.cleared, t.sent, t.next = true, false, r.Has, 0
		t.attempt++
	}
	return !t.cleared
}

// Retry asks a backup again at once, if it has yet to answer this run.
func (s *Shipper) Retry(node unit.NodeID) {
	if t := s.target(node); t != nil && !t.heard {
		t.askAt = 0
	}
}

// Clear lets the stream to a backup go on, writing over whatever else its copy holds.
func (s *Shipper) Clear(node unit.NodeID) {
	if t := s.target(node); t != nil && t.heard {
		t.cleared = true
	}
}

// Vouch lets the streams begin to backups that had no copy of the incarnation, which now has its final name.
func (s *Shipper) Vouch(incarnation unit.IncarnationID) { s.incarnation, s.vouched = incarnation, true }

// feeds reports whether a backup may be sent frames. One that had no copy must not get a disk
// that may be old, or at the next start it would seem to be a witness for that disk. And none
// may hear of a new incarnation before it is dated.
func (s *Shipper) feeds(t *target) bool {
	return t.cleared && (s.vouched || t.knew && t.has.Incarnation == s.incarnation)
}

// Cleared counts the backups that have answered this run and been cleared, and those that have not.
func (s *Shipper) Cleared() (yes, no int) {
	for _, t := range s.targets {
		if t.cleared {
			yes++
		}
	}
	return yes, len(s.targets) - yes
}

// Witnessed reports whether a backup that is cleared remembered anything of this edge.
func (s *Shipper) Witnessed() bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool { return t.cleared && t.knew })
}

// Synced counts the backups that have synced a frame of a run, those of them that remembered the edge from before, and all.
func (s *Shipper) Synced(run unit.RunID) (synced, witnesses, all int) {
	for _, t := range s.targets {
		if t.synced.Run != run {
			continue
		}
		synced++
		if t.knew {
			witnesses++
		}
	}
	return synced, witnesses, len(s.targets)
}

func (t *target) absent(now unit.Mono) bool { return now.Sub(t.askedAt) > absentAfter }

// NeedsBase reports whether a backup that is answering can be served only by restating the log.
func (s *Shipper) NeedsBase(now unit.Mono) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool { return s.feeds(t) && t.next == 0 && !t.absent(now) })
}

// NeedsTrim reports whether a backup's copy is incomplete until the log has been restated to the end.
func (s *Shipper) NeedsTrim() bool { return s.unfinished }

// Finish says that the log has its last frame, which the backups are to sync at once.
func (s *Shipper) Finish() { s.finished = true }

// Complete reports whether every backup has synced a whole copy of this run's log. After Finish,
// each must have its last frame too.
func (s *Shipper) Complete() bool {
	return s.vouched && !slices.ContainsFunc(s.targets, func(t *target) bool {
		whole := t.next != 0 && t.wholeAt != 0 && t.synced.Incarnation == s.incarnation && t.synced.Pos >= t.wholeAt
		return !whole || s.finished && t.synced != s.tail[len(s.tail)-1].End
	})
}

// Congested reports whether a backup that is answering is in danger of falling off the tail.
func (s *Shipper) Congested(now unit.Mono) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool {
		return t.next != 0 && !t.absent(now) && s.bytesFrom(t.confirmed()+1) > TailBytes/4
	})
}

// Flush sends what is due, and returns when more will be.
func (s *Shipper) Flush(now unit.Mono) unit.Mono {
	wake := unit.Never
	for _, t := range s.targets {
		if s.feeds(t) && len(s.tail) > 0 {
			wake = min(wake, s.ship(now, t))
		}
		if now >= t.askAt {
			s.send(now, t, nil, true)
		}
		wake = min(wake, t.askAt)
	}
	return wake
}

func (s *Shipper) ship(now unit.Mono, t *target) unit.Mono {
	if t.next == 0 || s.index(t.next) < 0 {
		s.resume(t)
	}
	for t.next != 0 && !t.absent(now) && s.index(t.next) < len(s.tail) {
		bulk := s.bytesFrom(t.next) >= shipBytes
		if now < t.shipAt && !bulk && !s.finished {
			return t.shipAt
		}
		t.shipAt = s.nextShipment(now, t)
		t.askAt = min(t.askAt, now.Add(confirmPeriod))
		s.send(now, t, s.gather(t), bulk || s.finished || t.askAt.Sub(now) < 2*mostGather)
	}
	return unit.Never
}

// nextShipment keeps the backups out of step, so that between them they miss less of the log.
func (s *Shipper) nextShipment(now unit.Mono, t *target) unit.Mono {
	gather := leastGather
	if t.trip > 0 {
		gather = min(max(shipWithin-t.trip, leastGather), mostGather)
	}
	if slices.ContainsFunc(s.targets, func(other *target) bool { return other != t && other.shipAt == now.Add(gather) }) {
		gather /= 2
	}
	return now.Add(gather)
}

// resume finds where in the tail a backup's stream can go on: right after its copy's end,
// or else at a base of the present incarnation.
func (s *Shipper) resume(t *target) {
	t.next = 0
	i := s.index(t.sent.Pos)
	if t.sent.Incarnation == s.incarnation && (i == -1 && t.sent == s.before || i >= 0 && i < len(s.tail) && t.sent == s.tail[i].End) {
		t.next, t.wholeAt = t.sent.Pos+1, 0
		if !s.unfinished {
			t.wholeAt = t.sent.Pos
		}
	} else if i := slices.IndexFunc(s.tail, func(p wire.Part) bool { return p.Frame.Base && p.End.Incarnation == s.incarnation }); i >= 0 {
		t.next, t.wholeAt = s.tail[i].End.Pos, 0
		if trim := slices.IndexFunc(s.tail[i:], func(p wire.Part) bool { return p.Frame.Trim }); trim >= 0 {
			t.wholeAt = s.tail[i+trim].End.Pos
		} else if s.unfinished = true; s.finished {
			t.next = 0 // The copy would end in a close record although it is incomplete.
		}
	}
	t.start = t.next
}

func (s *Shipper) send(now unit.Mono, t *target, parts []wire.Part, confirm bool) {
	s.env.Send(t.node, &wire.Ship{Attempt: wire.Attempt{Run: s.run, N: t.attempt}, Prev: t.sent, Parts: parts, Confirm: confirm, Sync: s.finished})
	if len(parts) > 0 {
		t.sent = parts[len(parts)-1].End
	}
	if !confirm {
		return
	}
	switch {
	case !t.heard:
		t.askAt, t.probe = now.Add(t.probe), min(2*t.probe, confirmPeriod)
	case t.synced == t.sent && t.cleared && t.askedAt == unit.Never:
		t.askAt = now.Add(idlePeriod)
	default:
		t.askAt = now.Add(confirmPeriod)
	}
	t.askedAt = min(t.askedAt, now)
}

// View describes the backups.
func (s *Shipper) View(now unit.Mono) (backups []view.Backup) {
	for _, t := range s.targets {
		caughtUp := t.next != 0 && !t.absent(now) && t.has.Incarnation == t.sent.Incarnation && s.bytesFrom(t.next) < shipBytes
		backups = append(backups, view.Backup{Node: t.node, Has: t.has, CaughtUp: caughtUp})
	}
	return backups
}
