//go:build linux

package main

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"syscall"
	"time"

	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
	"headroom/internal/host/socket"
)

// datagrams sends each frame sealed over UDP, with the one before it. The connection carries them all again in batches, which mends any
// longer gap. THE KEY IS NO SECRET, and nothing finds the path's MTU or a network that passes only TCP: this is the design at its cheapest.
type datagrams struct {
	t     *peer.Transport
	fd    uintptr
	aead  cipher.AEAD
	alarm *socket.Alarm

	nonce         uint64
	last          []wire.Part
	batch         *wire.Ship
	batchAt       time.Time
	plain, sealed []byte
}

const batchEvery = 80 * time.Millisecond

func newDatagrams(t *peer.Transport, n *node) *datagrams {
	at := func(end int) syscall.Sockaddr {
		a := netip.MustParseAddrPort(address[end])
		return &syscall.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	fd := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK, 0))
	check(syscall.Bind(fd, at(*end)))
	check(syscall.Connect(fd, at(1-*end)))
	g := &datagrams{t: t, fd: uintptr(fd), aead: must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16))))), sealed: make([]byte, 0, 64<<10)}
	g.alarm = must(socket.NewAlarm(func() { n.Sweep(g.sweep) }))
	return g
}

func (g *datagrams) send(m *wire.Ship) {
	if g.batch == nil {
		g.batch = &wire.Ship{Prev: m.Prev}
	}
	g.batch.Parts = append(g.batch.Parts, m.Parts...)
	both := &wire.Ship{Prev: m.Prev, Parts: append(g.last, m.Parts...)}
	if len(g.last) > 0 {
		both.Prev = both.Prev.Plus(-1)
	}
	g.nonce, g.last = g.nonce+1, m.Parts
	g.plain = wire.Append(g.plain[:0], both)
	nonce := binary.LittleEndian.AppendUint64(append(g.sealed[:0], 0, 0, 0, 0), g.nonce)
	_, _ = socket.Write(g.fd, g.aead.Seal(nonce, nonce, g.plain, nil))
	if time.Since(g.batchAt) > batchEvery {
		g.t.Send(1, g.batch)
		g.batch, g.batchAt = nil, time.Now()
	}
}

func (g *datagrams) sweep(to peer.Receiver) {
	defer g.alarm.Set(5 * time.Millisecond)
	for b := g.sealed[:cap(g.sealed)]; ; {
		n, err := socket.Read(g.fd, b)
		if err != nil {
			return
		}
		to(0, []wire.Message{must(wire.Decode(must(g.aead.Open(nil, b[:12], b[12:n], nil))))})
	}
}
