//go:build linux

package main

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
	"headroom/internal/host/pki"
)

const syncTime = 600 * time.Microsecond

// member is one node of the crowd. It is that node's env.Env, and its peer.Handler.
type member struct {
	shard    *shard
	id       unit.NodeID
	identity *pki.Identity
	standing []uint32                     // rows still to be placed
	logs     map[disk.LogID]disk.Contents // nil unless it is to be restarted
	marks    map[disk.LogID][]byte        // its boot mark, likewise

	node      *node.Node // nil while it is dead
	transport *peer.Transport
	now, wake unit.Mono
	ready     chan<- time.Time // if set, hears when it can next admit on all its links
}

// boot may run beside the shard's thread, which leaves a dead member alone.
func (m *member) boot(origin disk.Origin) error {
	opened, err := m.open(origin)
	if err != nil {
		return err
	}
	return m.listen(opened)
}

func (m *member) open(origin disk.Origin) (_ *node.Node, err error) {
	c := m.shard.crowd
	if origin == disk.Founder && (c.restarts > 0 || c.kill && c.mortal(m.id)) {
		m.logs, m.marks = map[disk.LogID]disk.Contents{}, map[disk.LogID][]byte{}
	}
	if m.transport, err = peer.New(peer.Config{Identity: m.identity, Plan: c.plan, Log: slog.New(slog.DiscardHandler)}); err != nil {
		return nil, err
	}
	now := c.now()
	m.now = now.Mono
	config := node.Config{Self: m.id, Plan: c.plan, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), Disk: disk.Binding{Origin: origin}, SharedPlan: true, Boot: disk.Boot{Marks: maps.Clone(m.marks)}}
	return node.Open(config, m, m.logs, now)
}

func (m *member) listen(opened *node.Node) error {
	listener, err := net.Listen("tcp", m.shard.plan.Nodes[m.id].PeerAddr)
	if err != nil {
		return err
	}
	m.shard.post(0, func() { m.node, m.wake = opened, 0 })
	m.transport.Start(listener, m)
	return nil
}

func (m *member) die() {
	m.shard.post(m.shard.now().Mono.Add(2*m.shard.hop), m.transport.Close) // what it has sent still arrives
	m.node, m.wake = nil, unit.Never
}

func (m *member) turn(do func(*member)) {
	if m.node != nil {
		now := m.shard.now()
		m.now = now.Mono
		m.node.Advance(now)
		do(m)
		m.wake = m.node.Flush()
		if m.ready != nil && !slices.ContainsFunc(m.node.Edge().Accounts, func(a view.Account) bool { return !a.CheckedIn }) {
			m.ready <- time.Now()
			m.ready = nil
		}
	}
}

func (m *member) deliver(at unit.Mono, from unit.NodeID, message wire.Message) {
	message = wire.Kept(message)
	m.shard.post(at, func() { m.turn(func(*member) { m.node.Receive(from, message) }) })
}

func (m *member) Send(to unit.NodeID, message wire.Message) {
	if m.shard.usurps(m.id, message) {
		return
	}
	switch c, transport := m.shard.crowd, m.transport; to {
	case m.id:
		m.deliver(m.now, m.id, message)
	case c.measured:
		kept := wire.Kept(message)
		m.shard.post(m.now.Add(c.hop), func() { transport.Send(to, kept) })
	default:
		c.members[to].deliver(m.now.Add(c.hop), m.id, message)
	}
}

func (m *member) Receive(from unit.NodeID, batch []wire.Message) {
	for _, message := range batch {
		if !m.shard.usurps(from, message) {
			m.deliver(m.shard.now().Mono.Add(m.shard.hop), from, message)
		}
	}
}

func (m *member) ServePeer(context.Context, unit.NodeID, []byte) ([]byte, error) {
	return nil, errors.New("this node has no API")
}

func (m *member) Write(log disk.LogID, f disk.Frame) {
	if m.logs != nil {
		frames := m.logs[log].Frames
		frames = append(frames, f.Kept())
		for i := len(frames) - 1; f.Trim && i >= 0; i-- {
			if frames[i].Base {
				frames = frames[i:]
				break
			}
		}
		m.logs[log] = disk.Contents{Frames: frames}
	}
	m.later(func() { m.node.Saved(log, 1) })
}

func (m *member) Read(log disk.LogID) { m.later(func() { m.node.Loaded(log, m.logs[log]) }) }

// ReadWindow implements env.Env.
func (m *member) ReadWindow(log disk.LogID, w disk.Window) {
	m.later(func() { m.node.Loaded(log, disk.Contents{Frames: w.Of(m.logs[log].Frames)}) })
}

// later gives the node news from its disk, unless it has died since.
func (m *member) later(tell func()) {
	asker := m.node
	m.shard.post(m.now.Add(syncTime), func() {
		switch {
		case asker == nil && m.node == nil: // it is still opening
			m.shard.post(m.shard.now().Mono.Add(syncTime), func() { m.later(tell) })
		case asker == nil || asker == m.node:
			m.turn(func(*member) { tell() })
		}
	})
}

func (m *member) Answer(t call.Ticket, a *call.Answer) { m.shard.answered(m, t, a) }

func (m *member) Note(event string, _ ...any) {
	if event == "leading" {
		m.shard.elections.Add(1)
	}
}

func (m *member) Remember(key disk.LogID, value []byte) {
	if m.marks != nil {
		m.marks[key] = slices.Clone(value)
	}
}

func (*member) Bind() {}
