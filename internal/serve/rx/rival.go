package rx

import (
	"net/netip"
	"slices"
	"time"

	"headroom/internal/serve/diameter"
)

// This file keeps a second program at a peer's address from taking its name while the peer is connected (RFC 6733, 5.6).

// challengeTime is how long a connection has to show that it lives. A peer that has lost power leaves one that does not.
const challengeTime = 3 * time.Second

func (c *conn) asListed() Peer { return Peer{c.peer, netip.PrefixFrom(c.from, c.from.BitLen())} }

// claim gives a connection its name, or else returns the one that has it.
func (b *switchboard) claim(c *conn) (holder *conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := c.asListed()
	if holder = b.sole[p]; holder == nil && slices.Contains(b.listed, p) {
		b.sole[p] = c
	}
	return holder
}

func (c *conn) takesName() bool {
	holder := c.server.peers.claim(c)
	if holder == nil {
		return true
	}
	if holder.answersWatchdog() {
		return false
	}
	_ = holder.socket.Close() // Its reader reports it.
	c.server.peers.remove(holder)
	return c.server.peers.claim(c) == nil
}

func (c *conn) answersWatchdog() bool {
	spoken, late := c.spoken.Load(), time.Now().Add(challengeTime)
	c.out.send(c.baseRequest(diameter.DeviceWatchdog))
	for c.life.goesOn() && time.Now().Before(late) {
		if c.spoken.Load() != spoken {
			return true
		}
		time.Sleep(retryPause)
	}
	return false
}
