package peer

import (
	"context"
	"net"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// seekEvery is how often a node that does not answer is sought at its former addresses.
const seekEvery = 2 * time.Second

// formerOf lists where a node listens if it was down while its address changed. If its peers' addresses changed
// too, it cannot find them, and hears of the change only if they find it.
func (b *addressBook) formerOf(id unit.NodeID) []string {
	return OtherAddresses(b.nodes[id].PeerAddr, b.nodes[id].FormerPeers)
}

// OtherAddresses lists where a node listens if it has missed the changes that led to its present address:
// at a former one, or at that one's port if its machine has moved.
func OtherAddresses(present string, formers []string) (addresses []string) {
	host, _, _ := net.SplitHostPort(present)
	for _, former := range formers {
		_, port, _ := net.SplitHostPort(former)
		addresses = append(addresses, former, net.JoinHostPort(host, port))
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == present })
}

// seek dials a node's former addresses in the background. They may drop packets, and a dial that waited
// for them would be slow to notice that a process has died.
func (l *link) seek(book *addressBook) {
	if time.Since(l.lastSought) < seekEvery {
		return
	}
	l.lastSought = time.Now()
	for _, address := range book.formerOf(l.peer) {
		go func() {
			ctx, cancel := context.WithTimeout(l.t.ctx, seekEvery)
			defer cancel()
			_ = l.connect(ctx, address) // As a rule nobody is there, and the dial of the present address reports the failure.
		}()
	}
}
