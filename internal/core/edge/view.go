package edge

import (
	"fmt"

	"headroom/internal/core/view"
)

// waiting says what keeps the edge from admitting on every path, or nothing.
func (e *Edge) waiting() string {
	switch a := e.unchecked(); {
	case e.clock.Disputed():
		return "its clock to agree with its peers'"
	case !e.clock.Trusted():
		return "a peer to confirm its clock"
	case !e.witness.vouched && e.restoring():
		return "a backup to restore its reservations"
	case !e.witness.vouched:
		return "a backup to confirm that its disk is current"
	case a != nil:
		return fmt.Sprintf("steward %s to check it in", e.plan.Stewards[a.group.Steward].Name)
	}
	return ""
}

// View describes the edge.
func (e *Edge) View() view.Edge {
	now := e.clock.Mono()
	v := view.Edge{
		Node: e.self, Plan: e.plan.Version, Waiting: e.waiting(), Clock: e.clock.View(),
		Saved: e.state.Lineage.Head(), DiskStalled: e.Stalled(), Live: e.book.Live(), Restored: e.restored,
		Admits: e.admits, Rejects: e.rejects, Admitted: e.admitted, Moved: e.moved, Backups: e.shipper.View(now),
	}
	v.Saved.Pos = e.log.saved
	if e.inDoubt() {
		v.DoubtUntil = e.state.DoubtUntil
	}
	for _, a := range e.accounts {
		if v.Waiting == "" && !a.stocked {
			v.Waiting = fmt.Sprintf("its first quota from steward %s", e.plan.Stewards[a.group.Steward].Name)
		}
		shown := view.Account{
			Steward: a.group.Steward, Leader: a.leader, CheckedIn: a.checkedIn, CutOff: a.end.Silent(now),
			Epoch: a.epoch, Horizon: a.horizon, Fenced: a.fenced, Links: make([]view.Share, len(a.shares)),
		}
		for i, s := range a.shares {
			shown.Links[i] = view.Share{Link: s.link, Quota: s.granted - s.returned, Used: s.used, Full: s.full()}
		}
		v.Accounts = append(v.Accounts, shown)
	}
	v.Ready = v.Waiting == ""
	return v
}
