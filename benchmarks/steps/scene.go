package main

import (
	"fmt"
	"log"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// meter measures steps.
type meter interface {
	begin()
	pause() // The node is calling its Env.
	resume()
	end(kind string)
}

// metered is the node that is measured, and its Env.
type metered struct {
	*node.Node
	env.Env
	meter meter // It is nil until the scene is set.
	kind  string
}

func (n *metered) Advance(now unit.Instant) {
	if n.kind = "timer"; n.meter != nil {
		n.meter.begin()
	}
	n.Node.Advance(now)
}

func (n *metered) Receive(from unit.NodeID, m wire.Message) {
	if n.kind = "other message"; isCopy(m) {
		n.kind = "copy received"
	}
	n.Node.Receive(from, m)
}

func isCopy(m wire.Message) bool {
	ship, ok := m.(*wire.Ship)
	return ok && len(ship.Parts) > 0
}

func (n *metered) Saved(id disk.LogID, frames int) {
	switch id.Kind {
	case disk.Edge:
		n.kind = "Saved"
	case disk.Backup, disk.SecondBackup:
		n.kind = "copy saved"
	default:
		n.kind = "other sync"
	}
	n.Node.Saved(id, frames)
}

func (n *metered) Flush() unit.Mono {
	wake := n.Node.Flush()
	if n.meter != nil {
		n.meter.end(n.kind)
	}
	return wake
}

func (n *metered) outside(effect func()) {
	if n.meter != nil {
		n.meter.pause()
		defer n.meter.resume()
	}
	effect()
}

func (n *metered) Send(to unit.NodeID, m wire.Message) { n.outside(func() { n.Env.Send(to, m) }) }
func (n *metered) Write(id disk.LogID, f disk.Frame)   { n.outside(func() { n.Env.Write(id, f) }) }
func (n *metered) Remember(id disk.LogID, value []byte) {
	n.outside(func() { n.Env.Remember(id, value) })
}
func (n *metered) Answer(t call.Ticket, a *call.Answer) { n.outside(func() { n.Env.Answer(t, a) }) }

func found(hosting bool) *plan.Plan {
	text := "max_ttl: 2h\ntrust_disk: true\nlinks:\n"
	for _, link := range []string{"access", "metro", "core"} {
		text += fmt.Sprintf("  - {id: %s, capacity: 100Tbps}\n", link)
	}
	text += "edges:\n"
	for i := range 6 {
		text += fmt.Sprintf("  - {id: e%d, paths: {tv: [access, metro, core]}}\n", i)
	}
	if !hosting {
		text += "stewards: [{id: m0}, {id: m1}, {id: m2}]\n"
	}
	parsed, err := topology.Parse("steps", []byte(text))
	if err != nil {
		log.Fatal(err)
	}
	return placement.Found(parsed, "steps")
}

// play has one edge, and one that it backs up, each reserve, extend and release every 4 ms.
func play(hosting bool, rounds int, m meter) {
	const standing, period = 15_000, 4 * time.Millisecond
	p, measured := found(hosting), new(metered)
	owner := unit.NodeID(slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return !n.StewardMachine }))
	self := p.Nodes[owner].Backups[0]
	w := world.New(world.Config{
		Seed: 1, Sync: world.Span{Min: 300 * time.Microsecond, Max: 500 * time.Microsecond},
		Open: func(b world.Boot) (_ world.Process, err error) {
			config := b.Config(p)
			if b.Self != self {
				return node.Open(config, b.Env, b.Logs, b.Now)
			}
			measured.Env = b.Env
			measured.Node, err = node.Open(config, measured, b.Logs, b.Now)
			return measured, err
		},
		Answered: func(_ *world.Machine, _ call.Ticket, a *call.Answer) {
			if a.Outcome != call.OK {
				log.Fatalf("a request is answered %+v", a)
			}
		},
	})
	w.Net.Hop, w.Net.Ordered = world.Span{Min: time.Millisecond, Max: 2 * time.Millisecond}, true
	for range p.Nodes {
		w.Add()
	}
	for _, machine := range w.Machines {
		if err := machine.Start(); err != nil {
			log.Fatal(err)
		}
	}
	w.Run(10 * time.Second)
	ask := func(kind string, number int, r call.Request) {
		r.ID = fmt.Sprintf("%036d", number)
		for _, machine := range []*world.Machine{w.Machines[owner], w.Machines[self]} {
			machine.Ask(func() {
				machine.Process.Submit(0, &r)
				measured.kind = kind
			})
			w.Run(period / 6)
		}
	}
	for i := range standing + rounds {
		if i == standing {
			measured.meter = m
		}
		ask("Reserve", i, call.Request{Op: call.Reserve, Path: "tv", Rate: 8 * unit.Mbps, TTL: time.Hour, Wait: time.Second})
		if i >= standing {
			ask("Extend", i-standing/2, call.Request{Op: call.Extend, TTL: time.Hour})
			ask("Release", i-standing, call.Request{Op: call.Release})
		}
	}
}
