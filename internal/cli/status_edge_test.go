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
		"'headroom fence end e0' gives it back sooner":             {FencedUntil: until, DoubtUntil: until},
		"A refounding has fenced its old quota":                    {FencedUntil: until},
		"It admits nothing on 2 of its 3 paths":                    {FencedPaths: 2, Paths: 3},
		"Power up or reconnect e1. Otherwise 'headroom attest e0'": {AwaitedBackups: []string{"e1"}},
		"rejects a new Reserve that has no madeAt":                 {DatesWantedUntil: until},
		"that command needs --never-again":                         {FencedUntil: until, Fences: []*v1.Fence{{LeasedUntil: until}}},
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

func TestAnEdgesStatusSaysOnlyWhatIsSo(t *testing.T) {
	const notSaving = "the disk is not saving"
	for name, c := range map[string]struct {
		edge  *v1.GetEdgeResponse
		says  string
		omits []string
	}{
		"it waits for home": {
			&v1.GetEdgeResponse{AwaitedHome: "s1"}, "leader of steward s1", []string{"Its start", "Reservations", "Backups", "LINK"},
		},
		"it has not heard the time": {
			&v1.GetEdgeResponse{AwaitedHome: "s1"}, "leader of steward s1", []string{"Its clock"},
		},
		"its peers dispute its time": {
			&v1.GetEdgeResponse{ClockSuspect: true}, "Its clock is not confirmed", nil,
		},
		"it keeps what has expired": {
			&v1.GetEdgeResponse{Ready: true, Overdue: &v1.Overdue{Reservations: 3, Kbps: 8e6}}, "Past their expiries: 3, which keep up to 8Gbps", nil,
		},
		"it waits for a backup": {
			&v1.GetEdgeResponse{Verdict: "the disk is empty", AwaitedBackups: []string{"e1"}}, "Its start: the disk is empty", []string{"Reservations", "Backups"},
		},
		"it has its log, and waits for another steward": {
			&v1.GetEdgeResponse{Proof: "closed", Reservations: 3, Backups: []*v1.Backup{{Edge: "e1"}}}, "Reservations: 3", nil,
		},
		"it cannot save a new topology": {
			&v1.GetEdgeResponse{Ready: true, DiskStalled: true, WhyItAdmitsNothing: notSaving}, "Its disk is not saving", []string{"is fenced", "is ready", "copy_size"},
		},
		"its log has reached copy_size": {
			&v1.GetEdgeResponse{Ready: true, LogFull: true}, "copy_size", []string{"not saving", "confirms nothing", "Add space"},
		},
		"its log has filled its disk": {
			&v1.GetEdgeResponse{Ready: true, DiskStalled: true}, "Add space", []string{"not saving", "confirms nothing", "copy_size"},
		},
		"it is fenced in": {
			&v1.GetEdgeResponse{Ready: true, WhyItAdmitsNothing: "fenced"}, "is fenced", nil,
		},
		"it is alone, with no room beside its fence": {
			&v1.GetEdgeResponse{Ready: true, NoNewIdsUntil: timestamppb.Now(), Restored: 1}, "only where a link has room", nil,
		},
	} {
		var out strings.Builder
		c.edge.ClockTrusted = true
		if err := printEdge(&out, c.edge); err != nil || !strings.Contains(out.String(), c.says) {
			t.Errorf("%s: %v: want %q in:\n%s", name, err, c.says, &out)
		}
		for _, text := range c.omits {
			if strings.Contains(out.String(), text) {
				t.Errorf("%s: it says %q:\n%s", name, text, &out)
			}
		}
	}
}

func TestALinkThatIsSpentAloneIsNotSaidToAdmitNothing(t *testing.T) {
	if state := shareState(&v1.Share{CutOff: true, Horizon: timestamppb.Now()}); !strings.HasPrefix(state, "cut off: admits only from slack") {
		t.Errorf("within the lease it is %q", state)
	}
	if state := shareState(&v1.Share{CutOff: true}); state != "catching up: admits nothing" {
		t.Errorf("past the lease it is %q", state)
	}
}
