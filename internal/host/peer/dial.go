package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"headroom/internal/host/names"
)

// dial makes one attempt to connect. It gives way if the other node connects first, even while it waits
// in the queue: the messages behind it must not wait for a dial that is no longer needed.
func (l *link) dial() {
	if time.Since(l.lastDial) > staleAfter {
		l.dialPause = 0
	}
	select {
	case <-l.connected:
		return
	case <-l.t.ctx.Done():
		return
	case <-time.After(l.dialPause - time.Since(l.lastDial)):
	}
	l.lastDial, l.dialPause = time.Now(), min(max(2*l.dialPause, firstRedial), redialEvery)

	book := l.t.addresses.Load()
	addresses := book.of(l.peer)
	if len(addresses) == 0 {
		l.failCalls(errors.New("its address is not known yet"))
		return
	}
	done := make(chan error, len(addresses))
	ctx, cancel := context.WithTimeout(l.t.ctx, connectTimeout)
	defer cancel()
	for _, address := range addresses {
		go func() { done <- l.connect(ctx, address) }()
	}
	again := time.NewTicker(deadInHandshake)
	defer again.Stop()
	for failures := []error(nil); ; {
		select {
		case <-l.connected:
			return
		case <-again.C:
			for _, address := range addresses {
				go l.connectBriefly(address)
			}
		case <-book.replaced:
			if book = l.t.addresses.Load(); !slices.Equal(book.of(l.peer), addresses) {
				l.dialPause = 0
				return
			}
		case err := <-done:
			if err == nil || l.t.ctx.Err() != nil {
				return
			}
			if failures = append(failures, err); len(failures) == len(addresses) {
				l.dialFailed(errors.Join(failures...))
				l.seek(book)
				return
			}
		}
	}
}

func (l *link) failCalls(err error) {
	if l.role == roleMain {
		l.t.calls.fail(l.peer, err)
	}
}

func (l *link) dialFailed(err error) {
	if l.role != roleMain { // Shipments have the main link.
		return
	}
	l.t.calls.fail(l.peer, err)
	if errors.Is(err, syscall.ECONNREFUSED) && (l.raft.Load() || l.t.isPartner(l.peer)) {
		l.reportHangUp()
	}
	level := slog.LevelInfo
	if errors.Is(err, ErrOtherRelease) {
		level = slog.LevelWarn
	}
	// A node that was down may come back on another release, which deserves a line of its own.
	if l.down.Swap(true) && level == l.loggedAt {
		return
	}
	l.loggedAt = level
	l.t.log.Log(l.t.ctx, level, "cannot reach a peer", "peer", l.t.name(l.peer), "error", err)
}

// awaitSlice holds back a step of dialling.
func (l *link) awaitSlice(r rank) {
	switch {
	case l.raft.Load():
	case l.t.isNeighbour(l.peer):
		l.t.queue.wait(rankNeighbour)
	case l.own.Load():
		l.t.queue.wait(rankOwn)
	default:
		l.t.queue.wait(r)
	}
}

// connectBriefly runs beside an attempt that has got no answer. That one goes on, since it may have its place in a busy
// node's queue. But it may as well have reached a proxy that will never forward it.
func (l *link) connectBriefly(address string) {
	ctx, cancel := context.WithTimeout(l.t.ctx, deadAfter)
	defer cancel()
	_ = l.connectWithin(ctx, address, deadInHandshake) // The patient attempt's failure is the one to report.
}

func (l *link) connect(ctx context.Context, address string) error {
	return l.connectWithin(ctx, address, handshakeTimeout)
}

// connectWithin heeds ctx only until the handshake begins. The other end may start to use a connection before
// this end has finished the handshake, so one that has begun is seen through.
func (l *link) connectWithin(ctx context.Context, address string, patience time.Duration) error {
	if l.awaitSlice(rankDial); ctx.Err() != nil {
		return ctx.Err()
	}
	raw, err := dialEagerly(ctx, address, func() { l.awaitSlice(rankDial) })
	if err != nil {
		return err
	}
	if l.awaitSlice(rankGreeting); ctx.Err() != nil {
		return errors.Join(ctx.Err(), raw.Close())
	}
	config := l.t.identity.DialConfig(l.peer)
	config.NextProtos = l.t.protocols()
	if l.raft.Load() || l.t.isNeighbour(l.peer) {
		config.NextProtos = append(config.NextProtos, fromNeighbour)
	}
	if l.role == roleLaneOut {
		config.NextProtos = append(config.NextProtos, asLane)
	}
	slicer := l.t.handshakes
	if l.raft.Load() {
		slicer = nil
	}
	// The certificate is asked for when only the handshake's last write is left.
	present, finishing := config.GetClientCertificate, false
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		l.adopting.RLock()
		finishing = true
		return present(request)
	}
	c, err := l.t.handshake(raw, nil, config, slicer, patience)
	if finishing {
		defer l.adopting.RUnlock()
	}
	if err != nil {
		_ = raw.Close()
		return err
	}
	l.adopt(c)
	return nil
}

// dialEagerly runs one patient attempt, which gets through a slow network, and beside it a
// series of short ones, which see a healed partition sooner than the kernel's back-off would.
func dialEagerly(ctx context.Context, address string, awaitSlice func()) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	attempt := func(patience context.Context, last bool) {
		c, err := names.Dial(patience, address)
		if err != nil && !last {
			return
		}
		select {
		case results <- result{c, err}:
		case <-ctx.Done():
			if c != nil {
				_ = c.Close()
			}
		}
	}
	go attempt(ctx, true)
	tick := time.NewTicker(redialEvery)
	defer tick.Stop()
	for {
		select {
		case r := <-results:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer from %s: %w", address, ctx.Err())
		case <-tick.C:
			go func() {
				awaitSlice() // Peers that died together are dialled together.
				brief, cancel := context.WithTimeout(ctx, redialEvery)
				defer cancel()
				attempt(brief, false)
			}()
		}
	}
}
