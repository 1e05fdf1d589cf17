package edge_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file holds calls and atomic batches to a reference: the manual's rules, on a plain map, with no quota, no trial and no log.

const (
	refOwnerLimit, refEdgeLimit = 60 * mbps, 100 * mbps
	refSpare                    = 200 * mbps // Only this link can fill.
	classOnTrial                = "tv"
)

var refLinks = map[string][]string{"tv": {"up", "main"}, "bare": {"main"}, "alt": {"spare"}}

type refID struct {
	tenant unit.Tenant
	id     string
}

type refTerms struct {
	path, group string
	rate        unit.Kbps
}

// refState is what is known of an id. It is live if it has a rate.
type refState struct {
	refTerms
	class, owner string
	until        unit.Time // It expires then, or if it is not live is forgotten.
	sequence     call.Sequence
	asked        string // It is empty once a Release has barred the sequence.
	ended        bool
}

type reference map[refID]refState

// takes sums what some of the reservations take of a link.
func (ref reference) takes(link string, among func(refID, refState) bool) (sum unit.Kbps) {
	streams := map[refID]unit.Kbps{}
	for id, s := range ref {
		if stream := (refID{id.tenant, cmp.Or(s.group, id.id)}); among(id, s) && slices.Contains(refLinks[s.path], link) {
			sum, streams[stream] = sum+max(0, s.rate-streams[stream]), max(streams[stream], s.rate)
		}
	}
	return sum
}

func everybody(refID, refState) bool { return true }

// fits reports whether a change raises no sum past its bound.
func (ref reference) fits(id refID, to refState, spareRoom unit.Kbps) bool {
	after := maps.Clone(ref)
	after[id] = to
	within := func(link string, most unit.Kbps, among func(refID, refState) bool) bool {
		return after.takes(link, among) <= max(most, ref.takes(link, among))
	}
	tenant := func(other refID, _ refState) bool { return other.tenant == id.tenant }
	owner := func(other refID, s refState) bool { return other.tenant == id.tenant && s.owner == to.owner }
	return within("spare", spareRoom, everybody) && !slices.ContainsFunc(linkNames, func(link string) bool {
		return id.tenant == ispB && !within(link, refEdgeLimit, tenant) || (to.owner != "" || id.tenant != "") && !within(link, refOwnerLimit, owner)
	})
}

// picker chooses among a request's options, and returns the place of one or else -1.
type picker func(options []refTerms, fits func(o refTerms, spareRoom unit.Kbps) bool) int

func firstWithin(spareRoom unit.Kbps) picker {
	return func(options []refTerms, fits func(refTerms, unit.Kbps) bool) int {
		return slices.IndexFunc(options, func(o refTerms) bool { return fits(o, spareRoom) })
	}
}

// asShown picks what the edge has picked, if that is on offer and fits.
func asShown(r call.Reservation) picker {
	return func(options []refTerms, fits func(refTerms, unit.Kbps) bool) int {
		return slices.IndexFunc(options, func(o refTerms) bool { return o == refTerms{r.Path, r.Group, r.Rate} && fits(o, refSpare) })
	}
}

func optionsOf(r *call.Request, given refTerms) (options []refTerms) {
	given = refTerms{cmp.Or(r.Path, given.path), cmp.Or(r.Group, given.group), cmp.Or(r.Rate, given.rate)}
	for _, o := range r.Options {
		options = append(options, refTerms{given.path, given.group, o.Rate})
	}
	if options == nil {
		return []refTerms{given}
	}
	return options
}

