package backup

import (
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file shuts an edge's earlier runs out of a copy, and tells a start what that copy has.
//
// The answer waits for the seal's sync. But a disk that is full may still have the only copy, so a backup that
// cannot save answers all the same. It says so, and the start then relies on that only while it goes on saying it.

const (
	sealPatience = 250 * time.Millisecond // A question that is repeated after so long is answered without the disk.
	unsyncedFor  = 3 * confirmPeriod      // Such an answer holds for this long.
)

// sealing is the lowest run that may add to a copy, and how far that has got on its way to the disk.
type sealing struct {
	seal, sealWritten, sealSynced unit.RunNumber

	asker    unit.RunNumber // This run waits for an answer.
	answerAt unit.Mono
}

func (k *Keeper) seal(now unit.Mono, owner unit.NodeID, run unit.RunNumber) {
	if k.copies[owner] == nil && !k.keeps(owner) {
		k.env.Send(owner, &wire.Sealed{Number: run, Seal: run})
		return
	}
	c := k.open(owner)
	if run > c.seal {
		c.answerAt = now.Add(sealPatience)
	}
	k.raiseSeal(c, run)
	if c.asker = run; c.sealSynced == c.seal || run < c.seal || now >= c.answerAt {
		k.answerSeal(owner, c)
	}
}

func (k *Keeper) answerSeal(owner unit.NodeID, c *stored) {
	m := &wire.Sealed{Number: c.asker, Seal: c.seal, Unsynced: c.sealSynced < c.seal}
	if c.asker = 0; c.unread() {
		return
	}
	m.Heard, m.Proof = c.heard()
	if s := c.wholeCopy(); s != nil {
		m.Whole = s.end
	}
	k.env.Send(owner, m)
}

func (k *Keeper) raiseSeal(c *stored, run unit.RunNumber) {
	if c.seal = max(c.seal, run); c.sealWritten < c.seal && !c.front.unread {
		k.write(c, c.front, c.front.extent, disk.Frame{Prompt: true}, wire.PartProof{})
	}
}
