package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

const (
	staysDead = time.Minute
	rounding  = time.Millisecond // of stated times
)

// story is every call on one id, in the order sent.
type story []*history.Op

func (s story) String() string {
	var text strings.Builder
	for _, op := range s {
		if op.Outcome != history.Unsent {
			fmt.Fprint(&text, "\n        ", op)
		}
	}
	return text.String()
}

func mayHaveApplied(op *history.Op) bool {
	return op.Outcome == history.Live || op.Outcome == history.Released || op.Outcome == history.Uncertain
}

func changes(op *history.Op) bool { return op.Call == history.Extend || op.Call == history.Modify }

func reads(op *history.Op) bool { return op.Call == history.Get || op.Call == history.List }

func (j *judge) checkIDs(edge string) {
	stories := map[string]story{}
	for _, op := range j.byEdge[edge] {
		stories[op.ID] = append(stories[op.ID], op)
	}
	j.addListings(edge, stories)
	for id, s := range stories {
		stories[id] = j.withAbandons(s)
		slices.SortStableFunc(stories[id], func(a, b *history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	}
	j.checkTails(edge, stories)
	for _, id := range slices.Sorted(maps.Keys(stories)) {
		for _, part := range j.splitAtRetirement(stories[id]) {
			for _, use := range splitAtReuse(part) {
				j.checkStory(use)
			}
		}
	}
	j.checkFeeds(edge, stories)
	for _, s := range stories {
		j.checkRoutes(s)
		j.checkRepeat(s)
	}
	j.checkRenewalsFirst(edge, stories)
}

// splitAtReuse begins a new story with each admit that comes a minute after the id's last expiry and its last release.
// The load means to try sooner, but a starved one does not. Nothing is live in between.
func splitAtReuse(s story) []story {
	var over time.Duration
	for i, op := range s {
		free := over + staysDead
		if over > 0 && op.Call == history.Reserve && op.Outcome == history.Live && min(op.Done, op.Got.Expires) > free {
			return append([]story{s[:i:i]}, splitAtReuse(s[i:])...)
		}
		switch op.Outcome {
		case history.Live:
			over = max(over, op.Got.Expires)
		case history.Released:
			over = max(over, op.Sent)
		}
	}
	return []story{s}
}

func (j *judge) checkStory(s story) {
	for _, op := range s {
		if name, why := j.checkAnswer(s, op); name != "" {
			j.violate(name, "%s %s: the %s at %.3f %s%v", op.Edge, op.ID, op.Call, op.Sent.Seconds(), why, s)
			break // what follows would rest on a wrong answer
		}
	}
	for _, life := range j.lives(s) {
		j.addHolds(life)
	}
}

// lives parts a story at the first answer that shows the id after a break which may have undone a change to it.
// Its caller goes by what it was told before until then, and by that answer from then on.
func (j *judge) lives(s story) (parts []story) {
	from := 0
	for i, op := range s {
		undone := func(o *history.Op) bool {
			return !reads(o) && mayHaveApplied(o) && j.mayForget(o, op) && o.Sent < j.lastLoss(op.Edge, op.Sent)
		}
		if op.Outcome == history.Live && slices.ContainsFunc(s[from:i], undone) {
			parts, from = append(parts, append(slices.Clone(s[from:i]), abandon(s, op.Sent))), i
		}
	}
	return append(parts, s[from:])
}

// precedes reports whether one call is sure to be decided before another.
func precedes(a, b *history.Op) bool {
	return a.Done < b.Sent || a.Sent == b.Sent && 0 < a.Place && a.Place < b.Place
}

// addListings makes each listing a read of every id in it, and a not_found for those left out.
func (j *judge) addListings(edge string, stories map[string]story) {
	for _, listing := range j.Listings {
		restarted := slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			return f.Kills() && f.Hits(edge) && listing.Sent < f.Began && f.Ending < listing.Done
		})
		if listing.Edge != edge || restarted {
			continue
		}
		add := func(outcome history.Outcome, r history.Reservation) {
			stories[r.ID] = append(stories[r.ID], &history.Op{
				Call: history.List, Edge: edge, ID: r.ID, Sent: listing.Sent, Done: listing.Done, Outcome: outcome, Got: r,
			})
		}
		listed, shown := map[string]bool{}, map[string]history.Reservation{}
		for _, item := range listing.Items {
			if listed[item.ID] && !j.mayBeginAgain(&listing, shown[item.ID], item) {
				j.violate(WrongAnswer, "%s listed %s twice at %v", edge, item.ID, listing.Sent)
			}
			if listing.Owner != "" && item.Owner != listing.Owner {
				j.violate(WrongAnswer, "%s listed %s of %q for the owner %q", edge, item.ID, item.Owner, listing.Owner)
			}
			listed[item.ID], shown[item.ID] = true, item
			if !j.isGateways(edge, item.ID) {
				add(history.Live, item)
			}
		}
		if listing.Incomplete {
			continue
		}
		j.Evidence[listings]++
		for _, op := range j.byEdge[edge] {
			asked := (listing.Owner == "" || op.Got.Owner == listing.Owner) && listing.Scope.Has(op.ID)
			if op.Outcome == history.Live && asked && !op.Original && op.Done < listing.Sent && listing.Done < op.Got.Expires && !listed[op.ID] {
				listed[op.ID] = true
				add(history.NotFound, history.Reservation{ID: op.ID})
			}
		}
	}
}

