package plan

import (
	"errors"
	"slices"

	"headroom/internal/core/codec"
)

// Seal is an admin's signature of one version of the plan. The versions that the cluster then makes by itself keep it.
// See journal/signed-plans.md.
type Seal struct {
	Version      Version `pb:"1" since:"8"` // This one was signed.
	Number       Version `pb:"2" since:"8"` // It counts as Version does, but only the versions that were signed.
	MachinesOnly bool    `pb:"3" since:"8"`

	Charter Hash `pb:"4" since:"8"`
	Whole   Hash `pb:"5" since:"8"` // It covers the cluster's own part too. A refounding has none, since its node may add arrears.

	// These let a node check a change without reading the rest of the plan, which it may not have in memory.
	Base   Hash `pb:"6" since:"8"` // This is the charter of the plan before,
	Change Hash `pb:"7" since:"8"` // and this is the change from that plan.

	By        PublicKey `pb:"8" since:"8"`
	Signature Signature `pb:"9" since:"8"`
}

func (s Seal) statement() []byte {
	s.Signature = Signature{}
	return codec.Append([]byte("headroom plan\x00"), &s)
}

// Sign seals a whole plan that is not shared yet. Old is the plan that it replaces, or nil for a cluster's first.
func (p *Plan) Sign(old *Plan, key SigningKey) {
	s := Seal{Version: p.Version, Number: p.Version, MachinesOnly: p.MachinesOnly, Charter: p.charter(), By: key.Public()}
	if old == nil || len(p.Refounded(old)) == 0 {
		s.Whole = hashOf(p.unannotated())
	}
	if old != nil {
		s.Number, s.Base, s.Change = p.Version-old.Rank().Unsigned, old.Seal.Charter, new(old.ChangeTo(p)).Hash()
	}
	s.Signature = key.sign(s.statement())
	p.Seal = s
}

// Fit is how a whole plan stands to the seal that it carries.
type Fit uint8

// The fits.
const (
	Misfit   Fit = iota + 1
	Amended      // The charter is as it was signed. The rest is only as good as its sender's word.
	AsSigned     // All is as it was signed.
)

// Fit encodes and hashes the whole plan, once or twice.
func (p *Plan) Fit() Fit {
	switch {
	case !p.WantsSeal():
		return Misfit
	case p.Seal.Whole != Hash{} && hashOf(p.unannotated()) == p.Seal.Whole:
		return AsSigned
	case p.charter() == p.Seal.Charter && p.keepsItsBounds(p):
		return Amended
	}
	return Misfit
}

// mostReroutes is how many versions a cluster may make for outages between two that are signed. It leaves a thief no version so high that none can follow.
const mostReroutes = 1 << 24

// keepsItsBounds reports whether the cluster can have given a head its version and its MachinesOnly. Nodes has the same charter.
func (p *Plan) keepsItsBounds(nodes *Plan) bool {
	var mayMake Version
	if p.MachinesOnly != p.Seal.MachinesOnly {
		if mayMake++; !p.MachinesOnly || !nodes.HasStewardMachines() {
			return false
		}
	}
	if p.SettlesDetours() {
		mayMake += mostReroutes
	}
	return p.Version >= p.Seal.Version && p.Version-p.Seal.Version <= mayMake
}

// mayFollowArrears reports whether the cluster can have given a head its arrears. Only a refounding adds any, and an admin signs each of those.
// A folder may have a refounding's plan as it was signed, which is without them.
func (p *Plan) mayFollowArrears(head *Plan, rank Rank) bool {
	signed := Rank{Arbiter: rank.Arbiter, Version: head.Seal.Version, Unsigned: head.Seal.Version - head.Seal.Number}
	addsNone := head.Seal == p.Seal && p.Seal.Whole != Hash{}
	return !slices.ContainsFunc(head.Arrears, func(a Arrear) bool {
		return a.Since.After(signed) || addsNone && !slices.ContainsFunc(p.Arrears, func(had Arrear) bool { return sameEncoding(&had, &a) })
	})
}

// ErrAltered refuses a plan that differs from the signed one in more than the cluster may change by itself.
var ErrAltered = errors.New("the plan is not the one that an admin has signed")

// CheckWhole fails unless a whole plan with some Fit may follow p, which wants a seal.
func (p *Plan) CheckWhole(next *Plan, fit Fit, a Anchors) error {
	if fit == Misfit {
		return ErrAltered
	}
	return p.checkSuccessor(next, next.Rank(), a)
}

// CheckChange is CheckWhole for a change to p, given its Hash.
func (p *Plan) CheckChange(c *Change, hash Hash, a Anchors) error {
	s := &c.Head.Seal
	asSigned := s.Base == p.Seal.Charter && s.Change == hash
	if !asSigned && (*s != p.Seal || !p.keepsCharter(c) || !c.Head.keepsItsBounds(p)) {
		return ErrAltered
	}
	return p.checkSuccessor(&c.Head, c.To, a)
}

func (p *Plan) checkSuccessor(head *Plan, rank Rank, a Anchors) error {
	switch {
	case head.Seal == p.Seal && p.MachinesOnly && !head.MachinesOnly, !p.mayFollowArrears(head, rank):
		return ErrAltered
	case head.Seal == p.Seal:
		return nil
	case rank.Arbiter == p.Rank().Arbiter && head.Seal.Number <= p.Seal.Number: // It has lost a race, and no later version may make it win.
		return errors.New("another plan was signed in this one's place")
	}
	return a.CheckSigner(head)
}
