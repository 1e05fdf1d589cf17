package cli

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func TestAnEdgesStatusSaysWhatToDoIfItAdmitsNothing(t *testing.T) {
	until := timestamppb.Now()
	for want, e := range map[string]*v1.GetEdgeResponse{
		"After a mere power loss, run 'headroom fence end e0'":     {NoNewIdsUntil: until, Ready: true},
		"'headroom fence end e0' gives it back sooner":             {FencedUntil: until},
		"It admits nothing on 2 of its 3 paths":                    {FencedPaths: 2, Paths: 3},
		"Power up or reconnect e1. Otherwise 'headroom attest e0'": {AwaitedBackups: []string{"e1"}},
		"once it reaches a leader of steward s1":                   {AwaitedHome: "s1"},
	} {
		var out strings.Builder
		e.Id = "e0"
		if printRecovery(&out, e); !strings.Contains(out.String(), want) {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
}

func TestStatusSaysThatRenewalsGoOnOnlyOfAnEdgeThatIsReady(t *testing.T) {
	for _, ready := range []bool{false, true} {
		var out strings.Builder
		printRecovery(&out, &v1.GetEdgeResponse{Id: "e0", Ready: ready, NoNewIdsUntil: timestamppb.Now()})
		if strings.Contains(out.String(), "Renewals go on") != ready {
			t.Errorf("it is %v that the edge is ready, and status says:\n%s", ready, &out)
		}
	}
}