// known is what a caller can be sure of, about one id, during one call.
type known struct {
	asked     bool            // a Reserve may have been applied
	releasing bool            // a Release may have been applied
	abandoned bool            // an operator has said that what a tail took of it carries no traffic
	promised  *history.Op     // the earlier answer with the latest expiry
	kept      *history.Op     // the same, among those that no lost disk may have taken
	ended     *history.Op     // an earlier answer that says that the id has ended
	ceiling   time.Duration   // the latest expiry that it can have, but for this call
	admitted  history.Terms   // what the Reserve that made it asked for, if that is sure
	terms     []history.Terms // those that it can have now
}

func (j *judge) know(s story, op *history.Op) known {
	var k known
	var candidates []history.Terms // of the Reserves that may have made it
	for _, o := range s {
		if o == op || precedes(op, o) {
			continue
		}
		past := precedes(o, op)
		sure := past && !j.mayForget(o, op)
		if mayHaveApplied(o) {
			if o.Call == history.Reserve {
				k.asked, candidates = true, append(candidates, o.Asked)
			}
			k.releasing = k.releasing || o.Call == history.Release && o.Reason != abandoned
			k.abandoned = k.abandoned || o.Reason == abandoned
		}
		switch o.Outcome {
		case history.Live:
			k.ceiling = max(k.ceiling, o.Got.Expires)
			if past {
				if k.promised != nil && j.mayForget(k.promised, o) {
					k.promised = nil // the answer states the terms that hold from then on
				}
				k.promised = outlasting(k.promised, o)
				if sure {
					k.kept = outlasting(k.kept, o)
				}
			}
			if o.Call == history.Modify && sure {
				k.terms = nil
			}
			makes := o.Call == history.Reserve && k.admitted == history.Terms{}
			if o.Call == history.Modify || makes {
				k.terms = append(k.terms, chosen(o)...)
			}
			if makes && sure {
				k.admitted = o.Asked
			}
		case history.Uncertain:
			if o.Call == history.Extend {
				k.ceiling = max(k.ceiling, o.Until, op.Done+o.TTL+j.Skew)
			}
			if o.Call == history.Modify || o.Call == history.Reserve && (k.kept == nil || !precedes(k.kept, o)) {
				k.terms = append(k.terms, o.Choices()...)
			}
		case history.Released:
			if sure && k.ended == nil {
				k.ended = o
			}
		case history.NotFound:
			if sure && k.ended == nil && k.kept != nil && k.kept.Done < o.Sent {
				k.ended = o
			}
		}
	}
	// A read can show that a Reserve took effect, though its own answer was lost or proved nothing.
	if candidates = slices.Compact(candidates); k.kept != nil && len(candidates) == 1 {
		k.admitted = candidates[0]
	}
	return k
}

// chosen is the choice that an answer shows, or else any that the call offered.
func chosen(op *history.Op) []history.Terms {
	if slices.Contains(op.Choices(), op.Got.Terms) {
		return []history.Terms{op.Got.Terms}
	}
	return op.Choices()
}

func outlasting(a, b *history.Op) *history.Op {
	if a == nil || b.Got.Expires > a.Got.Expires {
		return b
	}
	return a
}