// decide applies one operation, as if it came by itself.
func (ref reference) decide(r *call.Request, now unit.Time, pick picker) call.Outcome {
	id := refID{r.Tenant, r.ID}
	s := ref[id]
	live, asked := s.rate > 0, fmt.Sprint(r.Op, optionsOf(r, refTerms{}), r.Class, r.Owner, r.TTL)
	take := func(to refState, options []refTerms) call.Outcome {
		i := pick(options, func(o refTerms, spareRoom unit.Kbps) bool { to.refTerms = o; return ref.fits(id, to, spareRoom) })
		if i < 0 {
			return call.Rejected
		}
		to.refTerms = options[i]
		ref[id] = to
		return call.OK
	}
	fresh := refState{class: r.Class, owner: r.Owner, until: now.Add(r.TTL), sequence: r.Sequence, asked: asked}
	switch {
	case r.Op == call.Release:
		if r.Sequence == 0 || r.Sequence >= s.sequence {
			ref[id] = refState{until: now.Add(call.DeadTime), sequence: r.Sequence, ended: true}
		}
		return call.OK
	case r.Op == call.Ensure:
		return ref.ensure(r, fresh, take)
	case r.Op == call.Reserve && live && s.asked == asked:
		return call.OK
	case r.Op == call.Reserve && live:
		return call.Exists
	case r.Op == call.Reserve && s.ended:
		return call.Ended
	case r.Op == call.Reserve:
		return take(fresh, optionsOf(r, refTerms{}))
	case !live:
		return call.NotFound
	case r.Op == call.Modify:
		return take(s, optionsOf(r, s.refTerms))
	case r.Op == call.Extend:
		s.until = max(s.until, fresh.until)
		ref[id] = s
	}
	return call.OK
}

func (ref reference) ensure(r *call.Request, wished refState, take func(refState, []refTerms) call.Outcome) call.Outcome {
	id, options := refID{r.Tenant, r.ID}, optionsOf(r, refTerms{})
	s := ref[id]
	repeat := r.Sequence == s.sequence
	switch {
	case r.Sequence < s.sequence, repeat && s.asked == "":
		return call.Overtaken
	case repeat && s.asked != wished.asked:
		return call.Exists
	case s.rate == 0:
		outcome := take(wished, options)
		if outcome == call.Rejected && !repeat {
			ref[id] = refState{until: wished.until.Add(call.DeadTime - r.TTL), sequence: r.Sequence, asked: wished.asked, ended: s.ended}
		}
		return outcome
	}
	wished.until = max(wished.until, s.until)
	if repeat {
		options = slices.DeleteFunc(options, func(o refTerms) bool { return o.path != s.path || o.group != s.group || o.rate < s.rate })
	}
	outcome := take(wished, options)
	if outcome == call.Rejected {
		wished.refTerms = s.refTerms
		ref[id] = wished
	}
	return outcome
}

// age ends what has expired, and forgets what has ended. It returns the ids that are too near either to be used.
func (ref reference) age(now unit.Time) (unsure map[refID]bool) {
	unsure = map[refID]bool{}
	for id, s := range ref {
		switch past := now.Sub(s.until); {
		case s.rate > 0 && past > 2*time.Second:
			ref[id] = refState{until: s.until.Add(call.DeadTime), sequence: s.sequence, asked: s.asked, ended: true}
			unsure[id] = past > call.DeadTime-3*time.Second
		case s.rate == 0 && past > 20*time.Second:
			delete(ref, id)
		default:
			unsure[id] = past > -3*time.Second
		}
	}
	return unsure
}

// refTrial is what the reference makes of a request's operations.
type refTrial struct {
	after   reference
	shown   []refState // Each operation leaves its id so.
	outcome call.Outcome
}

func (ref reference) try(parts []call.Request, now unit.Time, pickFor func(part int) picker) refTrial {
	t := refTrial{after: maps.Clone(ref), outcome: call.OK}
	for i := 0; i < len(parts) && t.outcome == call.OK; i++ {
		t.outcome = t.after.decide(&parts[i], now, pickFor(i))
		t.shown = append(t.shown, t.after[refID{parts[i].Tenant, parts[i].ID}])
	}
	return t
}

// refCaller makes up requests. Ids that begin with "box" have sequences.
type refCaller struct {
	*cluster
	ref    reference
	wishes map[refID]call.Request // The last that it made for each id.
}

