package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// The fuzzed story is short, but passes through every kind of message.
const (
	fuzzNodes = 3
	wipeAt    = 400 * time.Millisecond
	storyEnd  = 1200 * time.Millisecond
)

// unchecked plays the story on a cluster without the checker: a peer that lies can break the
// promises, and all that is asked here is that it cannot bring a node down.
func unchecked(meddle func(*world.World)) {
	net := network()
	net.Edges = net.Edges[:fuzzNodes]
	first := placement.Found(net, "fuzzed")
	net.Links[core].Capacity /= 2
	second, _, _ := placement.Change(first, net, world.Origin)

	w := world.New(world.Config{
		Sync: world.Span{Min: time.Millisecond},
		Open: func(b world.Boot) (world.Process, error) {
			return node.Open(b.Config(first), b.Env, b.Logs, b.Now)
		},
	})
	w.Net.Hop = world.Span{Min: time.Millisecond}
	each := func(f func(*node.Node)) {
		for _, m := range w.Machines {
			m.Do(func() { f(m.Process.(*node.Node)) })
		}
	}
	for range fuzzNodes {
		_ = w.Add().Start()
	}
	for at := time.Duration(0); at <= storyEnd; at += 100 * time.Millisecond {
		w.After(at, func() {
			each(func(n *node.Node) {
				n.Submit(0, &call.Request{Op: call.Reserve, ID: fmt.Sprint(at), Path: "out", Rate: 300 * unit.Mbps, TTL: time.Second / 2})
				n.Submit(0, &call.Request{Op: call.List})
				n.Edge()
				for _, s := range n.Hosted() {
					n.Steward(s, true)
				}
			})
		})
	}
	w.After(wipeAt/2, func() { each(func(n *node.Node) { _ = n.ProposePlan(second) }) })
	w.After(wipeAt, func() {
		m := w.Machines[0]
		m.Kill()
		m.Disk.Wipe()
		_ = m.Start()
	})
	meddle(w)
	w.RunUntil(storyEnd)
}

// FuzzPeerMessage gives a running node one forged message. The seeds are the story's own messages
// at their own times, so that their mutants get past the checks of runs, terms and nonces.
func FuzzPeerMessage(f *testing.F) {
	seeded := map[string]int{}
	unchecked(func(w *world.World) {
		w.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			data := wire.Append(nil, m)
			kind := fmt.Sprintf("%T %d %t", m, len(data)/32, w.Now() < wipeAt)
			if seeded[kind]++; seeded[kind] <= 2 {
				f.Add(uint16(w.Now()/(100*time.Microsecond)), uint8(from), uint8(to), data)
			}
			return false
		}
	})
	f.Fuzz(func(_ *testing.T, at uint16, from, to uint8, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		unchecked(func(w *world.World) {
			w.After(time.Duration(at)*100*time.Microsecond%storyEnd+w.Net.Hop.Min/2, func() {
				m := w.Machines[to%fuzzNodes]
				m.Do(func() { m.Process.Receive(unit.NodeID(from), message) })
			})
		})
	})
}
