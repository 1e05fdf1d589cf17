package verdict

import (
	"cmp"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// Kinds of evidence that Ensure was judged.
const (
	Ensured        = "ensures admitted"
	LateWishes     = "late ensures outdated"
	StandingTerms  = "rejected changes that left the old terms renewed"
	ReusedIDs      = "ids ensured again within a minute of their release"
	ForgottenTails = "ensures weighed afresh after a lost tail"
)

// sequenceKept is the minute for which an edge remembers a sequence, less the age of the oldest that a late copy can find still counting.
const sequenceKept = 45 * time.Second

const (
	reasonRejectedBefore = "REASON_REJECTED_BEFORE"
	// smallWish is the most hundredths of the link with room that are sure to be free.
	smallWish = 5
)

// wishes is all the calls on one id, in the order sent.
type wishes []*history.Wish

// checkWishes holds the answers about each id that Ensure keeps against one another.
func (j *judge) checkWishes() {
	slices.SortStableFunc(j.Wishes, func(a, b history.Wish) int { return cmp.Compare(a.Sent, b.Sent) })
	byID := map[[2]string]wishes{}
	for i := range j.Wishes {
		w := &j.Wishes[i]
		byID[[2]string{w.Edge, w.ID}] = append(byID[[2]string{w.Edge, w.ID}], w)
	}
	for _, all := range byID {
		for i, w := range all {
			if w.Call == history.Ensure && w.Decided() {
				j.checkWish(all, w)
				j.checkAfter(all, all[:i], w)
			}
			if w.Outcome == history.Live {
				j.noteWatching(all, w)
			}
		}
	}
	j.checkService()
}

// checkService holds Ensure to promises 3 and 5 in settled time. The boxes ask so little of the link with room that all must fit.
func (j *judge) checkService() {
	var times []time.Duration
	for i := range j.Wishes {
		w := &j.Wishes[i]
		if w.Done > j.Length || !j.settled(&w.Op) {
			continue
		}
		if w.Call == history.Ensure && w.Wait == 0 {
			times = append(times, w.Done-w.Sent)
		}
		switch small := w.Asked.Path == "wide" && w.Asked.Kbps*100 <= j.Network.Links["wide"].Capacity*smallWish; {
		case w.Outcome == history.Uncertain || w.Outcome == history.NotLeader:
			j.violate(Stalled, "it had no answer, with no fault about: %v", w)
		case w.Outcome == history.Rejected && small && w.Reason != reasonRejectedBefore:
			j.violate(FalseRejects, "it was rejected on a link with room: %v", w)
		}
	}
	if times != nil {
		j.limitTimes("settled ensures", times)
	}
}

// sentBy reports whether some such call had been sent by a time.
func (all wishes) sentBy(at time.Duration, such func(*history.Wish) bool) bool {
	return slices.ContainsFunc(all, func(w *history.Wish) bool { return w.Sent <= at && such(w) })
}

func weighed(w *history.Wish) bool { return w.Outcome == history.Live || w.Outcome == history.Rejected }

func sameWish(a, b *history.Wish) bool {
	return a.Asked == b.Asked && a.Fallback == b.Fallback && a.TTL == b.TTL
}

// bars reports whether a call that has taken effect leaves an Ensure with nothing to do.
func bars(a, ensure *history.Wish) bool {
	return ensure.Sequence < a.Sequence || ensure.Sequence == a.Sequence && a.Call == history.Release
}

// checkWish judges the answer to an Ensure by itself.
func (j *judge) checkWish(all wishes, w *history.Wish) {
	switch w.Outcome {
	case history.Live:
		j.Evidence[Ensured]++
		if !slices.Contains(w.Choices(), w.Got.Terms) {
			j.violate(WrongTerms, "none of its options was admitted: %v", w)
		}
		if w.Got.Expires < w.Sent+w.TTL-j.Skew {
			j.violate(Shortened, "it was admitted for less than its ttl: %v", w)
		}
	case history.Rejected:
		if w.ShowsLive() && w.Got.Expires >= w.Sent+w.TTL-j.Skew {
			j.Evidence[StandingTerms]++
		} else if w.ShowsLive() && w.Got.Path == "wide" && j.settled(&w.Op) {
			j.violate(Refused, "the old terms were not renewed on a link with room: %v", w)
		}
	case history.Outdated:
		j.Evidence[LateWishes]++
		if !all.sentBy(w.Done, func(a *history.Wish) bool { return a.Sequence == w.Known && bars(a, w) }) {
			j.violate(WrongAnswer, "nobody had sent the sequence %d to outdate it: %v", w.Known, w)
		}
	case history.Exists:
		if !all.sentBy(w.Done, func(a *history.Wish) bool {
			return a.Call == history.Ensure && a.Sequence == w.Sequence && !sameWish(a, w)
		}) {
			j.violate(WrongAnswer, "nobody had used its sequence for other terms: %v", w)
		}
	default:
		j.violate(WrongAnswer, "no Ensure of such an id may end so: %v", w)
	}
}

// checkAfter judges the answer to an Ensure by those that had come before it was sent.
func (j *judge) checkAfter(all, earlier wishes, w *history.Wish) {
	for _, a := range slices.Backward(earlier) {
		switch {
		case w.Done-a.Sent > sequenceKept:
			return
		case a.Done >= w.Sent || !a.Decided():
		case j.mayForget(&a.Op, &w.Op):
			if weighed(w) && w.Sequence <= a.Sequence {
				j.Evidence[ForgottenTails]++
			}
		default:
			j.checkOrder(a, w)
			if a.ShowsLive() && w.Outcome != history.Exists && w.Done+j.Skew < a.Got.Expires {
				j.checkKept(all, a, w)
			}
		}
	}
}

func (j *judge) checkOrder(a, w *history.Wish) {
	switch {
	case !weighed(w) || !weighed(a) && a.Outcome != history.Released:
	case bars(a, w) && a.Call == history.Release:
		j.violate(Revived, "%v\n\tcame after %v", w, a)
	case bars(a, w):
		j.violate(StaleAnswer, "%v\n\tcame after %v", w, a)
	case a.Sequence == w.Sequence && !sameWish(a, w):
		j.violate(WrongTerms, "%v\n\thad the sequence of %v", w, a)
	case a.Call == history.Release && w.Outcome == history.Live:
		j.Evidence[ReusedIDs]++
	}
}

// checkKept judges an answer that came before the expiry which an earlier one showed.
func (j *judge) checkKept(all wishes, a, w *history.Wish) {
	since := max(a.Sequence, a.Known)
	if all.sentBy(w.Done, func(x *history.Wish) bool { return x.Call == history.Release && x.Sequence >= since }) {
		return
	}
	mayChange := all.sentBy(w.Done, func(x *history.Wish) bool {
		mayWait := x.Sequence == since && x != a && x.Wait > 0 && a.Outcome == history.Outdated
		return x.Call == history.Ensure && (x.Sequence > since || mayWait) && (x != w || w.Outcome == history.Live)
	})
	switch was, is := a.Got, w.Got; {
	case !w.ShowsLive():
		j.violate(EndedEarly, "%v\n\tshows nothing of %v", w, a)
	case is.Expires < was.Expires:
		j.violate(Shortened, "%v\n\tcame after %v", w, a)
	case !mayChange && (is.Path != was.Path || is.Group != was.Group || is.Kbps < was.Kbps):
		j.violate(WrongTerms, "%v\n\thas moved or lowered %v", w, a)
	}
}

// noteWatching takes the traffic that an admit allows, until its expiry or until anybody sends what may replace it.
func (j *judge) noteWatching(all wishes, w *history.Wish) {
	live := span{w.Done, w.Got.Expires - j.Skew}
	for _, x := range all {
		if bars(x, w) {
			live.to = min(live.to, x.Sent)
		}
	}
	for _, link := range j.Network.Route(w.Edge, w.Got.Path) {
		j.watching[link] = append(j.watching[link], hold{edge: w.Edge, group: cmp.Or(w.Got.Group, w.ID), kbps: w.Got.Kbps, live: live})
	}
}

// mayBeginAgain reports whether a reservation that a listing has shown can have ended before its last page, and the next can be its successor.
// Only Ensure can use an id again so soon.
func (j *judge) mayBeginAgain(l *history.Listing, first, next history.Reservation) bool {
	id := first.ID
	releases := func(w history.Wish) bool {
		return w.Edge == l.Edge && w.ID == id && w.Call == history.Release && w.Sent <= l.Done && (w.Done >= l.Sent || !w.Decided())
	}
	mayEnd := first.Expires <= l.Done+j.Skew || slices.ContainsFunc(j.Wishes, releases)
	return (history.IsBox(id) || history.IsViewer(id)) && mayEnd && next.Revision != first.Revision
}
