package client

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

const (
	// A fleet asks for a newer directory so often, and when it has cause to, no more often than the second.
	askEvery, askAtMostEvery = 2 * time.Second, 200 * time.Millisecond
	// A node has askTimeout to answer, and after askOthersAfter others are asked beside it.
	askTimeout, askOthersAfter = 10 * time.Second, 250 * time.Millisecond
	// mostAsked bounds the nodes of the directory that one round asks, however many are dark.
	mostAsked = 15
	// startPatience is how long a fleet that knows a directory waits at its start for a newer one.
	startPatience = time.Second
	// idleConnection is how long a fleet keeps a connection that has no calls.
	idleConnection = time.Minute
)

var errNoSeed = errors.New("a fleet needs a seed, or a known directory")

// follower is what a fleet needs to keep its directory current.
type follower struct {
	seeds     []string
	wake      chan struct{}
	confirmed atomic.Pointer[time.Time]
}

// Refresh has the fleet ask for a newer directory soon. It does not wait.
func (f *Fleet) Refresh() {
	select {
	case f.follower.wake <- struct{}{}:
	default:
	}
}

// Confirmed is when a node last gave the directory, or said that it has none newer. It is zero if none has.
func (f *Fleet) Confirmed() time.Time { return *f.follower.confirmed.Load() }

func (f *Fleet) firstDirectory(ctx context.Context, seeds []string) error {
	f.follower.wake = make(chan struct{}, 1)
	f.follower.confirmed.Store(new(time.Time))
	for _, seed := range seeds {
		u, err := ParseAddress(seed)
		if err != nil {
			return err
		}
		f.follower.seeds = append(f.follower.seeds, u.String())
	}
	var first *Directory
	var err error
	if f.options.Known == nil {
		first, err = f.hear(ctx)
		f.follower.confirmed.Store(new(time.Now()))
	} else {
		first, err = NewDirectory(f.options.Known)
	}
	if err != nil {
		return err
	}
	f.options.Known = nil // It takes megabytes in a large fleet.
	f.adopt(first)
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	_ = f.askAround(ctx) // The next round reports it.
	return nil
}

// follow keeps the directory current until the fleet is closed.
func (f *Fleet) follow() {
	failing := false
	for sleep(f.open, askAtMostEvery) {
		select {
		case <-time.After(askEvery - askAtMostEvery):
		case <-f.follower.wake:
		case <-f.open.Done():
			return
		}
		err := f.askAround(f.open)
		switch {
		case f.open.Err() != nil:
		case err != nil && !failing:
			f.options.Log.Warn("going on with the last topology", "version", f.Directory().version, "error", err)
		case err == nil && failing:
			f.options.Log.Info("following the topology again", "version", f.Directory().version)
		}
		failing = err != nil
	}
}

// sources draws the nodes for one round. They differ each time, since any one may be cut off with an old topology.
func (f *Fleet) sources(d *Directory) []*Node {
	var nodes []*Node
	strangers := slices.Clone(f.follower.seeds)
	if d != nil {
		nodes = someOf(d.speakers, mostAsked)
		// A seed that the directory lists counts only as what it is listed as. Any other must pass checkSource.
		for _, n := range d.byID {
			strangers = slices.DeleteFunc(strangers, func(seed string) bool { return seed == n.URL || n.Standby != nil && seed == n.Standby.URL })
		}
	}
	for _, i := range rand.Perm(len(strangers)) {
		nodes = append(nodes, &Node{URL: strangers[i]})
	}
	return nodes
}

// someOf draws at most so many nodes.
func someOf(nodes []*Node, most int) (drawn []*Node) {
	for _, i := range rand.Perm(len(nodes))[:min(len(nodes), most)] {
		drawn = append(drawn, nodes[i])
	}
	return drawn
}

// askAround is one round. It adopts the directory of the first node that answers and may speak, if that is newer.
func (f *Fleet) askAround(ctx context.Context) error {
	have := f.Directory()
	newer, err := f.firstAnswer(ctx, f.sources(have), have)
	if err != nil && have != nil {
		if moved := f.movedMachines(ctx, have); len(moved) > 0 {
			newer, err = f.firstAnswer(ctx, moved, have)
		}
	}
	if err != nil {
		return err
	}
	f.follower.confirmed.Store(new(time.Now()))
	if newer != nil {
		f.adopt(newer)
		f.options.Log.Info("new topology", "version", newer.version, "edges", len(newer.edges))
	}
	return nil
}

// firstAnswer is ask for whichever node answers first. It asks one node, the next as soon as one fails,
// and twice as many whenever all that were asked are slow.
func (f *Fleet) firstAnswer(ctx context.Context, unasked []*Node, have *Directory) (*Directory, error) {
	type outcome struct {
		newer *Directory
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, waiting := make(chan outcome, len(unasked)), 0
	failure := errNoSeed
	for more := 1; waiting+len(unasked) > 0; {
		more = min(more, len(unasked))
		for _, n := range unasked[:more] {
			go func() {
				newer, err := f.ask(ctx, n, have)
				if err != nil {
					err = noDirectoryFrom(n, err)
				}
				outcomes <- outcome{newer, err}
			}()
		}
		unasked, waiting = unasked[more:], waiting+more
		select {
		case <-time.After(askOthersAfter):
			more = waiting
		case o := <-outcomes:
			if o.err == nil {
				return o.newer, nil
			}
			failure, waiting, more = o.err, waiting-1, 1
		}
	}
	return nil, failure
}

func noDirectoryFrom(n *Node, cause error) error {
	return status.Errorf(status.Code(cause), "no node gives the directory; %s: %s", n.URL, status.Convert(cause).Message())
}

// ask returns a node's directory, or none if it has none newer.
func (f *Fleet) ask(ctx context.Context, n *Node, have *Directory) (*Directory, error) {
	answer, _, err := f.fetch(ctx, n, have)
	if answer == nil {
		return nil, err
	}
	index, err := NewDirectory(answer)
	if err != nil || !have.isOlderThan(index) {
		return nil, err
	}
	return index, nil
}

// fetch returns what a node answers, and its certificate if it has one. Only a caller that has a directory may get none.
func (f *Fleet) fetch(ctx context.Context, n *Node, have *Directory) (_ *v1.Directory, leaf *x509.Certificate, _ error) {
	options, request := f.optionsFor(n), new(v1.GetDirectoryRequest)
	if have != nil {
		request.Generation, request.Version = have.generation, have.version
		options.TLS = alsoChecking(options.TLS, func(leaf *x509.Certificate) error { return have.checkSource(n, leaf) })
	}
	conn, err := f.connectWith(n, options)
	if err != nil {
		return nil, nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var server peer.Peer
	answer, err := v1.NewDirectoryServiceClient(conn).GetDirectory(ctx, request, grpc.Peer(&server))
	switch {
	case err != nil:
		return nil, nil, err
	case have != nil && answer.Cluster != have.cluster:
		return nil, nil, errors.New("it belongs to another cluster")
	case have == nil && answer.Directory == nil:
		return nil, nil, errors.New("it gave no directory")
	}
	if secured, ok := server.AuthInfo.(credentials.TLSInfo); ok {
		leaf = secured.State.PeerCertificates[0]
	}
	return answer.Directory, leaf, nil
}