func (j *judge) checkAnswer(s story, op *history.Op) (Name, string) {
	if name, why := j.checkPermission(op); name != "" {
		return name, why
	}
	if op.Call == history.Hint && op.Decided() {
		return WrongAnswer, "was only a hint"
	}
	switch op.Outcome {
	case history.Uncertain, history.Unsent, history.NotLeader, history.Hinted, history.Shed, history.Released, history.Denied:
		return "", ""
	case history.Invalid:
		if j.mayLackPath(op) || j.mayFollow(op, func(p plan) bool { return op.TTL > p.MaxTTL }) {
			return "", ""
		}
		return WrongAnswer, "was valid"
	case history.Rejected:
		if op.Starting() && j.mayBeStarting(op) {
			break
		}
		// A repeat is about the reservation as it stands, which a Modify may have moved.
		if op.Link == "" || op.Call == history.Reserve && !slices.ContainsFunc(s, func(o *history.Op) bool {
			meant := o == op || o.Call == history.Modify && mayHaveApplied(o) && !precedes(op, o)
			return meant && slices.Contains(slices.Concat(j.routes(op.Edge, o.Asked.Path, op.Done)...), op.Link)
		}) && !j.deferKept(s, op) {
			return WrongAnswer, "names no link of its path"
		}
	}
	j.checkWait(s, op)
	k := j.know(s, op)
	if k.ended != nil || k.kept != nil && op.Sent > k.ceiling {
		j.Evidence[deadReads]++
	}
	if name, why := j.checkRevision(s, op, k); name != "" {
		return name, why
	}
	if op.Place > 1 {
		j.Evidence[OrderedCalls]++
		if op.Call == history.Get && k.kept != nil && k.kept.Wait > 0 {
			j.Evidence[CallsBehindWaits]++
		}
	}
	if op.Outcome != history.Live {
		return j.checkDenial(s, op, k)
	}
	return j.checkLive(s, op, k)
}

// checkLive judges an answer that shows the id live.
func (j *judge) checkLive(s story, op *history.Op, k known) (Name, string) {
	orStale := func(name Name, earlier *history.Op) Name {
		if j.between(earlier, op, losesDisk) {
			return StaleAnswer
		}
		return name
	}
	reusable := op.Call == history.Reserve && op.Done > s[0].Sent+staysDead && (k.ended == nil || op.Done > k.ended.Sent+staysDead)
	least, most := j.expiryAsked(s, op)
	switch {
	case op.Got.ID != op.ID || !k.asked && op.Call != history.Reserve:
		return Phantom, "shows a reservation that was never admitted"
	case !j.keepsTags(s, op):
		return WrongTerms, "shows another class or owner than it was given"
	case op.Got.Unconfirmed && !reads(op):
		return WrongAnswer, "admits what it cannot confirm"
	case reusable:
		return "", ""
	case k.ended != nil:
		return orStale(Revived, k.ended), "shows it live after it ended"
	case op.Got.Expires < op.Sent-j.Skew || k.kept != nil && k.ceiling < op.Sent-j.Skew:
		return Revived, "shows it live after its expiry"
	case k.kept != nil && op.Got.Expires < k.kept.Got.Expires:
		return orStale(Shortened, k.kept), "shows an earlier expiry than was promised"
	case op.Got.Expires < least-rounding:
		return Shortened, "was granted less than it asked"
	case op.Call == history.Extend && op.Got.Expires > max(most, k.ceiling)+rounding,
		op.Call == history.Reserve && k.kept == nil && op.Got.Expires > max(most, k.ceiling)+rounding:
		return WrongTerms, "was granted longer than it asked"
	case op.Call != history.Extend && k.kept != nil && op.Got.Expires > k.ceiling+rounding:
		return Revived, "shows it granted anew"
	case op.Call == history.Reserve && k.admitted != (history.Terms{}) && op.Asked != k.admitted:
		return WrongAnswer, "had other terms than the live id"
	case op.Call == history.Modify && !slices.Contains(op.Choices(), op.Got.Terms):
		return WrongTerms, "shows other terms than it asked"
	case op.Call != history.Modify && k.kept != nil && !slices.Contains(k.terms, op.Got.Terms):
		return orStale(WrongTerms, k.kept), "shows terms that it cannot have"
	case op.Call == history.Reserve && !k.asked && !slices.Contains(op.Choices(), op.Got.Terms):
		return WrongTerms, "was granted other terms than it asked"
	}
	if op.Foretold {
		j.Evidence[Foretold]++
	}
	if op.Got.Unconfirmed {
		j.unconfirmed = append(j.unconfirmed, withheld{op, op, s})
	}
	if k.kept != nil {
		j.Evidence[liveReads]++
		if k.kept.Half != "" && op.Half != "" && k.kept.Half != op.Half {
			j.Evidence[ReadsAfterTakeover]++
		}
		if changes(op) && j.between(k.kept, op, fences) {
			j.Evidence[Renewals]++
		}
		if j.between(k.kept, op, fences) && j.between(k.kept, op, history.Fault.EndsFence) {
			j.Evidence[KeptReads]++
		}
		if j.between(k.kept, op, losesDisk) {
			j.Evidence[ReadsAfterDiskLoss]++
		} else if j.between(k.kept, op, history.Fault.Kills) {
			j.Evidence[ReadsAfterCrash]++
		}
	}
	return "", ""
}