func (c *refCaller) operation(tenant unit.Tenant, unsure map[refID]bool) call.Request {
	id := refID{tenant, fmt.Sprint(pick(c.cluster, "box", "box", "call"), c.Rand.IntN(4))}
	for unsure[id] || id.id[0] == 'c' && c.ref[id].ended && c.Rand.IntN(4) > 0 {
		id.id += "'"
	}
	r := call.Request{
		ID: id.id, Tenant: tenant, Path: pick(c.cluster, "tv", "bare", "alt", "alt"), Group: pick(c.cluster, "", "", "news"),
		Class: []string{"call", classOnTrial, "data"}[id.id[len(id.id)-1]%3], Owner: []string{"", "home"}[id.id[len(id.id)-1]%2],
		TTL: pick(c.cluster, 8*time.Second, 40*time.Second, 5*time.Minute), Rate: pick[unit.Kbps](c.cluster, 2, 8, 25, 50, 150) * mbps,
	}
	if c.Rand.IntN(2) == 0 {
		r.Options, r.Rate = []call.Option{{Rate: r.Rate}, {Rate: r.Rate / 8}}, 0
	}
	last, box := c.wishes[id], id.id[0] == 'b'
	switch kind := c.Rand.IntN(12); {
	case kind == 0:
		return call.Request{Op: call.Get, ID: r.ID, Tenant: tenant}
	case kind == 1:
		return call.Request{Op: call.Extend, ID: r.ID, Tenant: tenant, TTL: r.TTL}
	case kind == 2:
		return call.Request{Op: call.Modify, ID: r.ID, Tenant: tenant, Rate: r.Rate, Options: r.Options, Path: r.Path}
	case kind == 3 && box:
		return call.Request{Op: call.Release, ID: r.ID, Tenant: tenant, Sequence: max(2, last.Sequence+call.Sequence(c.Rand.IntN(3))) - 1}
	case kind == 3:
		return call.Request{Op: call.Release, ID: r.ID, Tenant: tenant}
	case kind < 8 && last.Op != 0:
		return last
	case kind == 8 && last.Op == call.Ensure: // It restates its terms, and renews nothing.
		r, r.TTL = last, 4*time.Second
	}
	if r.Op = call.Reserve; box {
		r.Op, r.Sequence = call.Ensure, last.Sequence+call.Sequence(pick(c.cluster, 1, 1, 1, 2))
	}
	c.wishes[id] = r
	return r
}

// judge holds an answer to the reference, and has that follow it. It reports whether the reference left the edge no choice.
func (c *refCaller) judge(parts []call.Request, atomic bool, sent unit.Time, a *call.Answer) (exact bool) {
	c.t.Helper()
	answerOf := func(i int) *call.Answer {
		if atomic {
			return a.Part(i)
		}
		return a
	}
	// Past 80% a link may reject what would fit.
	sure := c.ref.try(parts, sent, func(int) picker { return firstWithin(refSpare * 8 / 10) })
	best := c.ref.try(parts, sent, func(int) picker { return firstWithin(refSpare) })
	searches := sure.outcome == call.Rejected && slices.ContainsFunc(parts[:len(sure.shown)-1], func(r call.Request) bool { return len(r.Options) > 0 || r.Op == call.Ensure })
	exact = sure.outcome == best.outcome && slices.Equal(sure.shown, best.shown) && !searches
	got := c.ref.try(parts, sent, func(i int) picker {
		if a.Outcome != call.OK && atomic {
			return firstWithin(refSpare * 8 / 10)
		}
		return asShown(answerOf(i).Reservation)
	})
	renews := !slices.ContainsFunc(parts, func(r call.Request) bool {
		s := c.ref[refID{r.Tenant, r.ID}]
		return r.Op != call.Ensure || r.Sequence != s.sequence || !slices.Contains(optionsOf(&r, refTerms{}), s.refTerms)
	})
	last := len(sure.shown) - 1
	switch {
	case exact && (answerOf(last).Outcome != sure.outcome || !slices.Equal(got.shown, sure.shown)),
		renews && sure.outcome == call.OK && a.Outcome != call.OK,
		(a.Outcome == call.OK || !atomic) && got.outcome != a.Outcome:
		for i, r := range parts {
			got := answerOf(i)
			c.t.Logf("op %d of %s/%s at %d, for %v and %v, finds %+v, and gets outcome %d, reason %d and %d kbps",
				r.Op, r.Tenant, r.ID, r.Sequence, optionsOf(&r, refTerms{}), r.TTL, c.ref[refID{r.Tenant, r.ID}], got.Outcome, got.Reason, got.Reservation.Rate)
		}
		c.t.Fatalf("the reference has outcome %d, with %+v", sure.outcome, sure.shown)
	case a.Outcome == call.OK || !atomic:
		c.ref = got.after
	}
	for i := range parts {
		c.checkRefusal(&parts[i], answerOf(i))
	}
	return exact
}

