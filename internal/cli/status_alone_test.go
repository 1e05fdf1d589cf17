package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func TestStatusSaysWhyAnEdgeAdmitsNoNewIds(t *testing.T) {
	until := timestamppb.New(time.Now().Add(time.Hour))
	minute, backups := timestamppb.New(time.Now().Add(time.Minute)), []*v1.Backup{{Edge: "e1"}}
	for want, e := range map[string]*v1.GetEdgeResponse{
		"After a mere power loss, run 'headroom fence end e0 --keep-restored'": {NoNewIdsUntil: until},
		"no other node can say that its disk is current":                       {NoNewIdsUntil: until, Backups: backups},
		"It admits nothing new until":                                          {NoNewIdsUntil: timestamppb.New(until.AsTime().Add(time.Second))}, // The dead minute outlasts the doubt.
		"it may have lost releases":                                            {NoNewIdsUntil: minute, Backups: backups},
	} {
		var out strings.Builder
		e.Id, e.DoubtUntil = "e0", until
		printRecovery(&out, e)
		if !strings.Contains(out.String(), want) {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
}

func TestStatusSaysThatRenewalsGoOnOnlyOfAnEdgeThatIsReady(t *testing.T) {
	until := timestamppb.New(time.Now().Add(time.Hour))
	for _, doubt := range []*timestamppb.Timestamp{nil, until} {
		for _, ready := range []bool{false, true} {
			var out strings.Builder
			printRecovery(&out, &v1.GetEdgeResponse{Id: "e0", Ready: ready, NoNewIdsUntil: until, DoubtUntil: doubt})
			if strings.Contains(out.String(), "Renewals go on") != ready {
				t.Errorf("it is %v that the edge is ready, and status says:\n%s", ready, &out)
			}
		}
	}
}
