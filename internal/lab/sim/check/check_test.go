package check_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

const ttl = 10 * time.Second

// history is a made-up run of two edges on one link of 100 kbps. It is also the node that the
// checker reads, and shows whatever the test has put in it.
type history struct {
	*world.World
	checker    *check.Checker
	plan       *plan.Plan
	edge       view.Edge
	ledger     view.Steward
	generation unit.Generation
	expires    unit.Time // of the last admit
}

func (h *history) Plan() *plan.Plan         { return h.plan }
func (h *history) Edge() view.Edge          { return h.edge }
func (h *history) Hosted() []unit.StewardID { return []unit.StewardID{0} }
func (h *history) Applied(unit.StewardID) (unit.Generation, uint64) {
	return h.generation, h.ledger.Applied
}
func (h *history) Steward(unit.StewardID, bool) (view.Steward, bool) { return h.ledger, true }

func newHistory() *history {
	edge := plan.Node{Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{0}}}}
	h := &history{World: world.New(world.Config{}), plan: &plan.Plan{
		Version: 1, Nodes: []plan.Node{edge, edge}, Links: []plan.Link{{Name: "l", Capacity: 100, Sharers: []unit.NodeID{0, 1}}}, Stewards: make([]plan.Steward, 1),
	}}
	h.Add()
	h.Add()
	h.checker, h.edge = check.New(h.World, h.plan), view.Edge{Stage: view.Serving, Verdict: view.ClosedLog, Ready: true}
	h.edge.Written = unit.Mark{Incarnation: 1}
	h.beginRun()
	h.commit(60, 40)
	return h
}

// commit shows a later ledger, in which the two edges hold this much.
func (h *history) commit(quotas ...unit.Kbps) {
	capacity := h.plan.Links[0].Capacity
	link := view.Link{Capacity: capacity}
	h.ledger = view.Steward{Applied: h.ledger.Applied + 1, Plan: h.plan.Version}
	for id, quota := range quotas {
		link.Quota += quota
		link.Holders = append(link.Holders, view.Holder{Node: unit.NodeID(id), Quota: quota, Horizon: world.Origin.Add(2 * time.Minute)})
		standing := view.Standing{Node: unit.NodeID(id), Epoch: 1, Heard: unit.Mark{Run: 1}, Quota: quota, Horizon: world.Origin.Add(time.Minute)}
		if quota == 0 {
			standing.Epoch++
		}
		h.ledger.Edges = append(h.ledger.Edges, standing)
	}
	link.Pool = max(0, capacity-link.Quota)
	h.ledger.Links, h.edge.Accounts = []view.Link{link}, nil
	h.checker.Stepped(h.Machines[0], h)
}

// believe shows an edge that thinks it has this much slack.
func (h *history) believe(id unit.NodeID, slack unit.Kbps) {
	h.edge.Accounts = []view.Account{{CheckedIn: true, Horizon: world.Origin.Add(time.Minute), Links: []view.Share{{Quota: slack}}}}
	h.checker.Stepped(h.Machines[id], h)
}

// lowerHorizon shows a later ledger, in which only the horizon of edge 0 has changed.
func (h *history) lowerHorizon(to unit.Time) {
	h.ledger.Applied, h.ledger.Edges = h.ledger.Applied+1, slices.Clone(h.ledger.Edges)
	h.ledger.Edges[0].Horizon = to
	h.checker.Stepped(h.Machines[0], h)
}

// reclaimOnFastClocks puts the clocks half a minute ahead, and later takes the quota of edge 1, whose horizon is a minute off.
func (h *history) reclaimOnFastClocks(maxTTL, shown, after time.Duration) {
	h.plan.MaxTTL = maxTTL
	h.checker.ClocksRunAhead(30 * time.Second)
	h.Run(after)
	h.edge.Clock.Now = h.Time().Add(shown)
	h.commit(60, 0)
}

// close has edge 0 stop cleanly.
func (h *history) close() {
	h.edge.Stage = view.Closed
	h.checker.Stepped(h.Machines[0], h)
}

func (h *history) lower(capacity unit.Kbps) {
	next := *h.plan
	next.Version, next.Links = 2, []plan.Link{{Name: "l", Capacity: capacity}}
	h.plan = &next
}

