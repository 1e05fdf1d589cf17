package chaos

import (
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/unit"
)

// mostStewards is how many a cluster may have before a link is moved only among those.
const mostStewards = 3

// startRedeals moves and splits links on a clock of its own, so that every other fault meets a move.
func (t *trial) startRedeals() {
	if t.uses(blocks) {
		redeal := func() { t.inflict(fault{name: "link moved or split", strike: (*trial).redeal}) }
		t.After(t.between(200*time.Millisecond, time.Second), redeal)
		t.every(t.millis(400, 1000, 3000), &t.calm, redeal)
	}
}

// redeal gives one link, or all, to any stewards.
func (t *trial) redeal() bool {
	p, all := t.Plan(), t.chance(0.5)
	stewards := max(len(p.Stewards), min(len(p.Stewards)+1, mostStewards))
	var deals []placement.Deal
	for _, link := range t.rand.Perm(len(p.Links)) {
		if all || deals == nil {
			deal := placement.Deal{Link: unit.LinkID(link)}
			for _, id := range t.rand.Perm(stewards)[:min(pick(t.rand, 1, 1, 2, 3), stewards)] {
				deal.Stewards = append(deal.Stewards, unit.StewardID(id))
			}
			deals = append(deals, deal)
		}
	}
	next, err := placement.Survey{}.Redeal(p, t.Time(), deals...)
	if err == nil {
		t.propose(next)
	}
	return err == nil
}
