package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
)

const (
	greetPatience = 10 * time.Second

	// A member is greeted again after a pause that doubles from the first to the last.
	firstPause = 50 * time.Millisecond
	lastPause  = time.Second
)

// Await returns nil once the folder may be converted, since most members of its home speak this release's protocol.
// Until then the earlier release can come back. It answers handshakes meanwhile, so nodes that wait for each other
// all go on, and it calls tell whenever what it waits for has changed. The transport must not have been started.
func (f *Folder) Await(ctx context.Context, t *peer.Transport, l net.Listener, tell func(waiting string)) error {
	home, members, err := f.home()
	peers := eavesdropper{send: t.Send, home: wire.Group{Steward: home, Generation: f.Plan.Stewards[home].Generation}}
	t.Start(l, &peers)
	if err != nil {
		return err
	}
	var greeters sync.WaitGroup
	defer greeters.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, greetings := rollCall{}, make(chan greeting)
	alone := slices.Equal(members, []unit.NodeID{f.self})
	if alone {
		members = f.neighbours()
	}
	for _, id := range members {
		if id == f.self {
			call[id] = upgraded
			continue
		}
		call[id] = ungreeted
		greeters.Go(func() { greet(ctx, t, id, greetings) })
	}
	for told := ""; !call.suffices(peers.led.Load() || alone); {
		if waiting := f.describe(home, members, call, alone); waiting != told {
			told = waiting
			tell(waiting)
		}
		select {
		case g := <-greetings:
			call[g.member] = g.answer
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// neighbours are asked in place of the members where the node is its home's only one, and so always a majority.
func (f *Folder) neighbours() []unit.NodeID {
	const asked = 3
	others := slices.DeleteFunc(f.Plan.Unretired(), func(id unit.NodeID) bool { return id == f.self })
	return others[:min(len(others), asked)]
}

// answer is what the latest greeting has shown of a member.
type answer uint8

const (
	ungreeted answer = iota
	upgraded
	notUpgraded
	silent
)

type greeting struct {
	member unit.NodeID
	answer answer
}

func greet(ctx context.Context, t *peer.Transport, member unit.NodeID, greetings chan<- greeting) {
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		attempt, cancel := context.WithTimeout(ctx, greetPatience)
		g := greeting{member, silent}
		switch err := t.Greet(attempt, member); {
		case err == nil:
			g.answer = upgraded
		case errors.Is(err, peer.ErrOtherRelease):
			g.answer = notUpgraded
		}
		cancel()
		select {
		case greetings <- g:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

type rollCall map[unit.NodeID]answer

// suffices takes a steward that has a leader under this release for proof that the cluster has been upgraded, unless a member says otherwise.
// The members that a folder knows of may have been replaced long ago.
func (c rollCall) suffices(led bool) bool {
	count := map[answer]int{}
	for _, a := range c {
		count[a]++
	}
	return count[upgraded] > len(c)/2 || led && count[notUpgraded]+count[ungreeted] == 0
}

func (f *Folder) describe(home unit.StewardID, members []unit.NodeID, call rollCall, alone bool) string {
	words := [...]string{ungreeted: "is being asked", upgraded: "runs it", notUpgraded: "runs an earlier one", silent: "does not answer"}
	var each []string
	for _, id := range members {
		each = append(each, f.Plan.Nodes[id].Name+" "+words[call[id]])
	}
	awaited := "most members of steward " + f.Plan.Stewards[home].Name
	if alone {
		awaited = "the other nodes"
	}
	waiting := fmt.Sprintf("%s to run this release: %s", awaited, strings.Join(each, ", "))
	if !slices.Contains(slices.Collect(maps.Values(call)), notUpgraded) {
		return waiting
	}
	waiting += fmt.Sprintf(". This release joins no running cluster below feature version %d, so stop every node and start them all on it", plan.SupportedFeatures-1)
	if f.unfinished {
		waiting += ", or else start this one on its earlier release, and upgrade the cluster one release at a time"
	}
	return waiting
}

// eavesdropper is a peer.Handler that finds out whether a steward has had a leader under this release.
// That a peer runs shows nothing, since one with an empty folder waits for nobody.
type eavesdropper struct {
	send func(unit.NodeID, wire.Message)
	home wire.Group
	led  atomic.Bool
}

func (e *eavesdropper) Receive(from unit.NodeID, batch []wire.Message) {
	for _, m := range batch {
		switch m := m.(type) {
		case *wire.Bundle:
			e.Receive(from, m.Parts)
		case *wire.Ping:
			e.send(from, &wire.Hello{Group: e.home})
		case *wire.Redirect, *wire.Standing, *wire.RaftInvite, *wire.Seal, *wire.Ship: // An edge seals and ships only with a number from its home.
			e.led.Store(true)
		}
	}
}

func (*eavesdropper) ServePeer(context.Context, unit.NodeID, []byte) ([]byte, error) {
	return nil, errors.New("it is waiting to convert the folder of an earlier release")
}