// passOnName renames the link to "m" and gives its name to a new one, and then sends a Modify to the path that is never answered.
func (h *history) passOnName() {
	next, renamed := *h.plan, h.plan.Links[0]
	renamed.Name = "m"
	next.Version, next.Links = 2, []plan.Link{renamed, {Name: "l", Capacity: 100, Sharers: renamed.Sharers}}
	h.plan = &next
	h.send(0, call.Request{Op: call.Modify, ID: "r", Path: "p"})
}

// rename shows a later plan, in which the links have these names and the path lies on one of them.
func (h *history) rename(path unit.LinkID, names ...string) {
	next, edge := *h.plan, plan.Node{Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{path}}}}
	next.Version, next.Nodes, next.Links = next.Version+1, []plan.Node{edge, edge}, nil
	for _, name := range names {
		next.Links = append(next.Links, plan.Link{Name: name, Capacity: 100, Sharers: []unit.NodeID{0, 1}})
	}
	h.plan = &next
	h.checker.Stepped(h.Machines[0], h)
}

// on shows the first admit on a path, which may be none, and on links with these names.
func (h *history) on(path string, links ...string) call.Answer {
	a := shown(50, h.expires)
	a.Reservation.Path, a.Reservation.Links = path, links
	return a
}

// loseModify has edge 0 crash with a change of route unanswered.
func (h *history) loseModify(path string, links ...string) {
	h.send(0, call.Request{Op: call.Modify, ID: "r", Path: path, Links: links})
	h.checker.Crashed(h.Machines[0])
}

// reroute shows the first admit on a path, which may be none. The paths p and q then lie on a second link, "x", and none on "y".
func (h *history) reroute(path string) {
	h.get(h.on(path, "l"))
	h.rename(1, "l", "x", "y")
	next, edge := *h.plan, plan.Node{Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{1}}, {Name: "q", Links: []unit.LinkID{1}}}}
	next.Version, next.Nodes = next.Version+1, []plan.Node{edge, edge}
	h.plan = &next
	h.checker.Stepped(h.Machines[0], h)
}

// restate has a Modify that names the path p and a rate answered with both, on a link.
func (h *history) restate(rate unit.Kbps, link string, stranded bool) {
	a := h.on("p", link)
	a.Reservation.Rate, a.Reservation.Stranded = rate, stranded
	h.call(0, call.Request{Op: call.Modify, ID: "r", Path: "p", Rate: rate}, a)
}

// twoLinks gives the plan a second link, "x", on which edge 0 holds as much as on the first.
func (h *history) twoLinks() {
	h.rename(0, "l", "x")
	second := h.ledger.Links[0]
	second.Link = 1
	h.ledger.Applied, h.ledger.Plan, h.ledger.Links = h.ledger.Applied+1, h.plan.Version, []view.Link{h.ledger.Links[0], second}
	h.checker.Stepped(h.Machines[0], h)
}

// eitherLink leaves it open whether "l" is the first link by its old name, or the second after an unanswered change.
func (h *history) eitherLink() {
	h.twoLinks()
	h.rename(0, "m", "l", "n")
	h.loseModify("", "l")
	h.get(h.on("", "l"))
}

// fresh shows another id as just admitted.
func (h *history) fresh(id string, rate unit.Kbps, path string, links ...string) call.Answer {
	return call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: id, Path: path, Links: links, Rate: rate, Expires: h.Time().Add(ttl)}}
}

// loseReserve has edge 0 crash with a Reserve unanswered, and the first link's name pass on.
// So much time then passes that the expiry tells that attempt from a repeat.
func (h *history) loseReserve(r call.Request) {
	h.send(0, r)
	h.checker.Crashed(h.Machines[0])
	h.rename(0, "m", "l")
	h.Run(3 * time.Second)
}

// moveOrShrink has a Modify granted its first option, a rate on the link that has taken the first one's name.
func (h *history) moveOrShrink(rate unit.Kbps) call.Answer {
	h.twoLinks()
	h.rename(0, "m", "l")
	a := h.on("", "l")
	a.Reservation.Rate = rate
	h.call(0, call.Request{Op: call.Modify, ID: "r", Options: []call.Option{{Links: []string{"l"}, Rate: rate}, {Rate: 40}}}, a)
	return a
}

