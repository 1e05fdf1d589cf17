package edge

import (
	"cmp"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file gives the log a key where steward machines can keep it, so that no other edge can stop this one, break it or forge its log.

// Secure takes the log one step toward having a key, if the plan wants one.
func (r *Runner) Secure() {
	e := r.edge
	if e == nil || !r.plan.WantsProof() || e.frames.IsClosing() {
		return
	}
	var volumesEnd unit.Time
	if e.run().Number != unit.FirstRun(0) || len(r.shelf.Own()) > 0 {
		volumesEnd = r.clock.Now().Add(clock.MaxLead)
	}
	shipper := e.frames.Shipper
	before := shipper.List().Wanted.Key
	if shipper.Secure(r.rand, volumesEnd); shipper.List().Wanted.Key != before {
		e.markSecret(shipper.List())
	}
	r.shelf.KeepKey(shipper.AgreedKey())
}

// markSecret keeps what the log lacks of a list for a process that resumes the run. Any other start gets it from home.
func (e *Edge) markSecret(l backup.List) {
	if secret, private := l.PrivateSecret(); private {
		e.env.Remember(secretKey, secret[:])
	}
}

// secretFor returns the secret of a log's private key, if this machine has it. The boot mark's is that of the run which may be resumed.
func (r *Runner) secretFor(own *durable.Replayed, last start.Run) proof.Secret {
	kept := r.shelf.SecretOf(own.State.Backups.Wanted.Key)
	if last.Resumable && last.Mark.Run == own.State.Lineage.Head().Run {
		return cmp.Or(r.disk.Secret, kept)
	}
	return kept
}

// LogKey returns the log's key, or nil. A start does not know it until home has answered, unless it has gone on alone with the secret on its disk.
func (r *Runner) LogKey() (key *wire.LogKey, known bool) {
	switch starting := r.start(); {
	case starting == nil && r.edge != nil:
		return cmp.Or(r.edge.frames.Shipper.List().Wanted.Key, r.state.Backups.Wanted.Key), true
	case starting != nil && starting.Register() != nil:
		return starting.Register().Key, true
	case r.judging != nil:
		if secret, _ := r.state.Backups.PrivateSecret(); secret != (proof.Secret{}) {
			return r.state.Backups.Wanted.Key, true
		}
	}
	return nil, !r.plan.WantsProof()
}

// Proven returns as much of a backup's message as counts, or nil.
func (r *Runner) Proven(m wire.Message) wire.Message {
	switch key, _ := r.LogKey(); {
	case key == nil:
		return m
	case r.start() == nil || r.start().Register() == nil:
		return start.Proven(key, r.edge.run().Number, m)
	default:
		return start.Proven(key, r.start().Register().Newest.Number, m)
	}
}
