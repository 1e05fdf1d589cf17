package shelf

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file has a node fetch the volumes that a peer has offered, and lend its own.

const (
	maxTries = 5

	// One piece is on its way at a time, and the log's frames wait behind it. So pieces grow only while they come within
	// queueTime of the quickest. If one is slow to come, the line gets as long again for other traffic.
	leastPiece = 64 << 10
	queueTime  = 25 * time.Millisecond
	slowPiece  = 250 * time.Millisecond
)

// borrowPatience has the last question go out once expectFor is over. A reader may lose later events if it waits long for earlier ones.
var borrowPatience = [maxTries]time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 3 * time.Second, 2 * time.Second}

type transfer struct {
	volume         wire.Volume
	data           []byte
	tries          int
	askedAt, askAt unit.Mono
	borrowed       bool // It is for a reader, and not for the disk.
}

// patience is how long the answer to the next question may take.
func (t *transfer) patience() time.Duration {
	if t.borrowed {
		return borrowPatience[t.tries]
	}
	return firstPatience << t.tries
}

// line is how long a piece the way from a peer takes without making a queue.
type line struct {
	quickest time.Duration // It counts from the last piece of the least size, whose time is the line's own however long it was.
	extra    int           // A piece may be so much longer than the least.
}

func (l *line) measure(bytes int, took time.Duration) {
	if l.extra == 0 || took < l.quickest {
		l.quickest = took
	}
	switch piece := leastPiece + l.extra; {
	case took > min(l.quickest+2*queueTime, slowPiece):
		l.extra = max(piece/2-leastPiece, 0)
	case took <= l.quickest+queueTime && bytes == piece:
		l.extra = min(2*piece, MaxBytes) - leastPiece
	}
}

func (p *peer) fetches() bool { return p.fetching != nil && !p.fetching.borrowed || len(p.offers) > 0 }

func (p *peer) sends(v wire.Volume) bool { return p.fetching != nil && p.fetching.volume == v }

// resume takes a sign that a peer is there, after which no question should be waiting out a back-off.
func (p *peer) resume() {
	if t := p.fetching; t != nil && t.tries > 1 {
		t.tries, t.askAt = 0, 0
	}
}

// nextOffer takes the offer to fetch next. What is newer than all of a row comes first and in order, and then the
// rest from the newest back. So a row grows at its ends, and a backup that lags lacks only what its copy of the log is likeliest to have.
func (p *peer) nextOffer(r *row) wire.Volume {
	i := len(p.offers) - 1
	if len(r.volumes) > 0 {
		newer, _ := slices.BinarySearchFunc(p.offers, r.volumes[len(r.volumes)-1], byAge)
		i = min(i, newer)
	}
	v := p.offers[i]
	p.offers = slices.Delete(p.offers, i, i+1)
	return v
}

// fetch asks a peer for the next piece if that is due, and returns when to call it again.
func (s *Shelf) fetch(r *row, p *peer) unit.Mono {
	if !s.canCheck(r, p) {
		return unit.Never
	}
	for p.fetching == nil && len(p.offers) > 0 && !r.busy() {
		v := p.nextOffer(r)
		coming := func(other *peer) bool { return other.sends(v) && !other.fetching.borrowed }
		if s.takes(r, v) && !slices.ContainsFunc(r.peers, coming) {
			p.fetching = &transfer{volume: v, data: s.takeBuffer(disk.VolumeHead + v.Bytes)}
		}
	}
	t := p.fetching
	switch {
	case t == nil:
		return unit.Never
	case s.now < t.askAt:
	case t.borrowed && t.tries == maxTries:
		p.fetching, p.overflow.silent, p.line = nil, true, line{}
		p.inquireBy(s.now)
		return s.now
	case t.tries == maxTries:
		p.fetching, p.offers, p.line = nil, nil, line{}
		s.askAfresh(r) // Another peer may have been passed over for this one.
		return s.now
	default:
		ask := &wire.AskPiece{Owner: r.owner, Volume: t.volume, From: len(t.data)}
		// The frames that a pair's callers wait for queue behind a piece, so a half that keeps up asks for the least.
		if t.tries == 0 && (!s.isHalf(p) || t.borrowed || len(p.offers) > 0) {
			ask.Extra = p.line.extra
		}
		s.c.Env.Send(p.node, ask)
		t.askedAt, t.askAt, t.tries = s.now, s.now.Add(t.patience()), t.tries+1
	}
	return t.askAt
}

func (s *Shelf) hearPiece(r *row, p *peer, m *wire.Piece) {
	t := p.fetching
	if t == nil || m.Asked.Volume != t.volume || m.Asked.From != len(t.data) {
		return
	}
	took := s.now.Sub(t.askedAt)
	if t.tries == 1 { // Otherwise it may answer an earlier question.
		p.line.measure(len(m.Data), took)
	}
	t.data, t.tries, t.askAt = append(t.data, m.Data...), 0, s.now
	if took > slowPiece {
		t.askAt = s.now.Add(took)
	}
	if len(m.Data) > 0 && len(t.data) < t.volume.Bytes {
		return
	}
	p.fetching = nil
	switch whole := sound(t.volume, t.data); {
	case !whole && t.borrowed:
		s.withdraw(p, t.volume)
	case !whole && r.owner == s.c.Self:
		s.askAfresh(r)
	case !whole, !s.canCheck(r, p):
	case !s.isHalf(p) && s.forged(r, t.volume, t.data):
		s.refuse(p, t.volume)
	case t.borrowed:
		s.keepOpen(label{Owner: r.owner, Volume: t.volume}, t.data)
	case s.takes(r, t.volume):
		s.store(r, t.volume, t.data)
		s.giveBuffer(t.data)
		for _, other := range r.peers {
			if other != p { // It may never have had this one, so its lack is no sign of a full disk.
				other.current, other.offered = false, false
			}
		}
	}
}

// lend answers a peer's request for a piece, once the volume is in memory.
func (s *Shelf) lend(r *row, p *peer) {
	m := p.lending
	if m == nil {
		return
	}
	var data []byte
	if held, found := r.held[beginningOf(m.Volume)]; found && held.Volume == m.Volume {
		var loaded bool
		if data, loaded = s.load(held); !loaded {
			return
		}
	} else {
		data = s.inMemory(r, m.Volume)
	}
	data = data[min(max(m.From, 0), len(data)):]
	piece := data[:min(len(data), leastPiece+min(max(m.Extra, 0), MaxBytes))]
	s.c.Env.Send(p.node, &wire.Piece{Asked: *m, Data: piece})
	p.lending = nil
	s.noteLent(r, p, m.Volume, len(piece) == len(data))
}
