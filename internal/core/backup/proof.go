package backup

import (
	"math/rand/v2"
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a backup from forging a copy, or what it has heard. The edge tags each part with its wire.LogKey, and
// home keeps that key with the list. A backup can then only withhold the end of a log, as one that has lost its disk does.

func numbersOf(m unit.Mark) [4]uint64 {
	return [...]uint64{uint64(m.Incarnation), uint64(m.Number), uint64(m.Run), uint64(m.In(m.Run))}
}

func tagMark(t *proof.Tagger, secret proof.Secret, m unit.Mark) proof.Tag {
	numbers := numbersOf(m)
	return t.Tag(secret, proof.Synced, nil, numbers[:]...)
}

func tagFrame(t *proof.Tagger, secret proof.Secret, after, end unit.Mark, f disk.Frame) proof.Tag {
	from, to := numbersOf(after), numbersOf(end)
	var flags uint64
	if f.Base {
		flags |= 1
	}
	if f.Trim {
		flags |= 2
	}
	return t.Tag(secret, proof.Logged, f.Data, append(append(from[:], to[:]...), flags)...)
}

// Proves reports whether an edge with some key has said that it synced its log up to a mark.
func Proves(key *wire.LogKey, heard unit.Mark, tag proof.Tag) bool {
	return tag == tagMark(new(proof.Tagger), key.Secret, heard)
}

// tagging is how a Shipper comes by a key. A log that was shipped without one is first restated, so that whole copies have no untagged part.
type tagging struct {
	secret proof.Secret // It is zero until parts are tagged.
	tagger proof.Tagger
	stage  keyStage
	from   unit.Mark // The restatement ended here.

	last      stretch
	lastProof wire.PartProof
}

type keyStage uint8

const (
	untagged  keyStage = iota
	unshipped          // No run has shipped anything, so nothing need be restated.
	awaitsBase
	awaitsTrim
	restated
	listed
)

func beginTagging(head unit.Mark, l wire.BackupList) tagging {
	switch {
	case l.Key != nil:
		return tagging{secret: l.Key.Secret, stage: listed}
	case head.Number == unit.FirstRun(0) && l.Change == 0 && len(l.Backups) == 0:
		return tagging{stage: unshipped}
	}
	return tagging{}
}

// Secure takes the log one step toward having a key that no backup knows. Every volume so far ends before the given time.
func (s *Shipper) Secure(r *rand.Rand, since unit.Time) {
	key := s.roll.Wanted.Key
	switch t := &s.tagging; {
	case !s.begun, s.alone, s.finished:
	case t.stage == untagged:
		t.secret, t.stage = proof.Draw(r), awaitsBase
	case t.stage == unshipped:
		t.secret, t.stage = proof.Draw(r), restated
	case t.stage == restated:
		s.listKey(&wire.LogKey{Secret: t.secret, From: t.from, Since: since, Private: true})
		t.stage = listed
	case t.stage != listed:
	case key.Private:
		if !key.Covered && key.From != (unit.Mark{}) && s.allCover(key.From) {
			key = new(*key)
			key.Covered = true
			s.listKey(key)
		}
	case !key.Withdrawn:
		key = new(*key)
		key.Withdrawn = true
		s.listKey(key)
	case s.roll.agreed(s.homeGroup()): // Until now a start would have called a part with any other tag forged.
		s.listKey(nil)
		t.stage = untagged
	}
}

// allCover reports whether every listed backup has synced a whole copy which ranks as high as a mark.
func (s *Shipper) allCover(m unit.Mark) bool {
	return !slices.ContainsFunc(s.roll.Wanted.Backups, func(l wire.Listing) bool {
		t := s.target(l.Node)
		return t == nil || !s.covers(t, m)
	})
}

func (s *Shipper) listKey(key *wire.LogKey) {
	next := s.roll.List
	next.Wanted.Change, next.Wanted.Key = next.Wanted.Change+1, key
	s.roll = roll{List: next, changed: true}
}

// PrivateSecret returns the key's secret, and whether that is to be kept out of the log.
func (l List) PrivateSecret() (_ proof.Secret, private bool) {
	if key := l.Wanted.Key; key != nil && key.Private {
		return key.Secret, true
	}
	return proof.Secret{}, false
}

// WithPrivateSecret returns the list with another PrivateSecret, if it has one.
func (l List) WithPrivateSecret(secret proof.Secret) List {
	if _, private := l.PrivateSecret(); private {
		l.Wanted.Key = new(*l.Wanted.Key)
		l.Wanted.Key.Secret = secret
	}
	return l
}

func (t *tagging) appended(p wire.Part) {
	if t.stage == awaitsBase && p.Frame.Base {
		t.stage = awaitsTrim
	}
	if t.stage == awaitsTrim && p.Frame.Trim && !p.Unsynced {
		t.stage, t.from = restated, p.End
	}
}

// tag gives their proofs to some parts, the first of which begins at a place in the tail.
func (s *Shipper) tag(parts []wire.Part, first int) {
	t, after := &s.tagging, s.before
	if t.stage <= unshipped {
		t.stage = untagged
		return
	}
	if first > 0 {
		after = s.tail.All()[first-1].End
	}
	for i := range parts {
		parts[i].Proof = t.prove(after, &parts[i])
		after = parts[i].End
	}
}

// stretch is all that a part's proof depends on, since a log has only one set of frames between two marks.
type stretch struct {
	secret     proof.Secret
	after, end unit.Mark
	unsynced   bool
}

// prove returns the proof of a part that follows a mark. The next backup nearly always gets the same part.
func (t *tagging) prove(after unit.Mark, p *wire.Part) wire.PartProof {
	if s := (stretch{t.secret, after, p.End, p.Unsynced}); s != t.last {
		t.last, t.lastProof = s, wire.PartProof{Logged: tagFrame(&t.tagger, t.secret, after, p.End, p.Frame)}
		if !p.Unsynced {
			t.lastProof.Synced = tagMark(&t.tagger, t.secret, p.End)
		}
		if p.Frame.Base {
			t.lastProof.After = after
		}
	}
	return t.lastProof
}

// audit checks a copy's frames as they come.
type audit struct {
	key       *wire.LogKey // It is nil for a copy that needs no proof.
	tagger    proof.Tagger
	checked   int       // So many frames are genuine,
	end       unit.Mark // and end here.
	checkedAt unit.Mono
	parts     []wire.StoredPart // These are for the frames after those.
	forged    bool
}

func newAudit(now unit.Mono, key *wire.LogKey, end unit.Mark) audit {
	if key == nil || !key.Covered && end.Compare(key.From) < 0 {
		return audit{}
	}
	return audit{key: key, checkedAt: now}
}

// check takes a chunk, and all the frames that have come with it or before.
func (a *audit) check(now unit.Mono, c *wire.Chunk, frames []disk.Frame) {
	if a.key == nil {
		return
	}
	a.parts = append(a.parts, c.Parts...)
	for ; a.checked < len(frames) && !a.forged; a.checked++ {
		switch f := frames[a.checked]; {
		case c.Cut && a.checked == len(frames)-1:
			a.forged = len(f.Data) > wire.MaxBytes
			return
		case len(f.Data) > 0: // Any other is the backup's own.
			a.checkFrame(f)
			a.checkedAt = now
		}
	}
}

func (a *audit) checkFrame(f disk.Frame) {
	if len(a.parts) == 0 {
		a.forged = true
		return
	}
	part := a.parts[0]
	if first := a.end == (unit.Mark{}); first && f.Base {
		a.end = part.Proof.After
	}
	a.forged = part.Proof.Logged != tagFrame(&a.tagger, a.key.Secret, a.end, part.End, f)
	a.end, a.parts = part.End, a.parts[1:]
}

// stalled reports whether the backup has long sent nothing genuine, whatever it says is coming.
func (a *audit) stalled(now unit.Mono) bool { return a.key != nil && now.Sub(a.checkedAt) > 5*readTime }

// dropForgery does without a backup whose copy the edge never wrote.
func (s *Search) dropForgery() {
	if s.fetch.audit.forged {
		s.env.Note("a backup's copy fails the edge's check, and is done without; if that node's disk was not put back to an earlier copy, the copy is forged, so revoke its key", "backup", s.fetch.From)
		s.GiveUp(s.fetch.From)
		s.fetch = nil
	}
}

// lastResort reports whether the fetched copy is from before the key, while a backup may yet have one that can be checked.
func (s *Search) lastResort() bool {
	return s.key != nil && s.fetch.audit.key == nil && len(s.Awaited()) > 0
}
