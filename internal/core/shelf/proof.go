package shelf

import (
	"slices"

	"headroom/internal/core/codec"
	"headroom/internal/core/proof"
	"headroom/internal/core/wire"
)

// This file keeps a backup from forging the volumes that it gives back.

// key returns that of the node's edge, or nil.
func (s *Shelf) key() (key *wire.LogKey, known bool) {
	if s.c.Key == nil {
		return nil, true
	}
	return s.c.Key()
}

// canCheck reports whether the node could tell a peer's forgery of a row's volume, or has no need to.
func (s *Shelf) canCheck(r *row, p *peer) bool {
	_, known := s.key()
	return known || r.owner != s.c.Self || s.isHalf(p)
}

// tag returns the proof of one of the edge's own volumes, or zero if it has no key.
func (s *Shelf) tag(v wire.Volume, data []byte) proof.Tag {
	key, _ := s.key()
	if key == nil {
		return 0
	}
	var t proof.Tagger
	v.Proof = 0
	label := t.Tag(key.Secret, proof.Shelved, codec.Marshal(&v), 0)
	return t.Tag(key.Secret, proof.Shelved, data, uint64(label))
}

// forged reports whether a volume that was fetched passes for the edge's own, and is not.
func (s *Shelf) forged(r *row, v wire.Volume, data []byte) bool {
	key, known := s.key()
	return r.owner == s.c.Self && (!known || key != nil && r.endsAfterKey(v, key) && v.Proof != s.tag(v, data))
}

// endsAfterKey reports whether a volume must have a tag. Its date may be false, so it is also placed among those of the row.
func (r *row) endsAfterKey(v wire.Volume, key *wire.LogKey) bool {
	tagged := r.volumes[olderThan(&wire.Volume{At: key.Since}, r.volumes):]
	return v.At >= key.Since || slices.ContainsFunc(tagged, func(own wire.Volume) bool { return own.Stream == v.Stream && own.Next <= v.Next })
}
