package shelf

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/wire"
)

// This file knows who has the edge's volumes when not every disk has room for all.

// overflow is how a peer's volumes differ from the edge's for want of room.
type overflow struct {
	listed  bool          // The peer has said what it has since it started.
	volumes []wire.Volume // It may have these, which the edge would keep on a larger disk.
	silent  bool          // It has failed to lend one, and has listed nothing since.

	needed bool // Some of those would go with it.
	short  bool // It lacks events that the edge or another peer has.
}

// confirmed leaves out what a peer that has started again had before, since its disk may be new.
func (o *overflow) confirmed() []wire.Volume {
	if !o.listed {
		return nil
	}
	return o.volumes
}

func (s *Shelf) noteOverflow(p *peer, m *wire.Catalogue) {
	own := s.rows[0]
	if p.overflow.silent = false; len(m.Volumes) == 0 && m.Digest != 0 && m.Digest != own.digest { // It has what the edge had when that asked.
		return
	}
	p.overflow.listed, p.overflow.volumes = true, nil
	bytes := own.bytes
	for _, v := range slices.Backward(m.Volumes) {
		if !own.lacks(v) || v.Bytes < 0 || v.Bytes > MaxBytes {
			continue
		}
		if bytes += v.Bytes; bytes > s.c.Plan.CopySize() {
			break
		}
		p.overflow.volumes = append(p.overflow.volumes, v)
	}
}

// spill takes each peer to have a volume that the edge gives up, until it says otherwise.
func (s *Shelf) spill(v wire.Volume) {
	for _, p := range s.rows[0].peers {
		if len(p.overflow.volumes) < s.mostListed() {
			p.overflow.volumes = append(p.overflow.volumes, v)
		}
		p.inquireBy(s.now.Add(newsPeriod))
	}
}

// judgeOverflow follows each change in what is known of the edge's peers.
func (s *Shelf) judgeOverflow() {
	own := s.rows[0]
	var all, backed []wire.Volume
	for _, p := range own.peers {
		if all = append(all, p.overflow.volumes...); s.backs(own, p) && p.current && p.digest == own.digest {
			backed = append(backed, p.overflow.volumes...)
		}
	}
	for _, p := range own.peers {
		lacksOwn := p.has != nil && slices.ContainsFunc(own.volumes, func(v wire.Volume) bool { return !v.Surplus() && p.has.lack(v, p.asOf) })
		p.overflow.short = lacksOwn || own.squeezed && s.exceed(all, p.overflow.confirmed())
		if s.backs(own, p) { // Two that stop together must not each rely on the other.
			p.overflow.needed = s.exceed(p.overflow.volumes, nil)
		} else {
			p.overflow.needed = s.exceed(slices.DeleteFunc(slices.Clone(p.overflow.volumes), own.hasOutlived), backed)
		}
	}
}

// exceed reports whether some volumes have events that neither the log nor the others have.
func (s *Shelf) exceed(volumes, others []wire.Volume) bool {
	has := holdingsOf(others)
	return slices.ContainsFunc(volumes, func(v wire.Volume) bool { return !v.Surplus() && has.lack(v, cmp.Or(s.parting.logged, v.Rest)) })
}

// hasOutlived ends the wait for a former backup, whose volumes a disk that is simply small will never take.
func (r *row) hasOutlived(v wire.Volume) bool {
	return len(r.volumes) > 0 && r.volumes[len(r.volumes)-1].At.Sub(v.At) > call.KeptEventsFor
}
