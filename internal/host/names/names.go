// Package names dials host:port addresses so that slow or dead name servers cost little.
//
// With one dead name server, every lookup takes five seconds, which is longer than most dials may last.
// So a lookup here outlives the dial that began it, and its answer serves later dials whose own lookups are
// late or fail. An answer that is out of date is harmless, because TLS says who is at an address.
package names

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// freshWait is how long a lookup may take before its name's last answer is used.
	freshWait = 100 * time.Millisecond
	// stagger is how long one of a name's addresses is tried alone before the next is tried beside it.
	stagger = 250 * time.Millisecond
)

var process = book{lookUp: net.DefaultResolver.LookupHost, connect: new(net.Dialer).DialContext}

// Dial connects to host:port over TCP.
func Dial(ctx context.Context, address string) (net.Conn, error) { return process.dial(ctx, address) }

// DialContext is Dial for an http.Transport. The standard dialer would spend a call's whole deadline on an address that drops packets.
func DialContext(ctx context.Context, _, address string) (net.Conn, error) { return Dial(ctx, address) }

// Dialer is Dial for a library that has no context to give. It is the longest that one dial may take.
type Dialer time.Duration

// Dial connects to host:port over TCP.
func (d Dialer) Dial(_, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(d))
	defer cancel()
	return Dial(ctx, address)
}

// Await returns once the hosts of some addresses have been looked up. A caller that gives a node only
// a few seconds to answer starts counting them after this. A lookup that fails is for Dial to report.
func Await(ctx context.Context, addresses ...string) {
	var all sync.WaitGroup
	for _, address := range addresses {
		if host, _, err := net.SplitHostPort(address); err == nil {
			all.Go(func() { _, _ = process.resolve(ctx, host) })
		}
	}
	all.Wait()
}

// book remembers the last answer for each name.
type book struct {
	lookUp  func(ctx context.Context, host string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu      sync.Mutex
	lookups map[string]*lookup // The latest of each name.
}

// lookup is one question to the name servers.
type lookup struct {
	began time.Time
	stale []string // This was the last answer before it.
	done  chan struct{}

	ips []string // They are the stale ones if the lookup has failed.
	err error
}

func (b *book) resolve(ctx context.Context, host string) (ips []string, err error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	l := b.ask(host)
	var late <-chan time.Time
	if l.stale != nil {
		late = time.After(freshWait - time.Since(l.began))
	}
	select {
	case <-l.done:
		if l.ips == nil {
			return nil, l.err
		}
		return l.ips, nil
	case <-late:
		return l.stale, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no name server has answered for %s: %w", host, ctx.Err())
	}
}

// ask returns the lookup of a name that is under way, and begins one if none is.
func (b *book) ask(host string) *lookup {
	b.mu.Lock()
	defer b.mu.Unlock()
	next := &lookup{began: time.Now(), done: make(chan struct{})}
	if last := b.lookups[host]; last != nil {
		select {
		case <-last.done:
			next.stale = last.ips
		default:
			return last
		}
	}
	if b.lookups == nil {
		b.lookups = map[string]*lookup{}
	}
	b.lookups[host] = next
	go func() {
		defer close(next.done)
		// The machine's resolver has time limits of its own.
		if next.ips, next.err = b.lookUp(context.Background(), host); next.err != nil {
			next.ips = next.stale
		}
	}()
	return next
}

func (b *book) dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := b.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return b.race(ctx, ips, port)
}

// race returns the first connection to any of a name's addresses. One that drops packets holds up the next only briefly.
func (b *book) race(ctx context.Context, ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won, failed := make(chan net.Conn), make(chan error, len(ips))
	try := func(ip string) {
		c, err := b.connect(ctx, "tcp", net.JoinHostPort(ip, port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case won <- c:
		case <-ctx.Done():
			failed <- errors.Join(ctx.Err(), c.Close())
		}
	}
	var failure error
	for begun, ended := 0, 0; ended < len(ips); {
		var next <-chan time.Time
		if begun < len(ips) {
			go try(ips[begun])
			begun, next = begun+1, time.After(stagger)
		}
		select {
		case c := <-won:
			return c, nil
		case err := <-failed:
			if ended++; failure == nil || timedOut(err) {
				failure = err
			}
		case <-next:
		}
	}
	return nil, failure
}

// timedOut reports whether an address was silent. That outranks another's refusal, which callers take for a dead process.
func timedOut(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}