// take has edge 0 admit another id on some links.
func (h *history) take(id string, rate unit.Kbps, links ...string) {
	h.call(0, call.Request{Op: call.Reserve, ID: id, Links: links, Rate: rate, TTL: ttl}, h.fresh(id, rate, "", links...))
}

// eitherLinkThrice is eitherLink for three admits of 20 kbps, in place of the first.
func (h *history) eitherLinkThrice() {
	h.call(0, release, ok)
	ids := []string{"a", "b", "c"}
	for _, id := range ids {
		h.take(id, 20, "l")
	}
	h.twoLinks()
	h.rename(0, "m", "l")
	for _, id := range ids {
		h.send(0, call.Request{Op: call.Modify, ID: id, Links: []string{"l"}})
		h.checker.Crashed(h.Machines[0])
		h.call(0, call.Request{Op: call.Get, ID: id}, h.fresh(id, 20, "", "l"))
	}
}

func (h *history) send(id unit.NodeID, r call.Request) call.Ticket {
	return h.checker.Submitted(h.Machines[id], h, r)
}

// call has a request answered once a frame has been synced for it.
func (h *history) call(id unit.NodeID, r call.Request, a call.Answer) {
	ticket := h.send(id, r)
	h.sync()
	h.checker.Answered(ticket, &a)
	h.checker.Stepped(h.Machines[id], h)
}

func (h *history) sync() {
	h.edge.Written = h.edge.Written.Plus(1)
	h.edge.Saved = h.edge.Written
}

func (h *history) beginRun() {
	h.edge.Run++
	h.edge.Written.Number, h.edge.Written.Run = h.edge.Run, unit.RunID(h.edge.Run)
	h.sync()
}

func reserve(rate unit.Kbps) call.Request {
	return call.Request{Op: call.Reserve, ID: "r", Path: "p", Rate: rate, TTL: ttl}
}

func shown(rate unit.Kbps, expires unit.Time) call.Answer {
	return call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: "r", Links: []string{"l"}, Rate: rate, Expires: expires}}
}

func (h *history) admit(id unit.NodeID, rate unit.Kbps) {
	h.expires = h.Time().Add(ttl)
	h.call(id, reserve(rate), shown(rate, h.expires))
}

func (h *history) get(a call.Answer) { h.call(0, call.Request{Op: call.Get, ID: "r"}, a) }

// split shows a later ledger, in which part of the charge of edge 0 ends after a while.
func (h *history) split(part unit.Kbps, lasts time.Duration) {
	link := h.ledger.Links[0]
	link.Holders = append(slices.Clone(link.Holders), view.Holder{Quota: part, Fence: true, Horizon: h.Time().Add(lasts)})
	link.Holders[0].Quota -= part
	h.ledger.Applied, h.ledger.Links = h.ledger.Applied+1, []view.Link{link}
	h.checker.Stepped(h.Machines[0], h)
}

// sleep shows a machine that is down, and whose next process would have this much slack.
func (h *history) sleep(id unit.NodeID, slack unit.Kbps) {
	h.edge.Accounts = []view.Account{{CheckedIn: true, Horizon: world.Origin.Add(time.Minute), Links: []view.Share{{Quota: slack}}}}
	h.checker.Dormant(h.Machines[id], h)
}

// rejectRepeat has edge 1 reject the repeat of a Reserve that is waiting, and then admit that.
func (h *history) rejectRepeat(reason call.Reason) {
	first, admitted := reserve(10), shown(10, h.Time().Add(ttl))
	first.Wait, admitted.Waited = time.Second, true
	ticket := h.send(1, first)
	h.call(1, reserve(10), call.Answer{Outcome: call.Rejected, Reason: reason})
	h.checker.Answered(ticket, &admitted)
}

func (h *history) unconfirmed(rate unit.Kbps) call.Answer {
	a := shown(rate, h.expires)
	a.Reservation.Unconfirmed = true
	return a
}

