//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

// crowd is every node but the real one.
type crowd struct {
	options
	casting
	plan     *plan.Plan
	members  []*member // nil for the real one
	shards   []*shard
	topology *topology.Topology
	epoch    time.Time // of the monotonic clock

	begun     atomic.Bool
	placing   atomic.Int32 // shards that still have standing reservations to place
	elections atomic.Int32
	requests  atomic.Int64
	rejects   [call.Reasons]atomic.Int64
	lag       atomic.Int64 // the longest that a shard was behind
}

func newCrowd(o options, w *workload.Workload, cluster *nodedir.Cluster, roles casting) (*crowd, error) {
	c := &crowd{options: o, plan: cluster.Plan, casting: roles, topology: w.Topology, members: make([]*member, len(cluster.Plan.Nodes)), epoch: time.Now()}
	var group errgroup.Group
	for i := range o.shards {
		s := &shard{crowd: c, zero: unit.Never}
		c.shards = append(c.shards, s)
		for id := unit.NodeID(i); int(id) < len(c.members); id += unit.NodeID(o.shards) {
			if id != c.measured {
				c.members[id] = &member{shard: s, id: id}
				s.members = append(s.members, c.members[id])
			}
		}
		group.Go(func() error {
			for _, m := range s.members {
				folder, err := nodedir.OpenNode(cluster.NodeDir(m.id))
				if err != nil {
					return err
				}
				if m.identity, err = folder.Identity(slog.Default()); err != nil {
					return err
				}
			}
			return s.load(w)
		})
	}
	return c, group.Wait()
}

// near tells whether the fleet uses a link. Requests that cross no such link are left out.
func (c *crowd) near(link unit.LinkID) bool { return c.nearLinks[link] }

// keepNearLinks takes all links off the fleet's paths but those of the real edge's stewards or, if it is
// a member of none, those that it uses. A whole fleet of 1,000 would need more threads than a machine has.
func keepNearLinks(p *plan.Plan, measured unit.NodeID) (near []bool) {
	member := func(s plan.Steward) bool { return slices.Contains(s.Founders, measured) }
	ordinary := !slices.ContainsFunc(p.Stewards, member)
	for i := range p.Links {
		l := &p.Links[i]
		near = append(near, member(p.Stewards[l.Steward]) || ordinary && slices.Contains(l.Sharers, measured))
		if !near[i] {
			l.Sharers = slices.DeleteFunc(l.Sharers, func(id unit.NodeID) bool { return id != measured })
		}
	}
	for id := range p.Nodes {
		if n := &p.Nodes[id]; unit.NodeID(id) != measured {
			var paths []plan.Path
			for _, path := range n.Paths {
				if links := slices.DeleteFunc(slices.Clone(path.Links), func(l unit.LinkID) bool { return !near[l] }); len(links) > 0 {
					paths = append(paths, plan.Path{Name: path.Name, Links: links})
				}
			}
			n.Paths = paths
		}
	}
	return near
}

func (c *crowd) dealsWith(id unit.NodeID, steward unit.StewardID) bool {
	return slices.ContainsFunc(c.plan.Links, func(l plan.Link) bool { return l.Steward == steward && slices.Contains(l.Sharers, id) })
}

func (c *crowd) mono(t time.Time) unit.Mono { return unit.Mono(time.Hour + t.Sub(c.epoch)) }

func (c *crowd) now() unit.Instant {
	t := time.Now()
	return unit.Instant{Wall: unit.TimeOf(t), Mono: c.mono(t)}
}

func (c *crowd) boot() error {
	for _, s := range c.shards {
		for _, m := range s.members {
			if err := m.boot(disk.Founder); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *crowd) placeStanding(ctx context.Context) error {
	c.placing.Store(int32(len(c.shards)))
	for _, s := range c.shards {
		s.post(0, s.place)
	}
	for c.placing.Load() > 0 && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

// begin sets the time of the trace's zero, from which the counts run too.
func (c *crowd) begin(zero time.Time) {
	for _, s := range c.shards {
		s.post(0, func() { s.zero = c.mono(zero) })
		s.post(c.mono(zero), func() { s.earlier = s.refills() })
	}
	time.AfterFunc(time.Until(zero), func() { c.begun.Store(true); c.elections.Store(0); c.lag.Store(0) })
}

// usurps picks the messages that would give the widest link's steward a leader other than those
// cast for it. They are dropped, so that a real edge which is slow cannot shed its work.
func (c *crowd) usurps(from unit.NodeID, m wire.Message) bool {
	if b, ok := m.(*wire.Bundle); ok {
		return slices.ContainsFunc(b.Parts, func(part wire.Message) bool { return c.usurps(from, part) })
	}
	r, ok := m.(*wire.Raft)
	if !ok || r.Route.Steward != c.steward {
		return false
	}
	kind := raftpb.MessageType(r.Type)
	return kind == raftpb.MsgTimeoutNow || kind == raftpb.MsgPreVote && from != c.leader && (from != c.measured || !c.begun.Load())
}

// mortal picks the tenth that may be killed, and which must therefore keep their logs.
func (c *crowd) mortal(id unit.NodeID) bool {
	if id == c.leader {
		return c.role == "heir"
	}
	return id%10 == id/10%10
}

func (c *crowd) killTenth(zero time.Time, third time.Duration) {
	for _, m := range c.members {
		if m != nil && m.logs != nil {
			m.shard.post(c.mono(zero.Add(third)), m.die)
			time.AfterFunc(time.Until(zero.Add(2*third)), func() {
				if err := m.boot(disk.Own); err != nil {
					panic(err)
				}
			})
		}
	}
}

func (c *crowd) show() {
	var all view.Refills
	for _, s := range c.shards {
		counted := make(chan view.Refills)
		s.post(0, func() { counted <- s.refills() })
		now := <-counted
		for i, n := range now.Within {
			all.Within[i] += n - min(n, s.earlier.Within[i])
		}
	}
	fmt.Printf("refills of all the real node's stewards: %d; p50 %v, p90 %v, p99 %v\n", all.Count(), all.Quantile(0.5), all.Quantile(0.9), all.Quantile(0.99))
	fmt.Printf("fleet: %d reserves; rejected as full %d, quota on its way %d, cut off %d, catching up %d; %d elections; at most %.0f ms behind\n",
		c.requests.Load(), c.rejects[call.LinkFull].Load(), c.rejects[call.QuotaOnItsWay].Load(), c.rejects[call.CutOff].Load(),
		c.rejects[call.CatchingUp].Load(), c.elections.Load(), time.Duration(c.lag.Load()).Seconds()*1000)
}
