package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// Ordered returns the plan that some orders make of the newest, or nil if they change nothing.
func (c *Cluster) Ordered(orders ...placement.OutageOrder) *plan.Plan {
	next, refused, err := placement.OrderOutages(c.Plan(), orders, "operator", c.Time())
	if err != nil || len(refused) > 0 {
		c.Check.Fail(check.Stuck, "the orders %+v are refused: %v %v", orders, err, refused)
		return nil
	}
	if next == c.Plan() {
		return nil
	}
	return next
}

// Scheduled returns the plan that is due because an outage's time has come, or nil. It forgets the forecasts that have drained.
func (c *Cluster) Scheduled() *plan.Plan {
	if due, ever := placement.NextAdvance(c.Plan()); !ever || due > c.Time() {
		return nil
	}
	var drained []unit.LinkID
	for id, s := range c.Plan().Stewards {
		if _, books, led := c.Leader(unit.StewardID(id)); led && books.Generation == s.Generation {
			for _, link := range operator.DrainedIn(c.Plan(), &books) {
				drained = append(drained, unit.LinkID(link))
			}
		}
	}
	next, err := placement.Advance(c.Plan(), c.Time(), drained...)
	if err != nil {
		c.Check.Fail(check.Stuck, "the outages cannot be routed: %v", err)
		return nil
	}
	return next
}

// Commit proposes the plans that a function makes, until that returns nil.
func (c *Cluster) Commit(limit time.Duration, propose func(*plan.Plan), next func() *plan.Plan) {
	done := c.Await(limit, 20*time.Millisecond, func() bool {
		p := next()
		if p != nil {
			propose(p)
		}
		return p == nil
	})
	if !done {
		c.Check.Fail(check.Stuck, "the cluster takes no change of its outages")
	}
}

// The times of ExpectMaintenance, which needs a max_ttl of MaintenanceTTL.
const (
	MaintenanceTTL    = 20 * time.Second
	maintenanceNotice = 10 * time.Second
	maintenanceMoves  = 2500 * time.Millisecond // on the slowest network and disks
)

// maintenance is what callers were told ahead of a planned outage.
type maintenance struct {
	*Cluster
	during   *plan.Plan // It has the paths of that time.
	admitted []booking  // It has those too whose answer has not come, or was lost in a crash.
}

type booking struct {
	edge unit.NodeID
	call.Request
}

// ExpectMaintenance plans an outage in an empty cluster, and has every edge ask for more than will fit beyond its start.
// All that was admitted must then move, and a link may have been kept only if it is nearly full by then.
func (c *Cluster) ExpectMaintenance(name string, propose func(*plan.Plan)) (kept int) {
	from := c.Time().Add(maintenanceNotice)
	c.Commit(maintenanceNotice/2, propose, func() *plan.Plan { return c.Ordered(placement.OutageOrder{Name: name, From: from}) })
	during, err := placement.Advance(c.Plan(), from)
	if err != nil || !c.Await(maintenanceNotice/2, time.Millisecond, c.allHaveThePlan) {
		c.Check.Fail(check.Stuck, "the plan of an outage has not spread: %v", err)
		return 0
	}
	m := maintenance{Cluster: c, during: during}
	edges := slices.DeleteFunc(c.Active(), func(id unit.NodeID) bool { return len(during.Nodes[id].Paths) == 0 })
	var doubts []func()
	for n := 0; len(edges) > 0 && c.Time() < from.Add(-time.Second) && c.Check.Violation() == nil; n++ {
		b := m.draw(edges[c.Rand.IntN(len(edges))], fmt.Sprint("ahead", from, "-", n))
		m.admitted = append(m.admitted, b)
		c.Ask(b.edge, b.Request, func(a *call.Answer) {
			if a.Outcome != call.OK {
				m.admitted = slices.DeleteFunc(m.admitted, func(other booking) bool { return other.ID == b.ID })
			}
			if link := a.Link; a.Reason == call.Kept {
				doubts = append(doubts, func() { m.checkOwed(b, link) })
			}
		})
		c.Run(20 * time.Millisecond)
	}
	c.Run(max(from.Sub(c.Time()), 0))
	for _, doubt := range doubts {
		doubt()
	}
	c.Commit(maintenanceMoves, propose, c.Scheduled)
	stranded := func(id unit.NodeID) bool { return c.Check.View(c.Serving(id)).Stranded > 0 }
	if !c.Await(maintenanceMoves, 10*time.Millisecond, func() bool { return c.allHaveThePlan() && !slices.ContainsFunc(edges, stranded) }) {
		c.Check.Fail(check.WrongWay, "the planned outage of %s has stranded reservations", name)
	}
	for _, b := range m.admitted {
		c.Ask(b.edge, call.Request{Op: call.Release, ID: b.ID}, nil)
	}
	return len(doubts)
}

func (c *Cluster) allHaveThePlan() bool {
	return !slices.ContainsFunc(c.Active(), func(id unit.NodeID) bool { return c.Node(id) != nil && c.Node(id).Plan().Rank() != c.Plan().Rank() })
}

func (m *maintenance) draw(edge unit.NodeID, id string) booking {
	paths := m.during.Nodes[edge].Paths
	r := call.Request{
		Op: call.Reserve, ID: id, Path: paths[m.Rand.IntN(len(paths))].Name, Rate: unit.Kbps(500 + m.Rand.IntN(1500)), TTL: MaintenanceTTL, Wait: 300 * time.Millisecond,
	}
	if m.Rand.IntN(4) == 0 {
		r.Group = fmt.Sprint("channel-", m.Rand.IntN(3))
	}
	if classes := m.during.Classes; len(classes) > 0 {
		r.Class = classes[m.Rand.IntN(len(classes))].Name
	}
	return booking{edge, r}
}

// checkOwed fails unless what was admitted will leave a link, or a class's limit on it, 95% full with a request that it was kept from.
func (m *maintenance) checkOwed(refused booking, link string) {
	id, _ := placement.LinkNamed(m.during, link)
	rank, _ := m.during.ClassNamed(refused.Class)
	bounds := m.during.ClassLimits(id)
	if bounds == nil {
		bounds = []unit.Kbps{m.during.Links[id].Capacity}
	}
	for first, room := range bounds[:rank+1] {
		if m.sumFrom(first, id)+refused.Rate >= room*95/100 {
			return
		}
	}
	m.Check.Fail(check.WrongWay, "n%d kept %s from %s, though only %d of its %d kbps will be in use", refused.edge, link, refused.ID, m.sumFrom(0, id), bounds[0])
}

// sumFrom is what the classes from some rank on will take of a link.
func (m *maintenance) sumFrom(first int, id unit.LinkID) (sum unit.Kbps) {
	type stream struct {
		edge      unit.NodeID
		group, id string
	}
	streams := map[stream]unit.Kbps{}
	for _, b := range m.admitted {
		paths := m.during.Nodes[b.edge].Paths
		path, _ := plan.FindPath(paths, b.Path)
		if rank, _ := m.during.ClassNamed(b.Class); rank < first || !slices.Contains(paths[path].Links, id) {
			continue
		}
		s := stream{edge: b.edge, group: b.Group}
		if b.Group == "" {
			s.id = b.ID
		}
		sum += max(b.Rate-streams[s], 0)
		streams[s] = max(streams[s], b.Rate)
	}
	return sum
}