// join admits a member of a group on edge 0.
func (h *history) join(id string, rate unit.Kbps) {
	r, a := reserve(rate), shown(rate, h.Time().Add(ttl))
	r.ID, r.Group, a.Reservation.ID, a.Reservation.Group = id, "g", id, "g"
	h.call(0, r, a)
}

func (h *history) events(after uint64, events ...call.Event) {
	r := call.Request{Op: call.ListEvents, Limit: 10}
	if after > 0 {
		r.After = call.EventCursor{Stream: 1, Next: after}
	}
	for i := range events {
		events[i].Sequence += after + uint64(i)
	}
	h.call(0, r, call.Answer{Outcome: call.OK, Page: &call.Page{Events: events, After: call.EventCursor{Stream: uint64(h.edge.Written.Incarnation), Next: after + uint64(len(events))}}})
}

func (h *history) event(kind call.EventKind, rate unit.Kbps) call.Event {
	return call.Event{Kind: kind, Reservation: shown(rate, h.expires).Reservation}
}

var (
	release   = call.Request{Op: call.Release, ID: "r"}
	ok        = call.Answer{Outcome: call.OK}
	notFound  = call.Answer{Outcome: call.NotFound}
	maybeLost = call.Answer{Outcome: call.MaybeLost}

	patientModify = call.Request{Op: call.Modify, ID: "r", Rate: 55, Wait: time.Second}
	frozen        = call.Answer{Outcome: call.Frozen, Waited: true}
)

// story is a history that begins with edge 0 admitting 50 kbps of its 60.
type story struct {
	name string
	want check.Name // empty if the history is right
	rest func(h *history)
}

