package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// addStandby has a program give the first edge a standby, which it returns.
func (f *fleet) addStandby(program string) *host {
	n := spareAddresses(f.t, 1)[0]
	h := &host{name: "n0b", dir: filepath.Join(f.dir, "nodes", "n0b"), api: "http://" + n.APIAddr}
	f.topology = strings.Replace(f.topology, "{id: n0,", fmt.Sprintf("{id: n0, standby: {id: n0b, peer: %q, api: %q},", n.PeerAddr, n.APIAddr), 1)
	f.command(program, "apply", writeFile(f.t, f.topology), "--yes")
	f.start(program, h)
	return h
}

// Each release takes over from the other, and fills the other's log, with crashes in between.
func TestAPairRollsForwardAndBack(t *testing.T) {
	t.Parallel()
	base := buildLastRelease(t)
	f := startFleet(t, base)
	leader, standby := f.edges[0], f.addStandby(base)
	edge := connect(t, leader.api, client.Options{Standby: standby.api, Patience: hung})
	admitted := 0
	expectAll := func(leads *host) {
		t.Helper()
		eventually(t, func() error {
			state, err := edge.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
			pair := state.GetPair()
			return errors.Join(err, unless(pair.GetPaired() && pair.GetLeader() == leads.name && len(state.Fences) == 0, "the edge has %v, and the fences %v", pair, state.GetFences()))
		})
		for i := range admitted {
			if found, err := edge.Get(t.Context(), fmt.Sprint("call-", i)); err != nil || found.Unconfirmed {
				t.Fatalf("call %d reads as %v: %v", i, found, err)
			}
		}
	}
	takeOver := func(returnsOn string) {
		t.Helper()
		for range 20 {
			_, err := edge.Reserve(t.Context(), &v1.ReserveRequest{
				Id: fmt.Sprint("call-", admitted), Path: "wide", Kbps: viewerKbps, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(time.Second),
			})
			check(t, err)
			admitted++
		}
		_ = leader.process.stop(syscall.SIGKILL)
		leader, standby = standby, leader
		f.awaitServing(leader)
		f.start(returnsOn, standby)
		expectAll(leader)
	}

	expectAll(leader)
	for _, returnsOn := range []string{binary, base, base, binary, binary} {
		takeOver(returnsOn)
	}
	for _, h := range f.all()[1:] {
		f.stop(h)
		f.start(binary, h)
		f.awaitServing(h)
	}
	eventually(t, func() error { return errorOf(f.try(binary, "finish-upgrade")) })
	expectAll(leader)
	takeOver(binary)
	takeOver(binary)
}