// expiryAsked bounds the expiry that a Reserve or an Extend asked for.
func (j *judge) expiryAsked(s story, op *history.Op) (least, most time.Duration) {
	switch {
	case op.Until != 0:
		return op.Until, op.Until
	case op.Call == history.Extend:
		return op.Sent + op.TTL - j.Skew, op.Done + op.TTL + j.Skew
	case op.Call == history.Reserve:
		return s.firstTry().Sent + op.TTL - j.Skew, op.Done + op.TTL + j.Skew
	}
	return 0, history.Never
}

// firstTry is the first Reserve that may have been admitted, or else the first call.
func (s story) firstTry() *history.Op {
	return s[max(0, slices.IndexFunc(s, func(o *history.Op) bool { return o.Call == history.Reserve && mayHaveApplied(o) }))]
}

// lastShown is the last answer that showed the id before a call, or nil.
func (s story) lastShown(op *history.Op) (last *history.Op) {
	for _, o := range s {
		if o.Outcome == history.Live && precedes(o, op) {
			last = o
		}
	}
	return last
}

// checkDenial judges a rejection or a definite error.
func (j *judge) checkDenial(s story, op *history.Op, k known) (Name, string) {
	live := func(answer *history.Op) bool {
		return answer != nil && !k.releasing && op.Done < answer.Got.Expires-j.Skew
	}
	denies := op.Outcome == history.NotFound || op.Outcome == history.Ended && op.Call == history.Reserve
	diskLost := j.between(s[0], op, losesDisk) || s[0].Original && !op.Original
	switch {
	case op.Outcome == history.Exists && op.Asked == k.admitted:
		return WrongAnswer, "repeated the terms that were admitted"
	case op.Outcome == history.Ended && op.Call == history.Reserve && !k.asked && !k.releasing:
		return WrongAnswer, "says that an id has ended which nothing before it had used"
	case denies && op.Revision == 0 && !op.Original && j.surelyInDoubt(op):
		return WrongNotFound, "denies an id that the edge cannot know about"
	case op.LeavesOpen() && op.Call != history.Modify && live(k.kept):
		j.unconfirmed = append(j.unconfirmed, withheld{op, s.lastShown(op), s})
		return "", ""
	case givesWay(op) && !j.mayGiveWay(s, op) && !j.deferKept(s, op):
		return Refused, "gave way, though nothing calls for that"
	case op.Outcome == history.Exists, op.Outcome == history.Aborted, !live(k.promised), changes(op) && op.Outcome == history.Rejected:
		return "", ""
	case changes(op) && op.Outcome == history.Ended && j.mayHaveDeparted(s, op), k.abandoned && !live(k.kept):
		return "", ""
	case diskLost && (op.Outcome == history.NotFound || op.Outcome == history.Ended):
		return WrongNotFound, "denies a live id that the edge cannot know about"
	case changes(op) && op.Outcome == history.DataLoss && j.mayNameLost(s, op):
		j.Evidence[LostRevisions]++
		return "", ""
	case diskLost && (!live(k.kept) || s[0].Original):
		j.Evidence[forgotten]++
		return "", ""
	case diskLost && op.Outcome == history.Rejected:
		return StaleAnswer, "rejects a live id, as if nothing were reserved"
	case diskLost:
		return NotRestored, "cannot find what its backups should have"
	case j.between(k.promised, op, history.Fault.Kills):
		return Lost, "denies a live id after a restart"
	default:
		return EndedEarly, "denies a live id"
	}
}