var histories = []story{
	{"a link filled exactly", "", func(h *history) { h.commit(50, 50); h.admit(1, 50) }},
	{"one kbps more", check.Overbooked, func(h *history) { h.admit(1, 51) }},
	{"quota credited twice", check.OverGranted, func(h *history) { h.believe(1, 80) }},
	{"quota that no ledger has committed", check.UnbackedQuota, func(h *history) { h.believe(1, 41) }},
	{"a charge that ends before its reservation", check.Outlasts, func(h *history) { h.split(60, time.Second) }},
	{"a charge that ends early, and is not needed by then", "", func(h *history) { h.split(10, time.Second) }},
	{"slack that outlasts its charge", check.Outlasts, func(h *history) { h.split(60, 30*time.Second); h.believe(0, 1) }},
	{"a stopped machine whose boot mark holds too much", check.UnbackedQuota, func(h *history) { h.sleep(1, 41) }},
	{"quota taken from a stopped machine's boot mark", check.EarlyReclaim, func(h *history) { h.sleep(1, 40); h.commit(60, 39) }},
	{"the same once it has lost power", "", func(h *history) { h.sleep(1, 40); h.checker.Forget(h.Machines[1]); h.commit(60, 39) }},
	{"quota of a limit that no ledger has", check.UnbackedQuota, func(h *history) {
		h.edge.Accounts = []view.Account{{CheckedIn: true, Limits: []view.Share{{Link: plan.FirstLimit, Quota: 1}}}}
		h.checker.Stepped(h.Machines[1], h)
	}},
	{"a grant beyond the capacity", check.Unbalanced, func(h *history) { h.commit(60, 41) }},
	{"a drain that shrinks", "", func(h *history) { h.lower(70); h.commit(60, 40); h.commit(55, 30) }},
	{"a drain that grows", check.Unbalanced, func(h *history) { h.lower(70); h.commit(60, 30); h.commit(60, 31) }},
	{"the old capacity after a drain", check.Overbooked, func(h *history) { h.lower(70); h.commit(50, 20); h.admit(1, 21) }},
	{"replicas that disagree", check.LedgersDiffer, func(h *history) {
		h.ledger.Links = []view.Link{{Capacity: 100}}
		h.checker.Stepped(h.Machines[1], h)
	}},
	{"quota taken from under a reservation", check.EarlyReclaim, func(h *history) { h.commit(49, 40) }},
	{"a silent edge reclaimed before its horizon", check.EarlyReclaim, func(h *history) { h.Run(59 * time.Second); h.commit(60, 0) }},
	{"the same after clocks have run ahead", check.EarlyReclaim, func(h *history) { h.reclaimOnFastClocks(time.Minute, 30*time.Second, 59*time.Second) }},
	{"before the true time of a horizon that they stated", check.EarlyReclaim, func(h *history) { h.reclaimOnFastClocks(20*time.Second, 30*time.Second, 29*time.Second) }},
	{"after that", "", func(h *history) { h.reclaimOnFastClocks(20*time.Second, 30*time.Second, 31*time.Second) }},
	{"then too, by a steward whose own time is right", check.EarlyReclaim, func(h *history) { h.reclaimOnFastClocks(20*time.Second, 0, 31*time.Second) }},
	{"a horizon that is lowered", check.EarlyReclaim, func(h *history) { h.lowerHorizon(h.expires) }},
	{"a closed run's horizon lowered to its last expiry", "", func(h *history) { h.close(); h.lowerHorizon(h.expires) }},
	{"a closed run's horizon lowered past that", check.EarlyReclaim, func(h *history) { h.close(); h.lowerHorizon(h.expires - 1) }},
	{"a silent edge reclaimed after it", "", func(h *history) { h.Run(61 * time.Second); h.commit(0, 0) }},

	{"not found after a restart", check.Lost, func(h *history) { h.checker.Crashed(h.Machines[0]); h.get(notFound) }},
	{"left out of a listing", check.EndedEarly, func(h *history) {
		h.call(0, call.Request{Op: call.List}, call.Answer{Outcome: call.OK, Page: &call.Page{}})
	}},
	{"gone a second early", check.EndedEarly, func(h *history) { h.Run(ttl - time.Second); h.get(notFound) }},
	{"gone on time", "", func(h *history) { h.Run(ttl); h.get(notFound) }},
	{"live a second late", check.Revived, func(h *history) { h.Run(ttl + time.Second); h.get(shown(50, h.expires)) }},
	{"live after its release", check.Revived, func(h *history) { h.call(0, release, ok); h.get(shown(50, h.expires)) }},
	{"brought back by a late repeat", check.Revived, func(h *history) { h.call(0, release, ok); h.admit(0, 50) }},
	{"an id used again after a minute", "", func(h *history) { h.call(0, release, ok); h.Run(time.Minute); h.admit(0, 30) }},
	{"an unanswered release that was made", "", func(h *history) { h.send(0, release); h.checker.Crashed(h.Machines[0]); h.get(notFound) }},
	{"an unanswered release that was not made counts again", check.UnbackedQuota, func(h *history) {
		h.send(0, release)
		h.commit(10, 40)
		h.checker.Crashed(h.Machines[0])
		h.get(shown(50, h.expires))
	}},
	{"an expiry that moves back", check.Shortened, func(h *history) { h.get(shown(50, h.expires-1)) }},
	{"an extension that falls short", check.Shortened, func(h *history) {
		h.call(0, call.Request{Op: call.Extend, ID: "r", Until: h.expires + 2}, shown(50, h.expires+1))
	}},
	{"a repeat that extends", check.Altered, func(h *history) { h.Run(time.Second); h.admit(0, 50) }},
	{"a rejected change that was made", check.Altered, func(h *history) {
		h.call(0, call.Request{Op: call.Modify, ID: "r", Rate: 55}, call.Answer{Outcome: call.Rejected})
		h.get(shown(55, h.expires))
	}},
	{"a link's old name, which another link has taken", "", func(h *history) { h.passOnName(); h.get(shown(50, h.expires)) }},
	{"that name on the path of an unanswered change", check.Altered, func(h *history) {
		h.passOnName()
		a := shown(50, h.expires)
		a.Reservation.Path = "p"
		h.get(a)
	}},
	{"that name in the answer to a change of route", check.Altered, func(h *history) {
		h.passOnName()
		h.call(0, call.Request{Op: call.Modify, ID: "r", Links: []string{"m"}}, shown(50, h.expires))
	}},
	{"that name beside the link's new one", check.Altered, func(h *history) {
		h.passOnName()
		a := shown(50, h.expires)
		a.Reservation.Links = []string{"m", "l"}
		h.get(a)
	}},
	{"that name on its own path, to which a change is unanswered", "", func(h *history) {
		h.get(h.on("p", "l"))
		h.loseModify("p")
		h.rename(0, "m", "l")
		h.get(h.on("p", "l"))
		h.get(h.on("p", "m"))
	}},
	{"that name, which still counts on its own link", check.EarlyReclaim, func(h *history) {
		h.get(h.on("p", "l"))
		h.loseModify("p")
		h.rename(0, "m", "l")
		h.get(h.on("p", "l"))
		h.commit(49, 40)
	}},
	{"that name once the new one has been shown", check.Altered, func(h *history) {
		h.rename(0, "m", "l")
		h.get(h.on("p", "m"))
		h.loseModify("p")
		h.get(h.on("p", "l"))
	}},
	{"that name in the answer to a change to its own path", check.Altered, func(h *history) {
		h.get(h.on("p", "l"))
		h.rename(0, "m", "l")
		h.call(0, call.Request{Op: call.Modify, ID: "r", Path: "p"}, h.on("p", "l"))
	}},
	{"that name, not stranded on a path that has gone to a third link", check.Altered, func(h *history) {
		h.get(h.on("p", "l"))
		h.rename(2, "m", "l", "n")
		h.get(h.on("p", "l"))
	}},
	{"that name on a path that has been removed", "", func(h *history) {
		h.get(h.on("p", "l"))
		h.rename(0, "m", "l")
		h.plan.Nodes[0].Paths = nil
		h.get(h.on("p", "l"))
	}},
	{"that name in the renewal of a restored reservation", "", func(h *history) {
		h.commit(100)
		h.breakAt(h.edge.Saved)
		h.hold(50)
		h.rename(0, "m", "l")
		h.call(0, call.Request{Op: call.Extend, ID: "r", Until: h.expires}, h.on("", "l"))
		h.get(h.on("", "m"))
	}},
	{"a name that was taken before anyone saw it", "", func(h *history) {
		h.rename(0, "m")
		h.rename(0, "n", "m")
		h.get(h.on("", "m"))
	}},
	{"a name that only another link has had", check.Altered, func(h *history) {
		h.rename(0, "l", "m")
		h.rename(0, "n", "m")
		h.get(h.on("", "m"))
	}},
	{"the old name of the link to which an unanswered change led", "", func(h *history) {
		h.twoLinks()
		h.loseModify("", "x")
		h.rename(0, "l", "y", "x")
		h.get(h.on("", "x"))
	}},
	{"a name which that link had lost before the change", check.Altered, func(h *history) {
		h.twoLinks()
		h.rename(0, "l", "y", "x")
		h.loseModify("", "y")
		h.get(h.on("", "x"))
	}},
	{"a name that fits two links, and was the first", "", func(h *history) { h.eitherLink(); h.get(h.on("", "m")) }},
	{"a name that fits two links, and was the second", "", func(h *history) {
		h.eitherLink()
		h.rename(0, "m", "y", "n")
		h.get(h.on("", "y"))
	}},
	{"a name that fits two links, and then a third link", check.Altered, func(h *history) { h.eitherLink(); h.get(h.on("", "n")) }},
	{"a name that fits two links, and then each in turn", check.Altered, func(h *history) {
		h.eitherLink()
		h.get(h.on("", "m"))
		h.get(h.on("", "l"))
	}},
	{"a name that fits two links, and both are then overbooked", check.Overbooked, func(h *history) { h.eitherLink(); h.take("q", 55, "m", "l") }},
	{"a name that fits two links, of which one is then filled", "", func(h *history) { h.eitherLink(); h.take("q", 55, "m") }},
	{"a name that fits two links, and was the one that is filled", check.Altered, func(h *history) {
		h.eitherLink()
		h.take("q", 55, "m")
		h.get(h.on("", "m"))
	}},
	{"three such names, with room for two on each link", "", func(h *history) { h.eitherLinkThrice(); h.take("q", 20, "m", "l") }},
	{"three such names, with room for one on each link", check.UnbackedQuota, func(h *history) { h.eitherLinkThrice(); h.take("q", 21, "m", "l") }},
	{"a repeat that admits afresh under a stale name", check.Altered, func(h *history) {
		r := call.Request{Op: call.Reserve, ID: "q", Path: "p", Rate: 5, TTL: ttl}
		h.loseReserve(r)
		h.call(0, r, h.fresh("q", 5, "p", "l"))
	}},
	{"a repeat that admits afresh, over the capacity of the link that has the name now", check.Overbooked, func(h *history) {
		h.twoLinks()
		r := call.Request{Op: call.Reserve, ID: "q", Links: []string{"l"}, Rate: 500, TTL: ttl}
		h.loseReserve(r)
		h.call(0, r, h.fresh("q", 500, "", "l"))
	}},
	{"an unanswered admit that is extended under its old name", "", func(h *history) {
		h.loseReserve(call.Request{Op: call.Reserve, ID: "q", Path: "p", Rate: 5, TTL: ttl})
		h.call(0, call.Request{Op: call.Extend, ID: "q", TTL: ttl}, h.fresh("q", 5, "p", "l"))
	}},
	{"a change whose rate shows its option, over that link's capacity", check.Overbooked, func(h *history) { h.moveOrShrink(500) }},
	{"such a change, then shown on the link that it left", check.Altered, func(h *history) {
		a := h.moveOrShrink(55)
		a.Reservation.Links = []string{"m"}
		h.get(a)
	}},
	{"such a change to its own path, under a stale name", check.Altered, func(h *history) {
		h.get(h.on("p", "l"))
		h.rename(0, "m", "l")
		a := h.on("p", "l")
		a.Reservation.Rate = 55
		h.call(0, call.Request{Op: call.Modify, ID: "r", Options: []call.Option{{Path: "p", Rate: 55}, {Rate: 40}}}, a)
	}},
	{"a name that goes backwards long after the edge had an older plan", check.Altered, func(h *history) {
		first := h.plan
		h.rename(0, "l")
		second := h.plan
		h.checker.Crashed(h.Machines[0])
		h.plan = first
		h.checker.Stepped(h.Machines[0], h)
		h.plan = second
		h.rename(0, "m", "l")
		h.get(h.on("", "m"))
		h.get(h.on("", "l"))
	}},
	{"a name that goes backwards with the edge's plan", "", func(h *history) {
		first := h.plan
		h.rename(0, "m", "l")
		second := h.plan
		h.get(h.on("", "m"))
		h.checker.Crashed(h.Machines[0])
		h.plan = first
		h.checker.Stepped(h.Machines[0], h)
		h.plan = second
		h.get(h.on("", "l"))
	}},
	{"a name that passes to another link during a wait", "", func(h *history) {
		h.twoLinks()
		ticket, a := h.send(0, call.Request{Op: call.Modify, ID: "r", Links: []string{"l"}, Wait: time.Second}), h.on("", "l")
		h.rename(0, "m", "l")
		a.Waited = true
		h.checker.Answered(ticket, &a)
		h.rename(0, "m", "y")
		h.get(h.on("", "y"))
	}},
	{"the same for a change that did not wait", check.Altered, func(h *history) {
		h.twoLinks()
		ticket, a := h.send(0, call.Request{Op: call.Modify, ID: "r", Links: []string{"l"}, Wait: time.Second}), h.on("", "l")
		h.rename(0, "m", "l")
		h.checker.Answered(ticket, &a)
		h.rename(0, "m", "y")
		h.get(h.on("", "y"))
	}},
	{"a repeat taken for other terms", check.RepeatDiffers, func(h *history) { h.call(0, reserve(50), call.Answer{Outcome: call.Exists}) }},
	{"a group that counts once", "", func(h *history) { h.join("a", 10); h.join("b", 10); h.join("c", 5) }},
	{"a group that counts at its highest", check.UnbackedQuota, func(h *history) { h.join("a", 10); h.join("b", 11) }},
	{"events that are exact", "", func(h *history) {
		h.events(0, h.event(call.Admitted, 50))
		h.call(0, release, ok)
		h.events(1, h.event(call.Released, 50))
	}},
	{"an admit with no event", check.BadEvents, func(h *history) { h.events(0) }},
	{"an event that changes", check.BadEvents, func(h *history) { h.events(0, h.event(call.Admitted, 50)); h.events(0, h.event(call.Admitted, 49)) }},
	{"an event told twice", check.BadEvents, func(h *history) { h.events(0, h.event(call.Admitted, 50), h.event(call.Admitted, 50)) }},
	{"a Modify that names its path and stays where that no longer lies", check.Altered, func(h *history) {
		h.get(h.on("p", "l"))
		h.rename(1, "l", "x")
		a := h.on("p", "l")
		a.Reservation.Rate, a.Reservation.Stranded = 55, true
		h.call(0, call.Request{Op: call.Modify, ID: "r", Path: "p", Rate: 55}, a)
	}},
	{"a Modify that names its rerouted path and keeps its rate where it lies", "", func(h *history) { h.reroute("p"); h.restate(50, "l", true) }},
	{"a Modify that names its rerouted path and is lowered where it lies", "", func(h *history) { h.reroute("p"); h.restate(40, "l", true) }},
	{"a Modify that stays on former links and is not stranded", check.Altered, func(h *history) { h.reroute("p"); h.restate(40, "l", false) }},
	{"a Modify that stays on former links at a higher rate", check.Altered, func(h *history) { h.reroute("p"); h.restate(51, "l", true) }},
	{"a Modify that names a path and stays on links of its own", check.Altered, func(h *history) { h.reroute(""); h.restate(40, "l", true) }},
	{"a Modify that names another path and stays on its own", check.Altered, func(h *history) {
		h.reroute("p")
		a := h.on("p", "l")
		a.Reservation.Stranded = true
		h.call(0, call.Request{Op: call.Modify, ID: "r", Path: "q"}, a)
	}},
	{"a Modify that names its path and stays without it", check.Altered, func(h *history) {
		h.reroute("p")
		a := h.on("", "l")
		a.Reservation.Stranded = true
		h.call(0, call.Request{Op: call.Modify, ID: "r", Path: "p"}, a)
	}},
	{"a Modify that stays where only an unanswered one with other links can have put it", check.Altered, func(h *history) {
		h.reroute("p")
		h.loseModify("", "y")
		h.restate(40, "y", true)
	}},
	{"frozen after a wait under one plan", check.EndedEarly, func(h *history) { h.checker.Answered(h.send(0, patientModify), &frozen) }},
	{"frozen after a wait in which the link was taken away", "", func(h *history) {
		ticket := h.send(0, patientModify)
		h.lower(100)
		h.plan.Links[0].Sharers = nil
		h.checker.Answered(ticket, &frozen)
	}},
	{"an admit after its repeat was rejected", check.RepeatDiffers, func(h *history) { h.rejectRepeat(call.LinkFull) }},
	{"an admit after its repeat was told to catch up", "", func(h *history) { h.rejectRepeat(call.CatchingUp) }},
	{"two answers", check.BadAnswer, func(h *history) { h.checker.Answered(0, &ok) }},
}

func TestHistoriesAreJudgedByName(t *testing.T) { judge(t, histories) }

func judge(t *testing.T, histories []story) {
	for _, c := range histories {
		t.Run(c.name, func(t *testing.T) {
			h := newHistory()
			if h.admit(0, 50); h.checker.Violation() != nil {
				t.Fatal(h.checker.Violation())
			}
			c.rest(h)
			var got check.Name
			if v := h.checker.Violation(); v != nil {
				got = v.Name
			}
			if got != c.want {
				t.Errorf("got %q (%v), want %q", got, h.checker.Violation(), c.want)
			}
		})
	}
}

func TestAModifyStaysOnlyOnTermsThatItHadTogether(t *testing.T) {
	raise := func(h *history, links ...string) {
		h.reroute("p")
		h.send(0, call.Request{Op: call.Modify, ID: "r", Links: links, Rate: 55})
		h.checker.Crashed(h.Machines[0])
		h.restate(55, "l", true)
	}
	judge(t, []story{
		{"the rate of an unanswered raise", "", func(h *history) { raise(h) }},
		{"the rate of an unanswered move", check.Altered, func(h *history) { raise(h, "y") }},
	})
}
