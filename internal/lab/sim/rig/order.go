package rig

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Others lists every machine but the given ones.
func (c *Cluster) Others(but ...unit.NodeID) []unit.NodeID {
	var ids []unit.NodeID
	for _, m := range c.Machines {
		if !slices.Contains(but, m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Active lists the nodes that are not leaving.
func (c *Cluster) Active() []unit.NodeID {
	return slices.DeleteFunc(c.Others(), func(id unit.NodeID) bool { return c.Plan().Nodes[id].State != plan.Active })
}

// Disorder names something that a cluster with no faults in force would not have, or is empty.
func (c *Cluster) Disorder() string {
	p := c.Plan()
	for id := range p.Stewards {
		_, v, ok := c.Leader(unit.StewardID(id))
		switch {
		case !ok || v.Generation != p.Stewards[id].Generation:
			return fmt.Sprintf("s%d has no leader", id)
		case v.Plan != p.Version:
			return fmt.Sprintf("s%d has plan %d, not %d", id, v.Plan, p.Version)
		}
		for _, l := range v.Links {
			if l.Fenced > 0 || l.Unknown > 0 || l.Quota > l.Capacity || l.Down {
				return fmt.Sprintf("%s is fenced, draining or down: %+v", p.Links[l.Link].Name, l)
			}
		}
	}
	for _, id := range c.Active() {
		switch e := c.Check.Edge(id); {
		case !c.InOrder(id):
			return fmt.Sprintf("n%d is not ready: %s", id, c.Waiting(id))
		case c.Node(id).Plan().Rank() != p.Rank():
			return fmt.Sprintf("n%d has plan %d, not %d", id, e.Plan, p.Version)
		}
	}
	return ""
}

// Weakness names a steward that is short of voters or has one that is leaving, or is empty.
func (c *Cluster) Weakness() string {
	active := c.Plan().Hosts()
	for id := range c.Plan().Stewards {
		_, v, _ := c.Leader(unit.StewardID(id))
		staying := slices.DeleteFunc(slices.Clone(v.Voters), func(n unit.NodeID) bool { return !slices.Contains(active, n) })
		for _, voter := range staying { // A leader that has just lost its majority does not know yet.
			if n := c.Node(voter); n == nil || !slices.Contains(n.Hosted(), unit.StewardID(id)) {
				return fmt.Sprintf("s%d has no replica on its voter n%d", id, voter)
			}
		}
		if len(staying) < len(v.Voters) || len(staying) < c.Plan().SizeAmong(active) {
			return fmt.Sprintf("s%d has voters %v and learners %v among the hosts %v", id, v.Voters, v.Learners, active)
		}
	}
	return ""
}

// AwaitBackups demands that within limit each edge's backups have synced all that the edge has synced by now,
// and that a copy which is being refilled is whole within as long again.
func (c *Cluster) AwaitBackups(limit time.Duration) {
	wanted := map[unit.NodeID]unit.Mark{}
	for _, id := range c.Active() {
		wanted[id] = c.Check.View(c.Serving(id)).Saved
	}
	for _, copied := range []func(id, keeper unit.NodeID) unit.Mark{c.received, c.BackedUp} {
		var lacking string
		if !c.Await(limit, fillTick, func() bool { lacking = c.unbacked(wanted, copied); return lacking == "" }) {
			c.Check.Fail(check.NoBackup, "after %v, %s", limit, lacking)
		}
	}
}

func (c *Cluster) unbacked(wanted map[unit.NodeID]unit.Mark, copied func(id, keeper unit.NodeID) unit.Mark) string {
	for _, id := range c.Active() {
		for _, keeper := range c.Plan().Nodes[id].Backups {
			has, want := copied(id, keeper), wanted[id]
			if now := c.Check.View(c.Serving(id)).Saved; has.Run != now.Run || has.Run == want.Run && !has.Reaches(want) {
				return fmt.Sprintf("n%d has synced %+v of the log of n%d, which had reached %+v", keeper, has, id, want)
			}
		}
	}
	return ""
}

// received is how far a keeper's disk holds an edge's log, whole or not.
func (c *Cluster) received(id, keeper unit.NodeID) (has unit.Mark) {
	for _, log := range backup.Logs(id) {
		if stored := c.Machines[keeper].Disk.Synced(log); len(stored) > 0 {
			end, _ := backup.EndOf(stored[len(stored)-1])
			has = slices.MaxFunc([]unit.Mark{has, end}, unit.Mark.Compare)
		}
	}
	return has
}

// BackedUp is CopyOn for the machine that has a keeper's address.
func (c *Cluster) BackedUp(id, keeper unit.NodeID) unit.Mark { return CopyOn(c.Machines[keeper], id) }

// CopyOn is how far a machine's disk holds an edge's log whole, or zero if it does not.
func CopyOn(m *world.Machine, edge unit.NodeID) (has unit.Mark) {
	for _, log := range backup.Logs(edge) {
		if end := WholeTo(m.Disk.Synced(log)); end.Compare(has) > 0 {
			has = end
		}
	}
	return has
}

// WholeTo is the end of the last of a copy's stored frames that is marked as whole, or zero.
func WholeTo(stored []disk.Frame) (end unit.Mark) {
	for _, f := range slices.Backward(stored) {
		if backup.Whole(f) {
			end, _ = backup.EndOf(f)
			break
		}
	}
	return end
}

// Share is an edge's own view of its part of a link.
func (c *Cluster) Share(edge unit.NodeID, link unit.LinkID) view.Share {
	for _, a := range c.Check.View(c.Serving(edge)).Accounts {
		if i := slices.IndexFunc(a.Links, func(s view.Share) bool { return s.Link == link }); i >= 0 {
			return a.Links[i]
		}
	}
	return view.Share{}
}

// Books is a link as the latest committed ledger has it.
func (c *Cluster) Books(link unit.LinkID) view.Link {
	links := c.Check.Ledger(c.Plan().Links[link].Steward).Links
	if i := slices.IndexFunc(links, func(l view.Link) bool { return l.Link == link }); i >= 0 {
		return links[i]
	}
	return view.Link{}
}
