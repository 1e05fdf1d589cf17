package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

func TestBalanceShowsTheMachinesLoadAndLeavesAQuietClusterAlone(t *testing.T) {
	t.Parallel()
	s := startSiteOf(t, binary, withMachines(siteNetwork(2, trusted), 1, 2, 3))
	s.admit(victim, 20)
	out, err := headroom("balance", "--over", "1s", "--dir", s.dir)
	for _, want := range []string{"MESSAGES/S", "m1", "m2", "m3", "core-s1", "No change"} {
		if err != nil || !strings.Contains(out, want) {
			t.Fatalf("%v: no %q in\n%s", err, want, out)
		}
	}
}

// passAround has each northern edge in turn take most of the link, so that its steward is never idle.
func (s *site) passAround(until context.Context, northern int) {
	for turn := 0; until.Err() == nil; turn++ {
		edge, id := s.clients[fmt.Sprint("n", 1+turn%northern)].Admission, fmt.Sprint("turn-", turn)
		answer, err := edge.Reserve(s.t.Context(), &v1.ReserveRequest{Id: id, Path: "p", Kbps: 60 * viewerKbps, Ttl: durationpb.New(time.Minute), Wait: durationpb.New(time.Second)})
		if answer.GetAdmitted() != nil {
			_, err = edge.Release(s.t.Context(), &v1.ReleaseRequest{Id: id})
		}
		if err != nil {
			s.t.Error(err)
			return
		}
	}
}

func TestBalanceSplitsABusyLinkThatOneEdgeCanStillFill(t *testing.T) {
	t.Parallel()
	s := startSiteOf(t, binary, withMachines(siteNetwork(4, trusted), 1, 2, 3, 4, 5))
	s.admit(victim, 10)
	s.admit("n4", 10)
	var calls sync.WaitGroup
	busy, stop := context.WithCancel(t.Context())
	calls.Go(func() { s.passAround(busy, 4) })
	out, err := headroom("balance", "--over", "2s", "--above", "1", "--dir", s.dir)
	stop()
	calls.Wait()
	// Whether the root keeps a block depends on how much else its machine was measured to send.
	split := regexp.MustCompile(`link shared: dealt by north-s1 -> \w+-s\d+, \w+-s\d+`)
	if err != nil || !split.MatchString(out) {
		t.Fatalf("%v:\n%s", err, out)
	}
	s.admit(rival, 10)
	s.doAll(workload.Kill, "m1", "m2", "m3", "m4", "m5", "n4")
	s.restart("m1", "m2", "m3", "m4", "m5", "n4")
	s.nothingLost()
	s.fillsUp("n4")
	s.press(victim, rival, "n3", "n4")
}
