// Planchange simulates one steward machine and one ordinary edge of a large fleet through changes of the plan.
// It times their steps, during which they answer nothing else, and weighs what the edge keeps in memory.
//
//	go run ./benchmarks/planchange -edges 10000
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/scenario"
)

// host encodes each message within the step, as the daemon does, and drops everything else.
type host struct{}

func (host) Send(_ unit.NodeID, m wire.Message) { wire.Append(nil, m) }
func (host) Write(disk.LogID, disk.Frame)       {}
func (host) Read(disk.LogID)                    {}
func (host) ReadWindow(disk.LogID, disk.Window) {}
func (host) Answer(call.Ticket, *call.Answer)   {}
func (host) Note(string, ...any)                {}
func (host) Bind()                              {}
func (host) Remember(disk.LogID, []byte)        {}

func main() {
	edges := flag.Int("edges", 1000, "edges in the fleet")
	flag.Parse()
	if err := run(*edges); err != nil {
		log.Fatal(err)
	}
}

// changes edit a plan whose lists are still shared with the one before.
var changes = []struct {
	name string
	edit func(p *plan.Plan, self unit.NodeID)
}{
	{"a token", func(p *plan.Plan, _ unit.NodeID) {
		p.Tokens = append(slices.Clip(p.Tokens), plan.Token{Name: fmt.Sprint("t", p.Version)})
	}},
	{"a capacity", func(p *plan.Plan, self unit.NodeID) {
		p.Links = slices.Clone(p.Links)
		p.Links[p.Nodes[self].Paths[0].Links[0]].Capacity++
	}},
	{"20 edges' paths", func(p *plan.Plan, self unit.NodeID) {
		p.Nodes = slices.Clone(p.Nodes)
		for id := self; id < self+20; id++ {
			p.Nodes[id].Paths = p.Nodes[id].Paths[1:]
		}
	}},
}

func run(edges int) error {
	w, err := scenario.New("evening", scenario.Options{Edges: edges})
	if err != nil {
		return err
	}
	p, self := placement.Found(w.Topology, "timed"), unit.NodeID(edges/2)
	var admin plan.SigningKey
	p.AddSigner(plan.FoundingAdminToken, admin.Public(), admin)
	p.Sign(nil, admin)
	began := time.Now()
	p.Fit()
	fmt.Printf("checking a whole plan's seal, outside a node's steps: %.0f ms\n", time.Since(began).Seconds()*1000)
	origin, err := planlog.Open(p, disk.Contents{}, plan.SupportedFeatures)
	if err != nil {
		return err
	}
	origin.Start(planlog.Config{Self: unit.NodeID(len(p.Nodes) - 1), Env: host{}, Now: func() unit.Mono { return 0 }, Hosts: func() bool { return true }}, false)

	encoded, before := codec.Marshal(p), heap()
	n, err := openEdge(encoded, self)
	if err != nil {
		return err
	}
	fmt.Printf("%d edges: the plan takes %.1f MB, and the edge %.1f MiB in all\n", edges, float64(len(encoded))/1e6, (heap()-before)/(1<<20))
	runtime.KeepAlive(encoded)
	for range 3 {
		for _, change := range changes {
			next := *origin.Newest()
			next.Version++
			change.edit(&next, self)
			began = time.Now()
			next.Sign(origin.Newest(), admin)
			fmt.Printf("%-16ssigning %.0f ms; ", change.name, time.Since(began).Seconds()*1000)
			if err := spread(origin, n, &next, p.Hosts()[0]); err != nil {
				return err
			}
		}
	}
	return nil
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only sets the pooled buffers aside.
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func openEdge(encoded []byte, self unit.NodeID) (*node.Node, error) {
	folder := new(plan.Plan)
	if err := codec.Unmarshal(encoded, folder); err != nil {
		return nil, err
	}
	now := unit.Instant{Wall: unit.TimeOf(time.Now()), Mono: unit.Mono(time.Hour)}
	n, err := node.Open(node.Config{Self: self, Plan: folder, Rand: rand.New(rand.NewPCG(1, 1)), Disk: disk.Binding{Origin: disk.Founder}}, host{}, nil, now)
	if err == nil && len(encoded) > planlog.SmallPlan {
		n.Saved(planlog.ID, 1)
	}
	return n, err
}

func spread(origin *planlog.Log, n *node.Node, next *plan.Plan, peer unit.NodeID) (err error) {
	timed := func(what string, f func()) {
		began := time.Now()
		f()
		n.Flush()
		fmt.Printf("%s %.2f ms; ", what, time.Since(began).Seconds()*1000)
	}
	var sent *wire.NewPlan
	var heard wire.Message
	var proposal *planlog.Proposal
	timed("the machine: outside its steps", func() { proposal, err = planlog.Propose(origin.Newest(), next) })
	if err != nil {
		return err
	}
	timed("ordering", func() {
		var ops []ledger.Op
		if ops, err = ledger.Decode(ledger.Encode([]ledger.Op{{Order: proposal.Order}})); err == nil {
			sent = origin.Obey(ops[0].Order)
		}
	})
	if err != nil {
		return err
	}
	encoded, old := wire.Append(nil, sent), n.Plan().Rank()
	timed("the edge: decoding", func() { heard, err = wire.Decode(encoded) })
	if err != nil {
		return err
	}
	timed("saving", func() { n.Receive(peer, heard) })
	timed("adopting", func() { n.Saved(planlog.ID, 1) })
	timed("telling a peer", func() { n.Receive(peer, &wire.Ping{Plan: old}) })
	fmt.Printf("%d bytes\n", len(encoded))
	if n.Plan().Version != next.Version {
		return errors.New("the plan was not adopted")
	}
	return nil
}
