package edge

import (
	"fmt"

	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/view"
)

// unavailable says why a request that the rules forbid cannot be answered.
func (e *Edge) unavailable() string {
	switch e.recovery.Stage() {
	case recovery.Closed:
		return "the edge is shutting down"
	case recovery.Superseded:
		return superseded.Cause
	}
	return "the edge cannot know yet: it is waiting for " + e.waiting()
}

// waiting says what keeps the edge from admitting on every path, or nothing.
func (e *Edge) waiting() string {
	switch a, stage := e.quota.unchecked(), e.recovery.Stage(); {
	case stage == recovery.Closed, stage == recovery.Superseded:
		return "its process to end"
	case e.Stalled():
		return "its disk to save"
	case e.clock.Disputed():
		return "its clock to agree with its peers'"
	case !e.clock.Trusted():
		return "a peer to confirm its clock"
	case stage == recovery.Restoring:
		return "a backup to restore its reservations" + e.failingReads()
	case stage == recovery.Unvouched:
		return "a backup to confirm that its disk is current" + e.failingReads()
	case !e.recoverer.copies.level && e.recoverer.copies.behind():
		return "a backup to give the rest of its copy"
	case a != nil:
		return fmt.Sprintf("steward %s to check it in", e.plan.Stewards[a.group.Steward].Name)
	}
	return ""
}

// failingReads names the backups that run and cannot read their copies, as the end of a sentence.
func (e *Edge) failingReads() (text string) {
	for _, node := range e.recoverer.unreadableBackups() {
		text += fmt.Sprintf("; the disk of %s fails to read its copy", e.plan.Nodes[node].Name)
	}
	return text
}

// View describes the edge.
func (e *Edge) View() view.Edge {
	now := e.clock.Mono()
	v := view.Edge{
		Node: e.self, Plan: e.plan.Version, Waiting: e.waiting(), Clock: e.clock.View(),
		Saved: e.recovery.Head(), DiskStalled: e.Stalled() || e.fillsDisk(), Live: e.book.Live(), Restored: e.restored.count,
		Admits: e.admits, Rejects: e.rejects, Admitted: e.admitted, Moved: e.quota.moved, Refills: e.quota.refills, Backups: e.shipper.View(now),
	}
	v.DiskCrowded = v.DiskStalled && !e.Stalled()
	verdict := e.recovery.Verdict()
	v.Stage, v.Proof, v.Start = e.recovery.Stage().String(), verdict.Proof.String(), verdict.Why
	v.Blind, v.Unwitnessed = e.blindFor(), e.unwitnessed
	v.Saved.Pos, v.DiskTrustWhy = e.log.Synced(), distrust(e.plan, e.self)
	v.DiskTrusted, v.EndingFences = v.DiskTrustWhy == "", e.state.Ending != nil
	if record := e.recovery.Record(); e.recovery.Doubtful() {
		v.DoubtUntil, v.RestoredTo = record.DoubtUntil, record.ReachesForAll()
		v.Unread = e.recoverer.copies.unread()
	}
	for _, a := range e.quota.accounts {
		if v.Waiting == "" && !a.stocked {
			v.Waiting = fmt.Sprintf("its first quota from steward %s", e.plan.Stewards[a.group.Steward].Name)
		}
		shown := view.Account{
			Steward: a.group.Steward, Leader: a.leader, CheckedIn: a.checkedIn, CutOff: a.end.Silent(now),
			Epoch: a.epoch, Horizon: a.horizon, Fenced: len(a.fences.list) > 0, Links: make([]view.Share, len(a.shares)),
		}
		fenced := a.fences.known()
		for i, s := range a.shares {
			shown.Links[i] = view.Share{Link: s.link, Quota: s.granted - s.returned, Used: s.used + s.setAside(), Fenced: fenced[s.link], Full: s.full()}
		}
		v.Accounts = append(v.Accounts, shown)
	}
	v.Fences, v.FencesUnheard = e.quota.describeFences(), e.quota.fencesUnheard()
	if len(v.Fences) > 0 && v.DoubtUntil != 0 {
		v.RestoredTo = v.Fences[0].RestoredTo
	}
	e.describeAdmission(&v)
	v.Ready = v.Waiting == ""
	return v
}

// condition is what the edge says of itself to an account's steward.
func (e *Edge) condition(a *account) *view.Condition {
	unsaving, behind := e.shipper.Lagging(e.clock.Mono())
	return &view.Condition{
		BackupsUnsaving: unsaving, BackupsBehind: behind,
		Release: view.Release, Features: plan.SupportedFeatures, Plan: e.plan.Rank(), Rejects: e.rejects, Refused: e.quota.refusals(a),
		DiskStalled: e.Stalled() || e.fillsDisk(), ClockSuspect: !e.clock.Trusted(), DiskTrusted: distrust(e.plan, e.self) == "", InDoubt: e.recovery.Doubtful(),
	}
}
