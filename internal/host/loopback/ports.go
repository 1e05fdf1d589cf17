package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"

	"headroom/internal/core/plan"
)

// Ports are handed out in blocks, below those that systems pick for outgoing connections.
// A running cluster listens on the first port of each of its blocks. That claims the block
// against other clusters, also while the edge that has one of its ports is down.
const (
	firstPort  = 10_240
	blockPorts = 64
	blocks     = 340
	host       = "127.0.0.1"
)

type block int

func (b block) port(i int) int { return firstPort + int(b)*blockPorts + i }

func address(port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// blockOf reports false for an address that this file would not hand out.
func blockOf(addr string) (block, bool) {
	parsed, err := netip.ParseAddrPort(addr)
	offset := int(parsed.Port()) - firstPort
	ours := err == nil && parsed.Addr().String() == host && offset > 0 && offset < blocks*blockPorts
	return block(offset / blockPorts), ours && offset%blockPorts != 0
}

// Claims are the blocks that this process holds.
type Claims map[block]net.Listener

func (c Claims) take(b block) error {
	if c[b] != nil {
		return nil
	}
	l, err := net.Listen("tcp", address(b.port(0)))
	if err == nil {
		c[b] = l
	}
	return err
}

func (c Claims) Release() {
	for b, l := range c {
		_ = l.Close()
		delete(c, b)
	}
}

// TakeAll claims the blocks of the addresses that p has.
func (c Claims) TakeAll(p *plan.Plan) error {
	for _, addr := range addresses(p) {
		if b, ok := blockOf(*addr); ok {
			if err := c.take(b); err != nil {
				return fmt.Errorf("this cluster's ports %d to %d are taken, perhaps by another local cluster: %w", b.port(0), b.port(blockPorts-1), err)
			}
		}
	}
	return nil
}

// Fill gives a free port to each empty address of p: first from blocks that p has already, then
// from new ones. Those are drawn at random, which makes it unlikely that a stopped cluster finds
// its ports gone.
func (c Claims) Fill(p *plan.Plan) error {
	var empty []*string
	var own []block
	used := map[string]bool{}
	for _, addr := range addresses(p) {
		used[*addr] = true
		if b, ok := blockOf(*addr); ok && !slices.Contains(own, b) {
			own = append(own, b)
		} else if *addr == "" {
			empty = append(empty, addr)
		}
	}
	handOut := func(b block) {
		for i := 1; i < blockPorts && len(empty) > 0; i++ {
			if addr := address(b.port(i)); !used[addr] && isFree(addr) {
				*empty[0], empty, used[addr] = addr, empty[1:], true
			}
		}
	}
	for _, b := range own {
		handOut(b)
	}
	for _, b := range rand.Perm(blocks) {
		if len(empty) > 0 && c.take(block(b)) == nil {
			handOut(block(b))
		}
	}
	if len(empty) > 0 {
		return errors.New("this machine has too few free loopback ports for so many edges")
	}
	return nil
}

// isFree holds up forks meanwhile. A child would keep the port until it had started its program,
// and the edge that is given the port could find it taken.
func isFree(addr string) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	l, err := net.Listen("tcp", addr)
	return err == nil && l.Close() == nil
}
