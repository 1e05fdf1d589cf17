package backup

import "headroom/internal/core/disk"

// keepSoundPart replaces a damaged copy with its frames up to the damage, if those are a whole log. The backup is then one that has lagged.
func (k *Keeper) keepSoundPart(c *stored, s *slot, sound []disk.Frame) {
	k.erase(c, s)
	last, err := lastHeader(disk.Contents{Frames: sound})
	if err != nil || !last.Whole {
		return
	}
	k.env.Note("a copy of another edge's log is corrupt, and is kept up to the damage", "edge", s.owner())
	c.seal = max(c.seal, last.Seal)
	trimmed := false
	for _, f := range sound {
		h, data, err := unwrap(f.Data)
		if err != nil {
			break
		}
		trimmed = trimmed || f.Trim
		h.Whole = h.Whole && trimmed // Before that it rested on frames which are gone.
		f.Data, f.Prompt = data, h.Whole
		k.write(c, s, h.extent(), f, h.Proof)
	}
	c.putLaterInFront()
}
