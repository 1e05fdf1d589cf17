package judge

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

func (t *trial) describe(r *record.Request) string {
	p := t.net.Paths[r.Path]
	return fmt.Sprintf("%d kbps on %s of %s, sent at %.3f s,", r.Rate, p.Name, t.net.Edges[p.Edge].Name, r.Sent.Seconds())
}

// surelyLiveUntil allows for the edge's calendar, by which the reservation expires.
func (t *trial) surelyLiveUntil(r *record.Request) time.Duration {
	return min(r.ReleaseSent, r.Owed()-expiryTolerance-t.skew[t.edgeOf(r)])
}

func (t *trial) surelyExpired(r *record.Request, rd *record.Read) bool {
	return r.Admitted <= rd.Sent && r.Notes&record.RenewalUnsure == 0 && rd.Sent-expiryTolerance-t.skew[t.edgeOf(r)] > r.Expires
}

// checkReads looks for lost and revived reservations. A read is judged only if its
// reservation was in one known state from the moment it was sent until its answer, so a
// Reserve or Release that got no answer may have been applied or not.
func (t *trial) checkReads() {
	safety := &t.res.Safety
	safety.ReadBack = t.ReadBack
	readAtEnd, wiped := make([]bool, len(t.Requests)), make([]bool, len(t.Requests))
	end := t.Duration
	for i := range t.Reads {
		rd := &t.Reads[i]
		r := &t.Requests[rd.Request]
		admitted := r.Admitted <= rd.Sent
		if rd.Answered >= t.Duration && rd.Answered != record.Never {
			readAtEnd[rd.Request], end = true, max(end, rd.Answered)
		}
		switch {
		case admitted && rd.Answered < t.surelyLiveUntil(r):
			t.checkLive(r, rd, &wiped[rd.Request])
		case r.ReleaseAcked <= rd.Sent:
			safety.EndedReads++
			t.checkReleased(r, rd, &wiped[rd.Request])
		case t.surelyExpired(r, rd):
			safety.EndedReads++
			if rd.Outcome == call.OK {
				t.res.violate(Revived, "%s expired at %.3f s but read as live at %.3f s", t.describe(r), r.Expires.Seconds(), rd.Sent.Seconds())
			}
		case r.First == call.Rejected && r.Last == call.Rejected && !r.Standing() && rd.Outcome == call.OK:
			t.res.violate(Phantom, "%s was rejected but read as live at %.3f s", t.describe(r), rd.Sent.Seconds())
		}
	}
	if t.ReadBack {
		t.checkCoverage(readAtEnd, end)
	}
}

func (t *trial) checkLive(r *record.Request, rd *record.Read, wiped *bool) {
	edge, safety := t.edgeOf(r), &t.res.Safety
	lost := func(how string) {
		t.res.violate(Lost, "%s was live but %s at %.3f s", t.describe(r), how, rd.Sent.Seconds())
	}
	switch rd.Outcome {
	case call.OK:
		if rd.Altered {
			lost("read with other terms")
		}
	case call.NotFound:
		if !t.attested(r, r.Admitted, rd) || !t.takenByWipe(r, r.Admitted, rd, wiped, &safety.WipedAdmits) {
			lost("was not found")
		}
	case call.MaybeLost:
		if !t.takenByWipe(r, r.Admitted, rd, wiped, &safety.WipedAdmits) {
			lost("went with a disk that backups should have covered")
		}
	default:
		flight := window{rd.Sent, rd.Answered}
		_, restoring := t.history.lossWithin(edge, window{r.Admitted, rd.Answered})
		restoring = restoring || t.history.suffered(edge, fenced, flight)
		if t.history.suffered(edge, down|cut|impaired, flight) || restoring && t.history.outOfReach(edge, 1, flight) {
			safety.Unreached++
			return
		}
		lost("its edge, though up and connected, could not read it")
	}
	safety.LiveReads++
}

// checkReleased lets a released reservation come back only as the copy of a backup that had not
// heard of the release, and so with its own terms and until its own expiry.
func (t *trial) checkReleased(r *record.Request, rd *record.Read, wiped *bool) {
	asCopied := !rd.Altered && !t.surelyExpired(r, rd)
	if rd.Outcome != call.OK || asCopied && t.takenByWipe(r, r.ReleaseAcked, rd, wiped, &t.res.Safety.WipedReleases) {
		return
	}
	t.res.violate(Revived, "%s was released at %.3f s but read as live at %.3f s", t.describe(r), r.ReleaseAcked.Seconds(), rd.Sent.Seconds())
}

// attested reports whether an operator had ended the fence, by the time of a read, over a disk that
// was lost since some answer. The edge then takes what it restored for the whole truth.
func (t *trial) attested(r *record.Request, acked time.Duration, rd *record.Read) bool {
	loss, ok := t.history.lossWithin(t.edgeOf(r), window{acked, rd.Answered})
	return ok && loss.attested-loss.skew <= rd.Answered
}

// findDisowned finds the admits that a lost disk took, and whose edge's fence an operator then ended.
// That says that nothing else is in use, so they are live no longer.
func (t *trial) findDisowned() {
	if !slices.ContainsFunc(t.Events, func(ev record.Event) bool { return ev.Action == record.Unfence }) {
		return
	}
	lastFound := make([]time.Duration, len(t.Requests))
	for _, rd := range t.Reads {
		if rd.Outcome == call.OK {
			lastFound[rd.Request] = max(lastFound[rd.Request], rd.Sent)
		}
	}
	t.disowned = map[uint32]time.Duration{}
	for i := range t.Requests {
		r := &t.Requests[i]
		since := window{r.Admitted, t.Duration}
		loss, ok := t.history.lossWithin(t.edgeOf(r), since)
		if ok && r.Admitted != record.Never && lastFound[i] < loss.at && loss.attested != record.Never &&
			(loss.crash-r.Admitted <= backupStall || t.history.keptFromBackups(t.edgeOf(r), loss, window{r.Admitted, loss.attested})) {
			t.disowned[uint32(i)] = loss.attested
		}
	}
}

// takenByWipe reports whether a disk may have been lost before any backup had a record that
// was acknowledged at some time, and counts each such request once.
func (t *trial) takenByWipe(r *record.Request, acked time.Duration, rd *record.Read, counted *bool, count *int64) bool {
	edge, since := t.edgeOf(r), window{acked, rd.Answered}
	loss, ok := t.history.lossWithin(edge, since)
	if !ok {
		return false
	}
	// The edge answered no later than its client heard, and died no sooner than the kill began.
	age := loss.crash - acked - loss.skew
	late := (age > backupLag || loss.clean) && !t.history.keptFromBackups(edge, loss, since)
	if late && (age > backupStall || loss.clean) {
		return false
	}
	if *counted {
		return true
	}
	*counted = true
	*count++
	t.res.Safety.OldestWiped = max(t.res.Safety.OldestWiped, millis(age))
	if late {
		t.res.violate(LateBackup, "%s had a record that no backup held %v after its answer", t.describe(r), age.Round(time.Millisecond))
	}
	return true
}

// checkCoverage makes sure that "nothing was lost" rests on having looked.
func (t *trial) checkCoverage(readAtEnd []bool, end time.Duration) {
	for i := range t.Requests {
		r := &t.Requests[i]
		if readAtEnd[i] || r.Admitted == record.Never || t.surelyLiveUntil(r) <= end {
			continue
		}
		if t.history.suffered(t.edgeOf(r), down|cut|impaired, window{end, end}) {
			t.res.Safety.Unreached++
		} else {
			t.res.violate(ShortRun, "%s was live at the end but was not read back", t.describe(r))
		}
	}
}
