package server

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/plan"
)

func follow(t *testing.T, first, second stubHalf) *client.Line {
	t.Helper()
	line, err := client.NewLine(first.url, client.Options{Standby: second.url})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = line.Close() })
	t.Cleanup(line.Hold())
	return line
}

func awaitLeader(t *testing.T, line *client.Line, h stubHalf) {
	t.Helper()
	for giveUp := time.Now().Add(20 * time.Second); line.Lead().Node().URL != h.url || !line.Lead().Confirmed(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("the line goes to %s, and not to %s", line.Lead().Node().URL, h.url)
		}
	}
}

// The other edge's standby even has the same id.
func TestALineStaysWithItsEdgeWhenAnAddressPassesToAnother(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	running := follow(t, own, standby)
	awaitLeader(t, running, own)

	standby.node.changePlan(func(p *plan.Plan) { p.Nodes[0].Name, p.Nodes[0].APIAddr = "other", "127.0.0.1:1" })
	standby.takeOver(9)
	late := follow(t, own, standby)
	time.Sleep(time.Second)
	awaitLeader(t, running, own)
	awaitLeader(t, late, own)
}

func TestALineLearnsWhereAGivenStandbyHasMoved(t *testing.T) {
	own, standby := startPair(t)
	_, moved := startPair(t)
	own.takeOver(1)
	line := follow(t, own, standby)
	standby.takeOver(2)
	awaitLeader(t, line, standby)
	standby.standBy()

	for _, h := range []stubHalf{own, moved} {
		h.node.changePlan(func(p *plan.Plan) {
			p.Nodes[0].APIAddr, p.Nodes[len(p.Nodes)-1].APIAddr = strings.TrimPrefix(own.url, "http://"), strings.TrimPrefix(moved.url, "http://")
		})
	}
	own.takeOver(3)
	moved.takeOver(4)
	awaitLeader(t, line, moved)
}

func TestOnlyTheLeaderRefusesATokenOrASubscriber(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	for name, h := range map[string]stubHalf{"leader": own, "standby": standby} {
		h.node.changePlan(func(p *plan.Plan) { p.Tenants = []plan.Tenant{{ID: "isp"}} })
		for _, o := range []client.Options{{Token: "issued-since"}, {Subscriber: netip.MustParseAddr("10.9.0.1")}} {
			if _, err := h.connect(o).Admission.Get(t.Context(), &v1.GetRequest{Id: "a"}); err == nil || api.IsNotLeader(err) != (h == standby) {
				t.Errorf("with %+v, the %s said %v", o, name, err)
			}
		}
	}
}

// The line has yet to hear who is at the address now, as after a time without calls.
func TestNoCallIsDecidedAtAnAddressThatHasJustPassedToAnotherEdge(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	line := follow(t, own, standby)
	awaitLeader(t, line, own)
	for own.standBy(); line.Lead().Confirmed(); {
		time.Sleep(time.Millisecond)
	}
	own.node.changePlan(func(p *plan.Plan) { p.Nodes[0].Name = "other" })
	own.node.answerWith(nil)
	if answer, err := v1.NewAdmissionServiceClient(line).Reserve(t.Context(), wanted("a")); err == nil {
		t.Errorf("the other edge has answered %v", answer)
	}
}

func TestAClientThatBeginsAtTheStandbyHearsWhyTheLeaderRefusesIt(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	for _, h := range []stubHalf{own, standby} {
		h.node.changePlan(func(p *plan.Plan) { p.Tenants = []plan.Tenant{{ID: "isp"}} })
	}
	for range 5 { // It matters which half is heard first.
		for _, o := range []client.Options{{Token: "revoked"}, {Subscriber: netip.MustParseAddr("10.9.0.1")}} {
			o.Standby = own.url
			if _, err := standby.connect(o).Get(t.Context(), "a"); err == nil || api.IsNotLeader(err) {
				t.Fatalf("with %+v, it got %v", o, err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			for _, err := range standby.connect(o).WatchEvents(ctx, "") {
				if err == nil || ctx.Err() != nil {
					t.Fatalf("with %+v, a watch got %v", o, err)
				}
			}
			cancel()
		}
	}
}

func TestALineFollowsATakeoverAfterItsSubscriberHasMoved(t *testing.T) {
	own, standby := startPair(t)
	serve := func(prefix string) {
		for _, h := range []stubHalf{own, standby} {
			h.node.changePlan(func(p *plan.Plan) { p.Nodes[0].Subscribers = plan.PackPrefixes(netip.MustParsePrefix(prefix)) })
		}
	}
	serve("10.9.0.0/16")
	own.takeOver(1)
	line, err := client.NewLine(own.url, client.Options{Standby: standby.url, Subscriber: netip.MustParseAddr("10.9.0.1")})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	defer line.Hold()()
	awaitLeader(t, line, own)
	serve("10.8.0.0/16")
	own.handOver(standby, 2)
	time.Sleep(time.Second) // The questions that were open have been answered, and asked again.
	awaitLeader(t, line, standby)
	standby.handOver(own, 3)
	awaitLeader(t, line, own)
}

// In the control its one address is the leader's.
func TestKnownIssueAClientThatKnowsOnlyTheStandbyIsNotToldThatItsTokenIsWrong(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	for _, h := range []stubHalf{own, standby} {
		h.node.changePlan(func(p *plan.Plan) { p.Tenants = []plan.Tenant{{ID: "isp"}} })
		if _, err := h.connect(client.Options{Token: "revoked"}).Get(t.Context(), "a"); err == nil || api.IsNotLeader(err) != (h == standby) {
			t.Errorf("it got %v", err)
		}
	}
}