func (c *refCaller) checkRefusal(r *call.Request, a *call.Answer) {
	c.t.Helper()
	if a.Outcome != call.Rejected && a.Outcome != call.Overtaken {
		return
	}
	id := refID{r.Tenant, r.ID}
	if a.Outcome == call.Rejected && a.Advisory != (c.wishes[id].Class == classOnTrial) {
		c.t.Fatalf("%+v, of the class %s, is answered %+v", r, c.wishes[id].Class, a)
	}
	if s := c.ref[id]; r.Op == call.Ensure && (a.Standing == nil && s.rate > 0 || a.Standing != nil && a.Standing.Rate != s.rate) {
		c.t.Fatalf("%+v is shown as %+v by %+v", s, a.Standing, a)
	}
}

// compare holds the edge's listing and sums to the reference.
func (c *refCaller) compare() {
	c.t.Helper()
	listed, _ := c.pages(0, call.Request{Op: call.List, AllTenants: true})
	count := 0
	for _, s := range c.ref {
		count += int(min(s.rate, 1))
	}
	for _, r := range listed {
		id := refID{r.Tenant, r.ID}
		s := c.ref[id]
		if s.refTerms != (refTerms{r.Path, r.Group, r.Rate}) || r.Expires.Sub(s.until).Abs() > time.Second {
			c.t.Fatalf("the edge lists %+v, and the reference has %+v", r, s)
		}
		s.until = r.Expires
		c.ref[id] = s
	}
	if len(listed) != count {
		c.t.Fatalf("the edge lists %+v, and the reference has %+v", listed, c.ref)
	}
	c.uses(0, c.ref.takes("up", everybody), c.ref.takes("main", everybody), c.ref.takes("spare", everybody))
}

// settle runs until no reservation is about to expire, and returns the ids that are about to be forgotten.
func (c *refCaller) settle() (unsure map[refID]bool) {
	for {
		unsure = c.ref.age(c.Time())
		if !slices.ContainsFunc(slices.Collect(maps.Keys(unsure)), func(id refID) bool { return unsure[id] && c.ref[id].rate > 0 }) {
			return unsure
		}
		c.Run(time.Second)
	}
}

func TestCallsAndBatchesAgreeWithAPlainReference(t *testing.T) {
	n := network{up: "1Tbps", main: "1Tbps", spare: "200Mbps", shortTTL: "20s", edges: 1, classes: "[{id: call}, {id: tv, enforce: false}, {id: data}]"}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			topology := letting{network: n, ownerLimit: refOwnerLimit, edgeLimit: refEdgeLimit}.parse(t)
			c := refCaller{foundCluster(t, topology, 0, seed), reference{}, map[refID]call.Request{}}
			exact := map[call.Outcome]int{}
			for range 500 {
				c.Run(time.Duration(c.Rand.IntN(600)) * tick)
				unsure, tenant := c.settle(), pick(c.cluster, everyTenant...)
				c.compare()
				parts := make([]call.Request, pick(c.cluster, 1, 1, 2, 2, 3, 4))
				for i := range parts {
					parts[i] = c.operation(tenant, unsure)
				}
				r, sent := parts[0], c.Time()
				if len(parts) > 1 || c.Rand.IntN(4) == 0 {
					r = atomically(parts...)
				}
				a := c.ask(0, patiently(r))
				if c.judge(parts, r.Op == call.Atomic, sent, &a) && r.Op == call.Atomic {
					exact[a.Outcome]++
				}
			}
			c.Run(time.Minute) // A reboot would delay the expiries that are near.
			c.settle()
			c.reboot()
			c.compare()
			if min(exact[call.OK]/10, exact[call.Rejected], exact[call.Overtaken], exact[call.NotFound]) < 3 {
				t.Fatalf("too few batches had only one right answer: %v", exact)
			}
		})
	}
}
