package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// stubHalf is a server whose node leads when a test says so.
type stubHalf struct {
	*fixture
	lead *Lead
}

func startPair(t *testing.T) (own, standby stubHalf) {
	t.Helper()
	own.lead, standby.lead = new(Lead), new(Lead)
	own.fixture, standby.fixture = start(t, Config{Lead: own.lead}), start(t, Config{Lead: standby.lead})
	id := unit.NodeID(len(own.node.Plan().Nodes))
	for _, h := range []stubHalf{own, standby} {
		h.node.changePlan(func(p *plan.Plan) {
			p.Nodes[0].Standby, p.Nodes[0].APIAddr = &id, strings.TrimPrefix(own.url, "http://")
			p.Nodes = append(p.Nodes, plan.Node{Name: "standby", StandbyOf: new(unit.NodeID(0)), APIAddr: strings.TrimPrefix(standby.url, "http://")})
		})
		h.standBy()
	}
	standby.node.self.Store(uint32(id))
	return own, standby
}

func (h stubHalf) takeOver(run unit.RunNumber) {
	h.node.answerWith(nil)
	h.lead.Set(Claim{Run: run})
}

func (h stubHalf) handOver(to stubHalf, run unit.RunNumber) {
	h.lead.Set(Claim{})
	to.node.answerWith(nil)
	to.lead.Set(Claim{Run: run, HandedOver: true})
}

func (h stubHalf) standBy() {
	h.node.answerWith(func(call.Request) call.Answer { return call.Answer{Outcome: call.NotLeader} })
	h.lead.Set(Claim{})
}

func (h stubHalf) connect(o client.Options) *client.Client {
	h.t.Helper()
	c, err := client.New(h.url, o)
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { _ = c.Close() })
	return c
}

func wanted(id string) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "iptv", Kbps: 1, Ttl: durationpb.New(time.Minute)}
}

func TestAClientLeavesALeaderThatHangsForOneWithALaterRun(t *testing.T) {
	own, standby := startPair(t)
	standby.takeOver(2)
	c := own.connect(client.Options{Edge: own.node.Plan().Nodes[0].Name, Patience: time.Minute})
	if _, err := c.Reserve(t.Context(), wanted("found")); err != nil {
		t.Fatalf("a client that knew only the half that stands by got %v", err)
	}

	standby.node.stall()
	outcome := make(chan error)
	go func() {
		_, err := c.Admission.Reserve(t.Context(), wanted("hung"))
		outcome <- err
	}()
	standby.node.await(2)
	own.takeOver(3) // The other still claims to lead.
	if err := <-outcome; !errors.Is(err, client.ErrLeadPassed) || !client.MayHaveTakenEffect(err) {
		t.Errorf("the unanswered call gave %v", err)
	}
	if _, err := c.Admission.Reserve(t.Context(), wanted("after")); err != nil {
		t.Error(err)
	}
	if slices.ContainsFunc(own.node.await(0), func(r call.Request) bool { return r.ID == "hung" }) {
		t.Error("a single attempt that may have taken effect was sent again")
	}
}

func TestALeaderThatHandsOverHasTimeForItsLastCalls(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	line, err := client.NewLine(own.url, client.Options{Standby: standby.url})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	defer line.Hold()()
	for !line.Lead().Confirmed() {
		time.Sleep(time.Millisecond)
	}
	old := line.Lead()
	standby.lead.Set(Claim{Run: 2, HandedOver: true}) // The old leader's own word is late.
	for line.Lead() == old {
		time.Sleep(time.Millisecond)
	}
	select {
	case <-old.Context().Done():
		t.Error("its calls were given up")
	case <-time.After(300 * time.Millisecond):
	}
}

func TestAStreamOutlastsAHandOverWithItsOrder(t *testing.T) {
	const operations, lastTaken, invalid, apart = 2000, 700, 720, 710
	own, standby := startPair(t)
	own.takeOver(1)
	taken := 0
	own.node.answerWith(func(r call.Request) call.Answer {
		if taken++; taken == lastTaken+1 {
			own.handOver(standby, 2)
		}
		if taken > lastTaken {
			return call.Answer{Outcome: call.NotLeader}
		}
		return call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: r.ID}}
	})
	stream, err := own.connect(client.Options{}).Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var answered []int
	var resent []string
	for i := range operations {
		r := wanted(fmt.Sprint(i))
		switch i {
		case invalid: // The API refuses it by itself, amid those that are sent again.
			r.Ttl = nil
		case apart:
			r.Wait = durationpb.New(time.Second)
		}
		if i >= lastTaken && i != invalid {
			resent = append(resent, r.Id)
		}
		err = errors.Join(err, stream.Submit(&v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}}, func(result *v1.Result, err error) {
			if answered = append(answered, i); err != nil || (result.GetAdmitted().GetId() == r.Id) == (i == invalid) {
				t.Errorf("operation %d got %v, %v", i, result, err)
			}
		}))
	}
	if err = errors.Join(err, stream.Close()); err != nil || len(answered) != operations {
		t.Fatalf("the stream gave %d results and %v", len(answered), err)
	}
	if !slices.IsSorted(slices.DeleteFunc(answered, func(i int) bool { return i == apart })) {
		t.Error("the results are out of order")
	}
	seen := slices.DeleteFunc(slices.Clone(standby.node.await(0)), func(r call.Request) bool { return r.ID == fmt.Sprint(invalid) })
	if !slices.EqualFunc(seen, resent, func(r call.Request, id string) bool { return r.ID == id }) {
		t.Errorf("the next leader got %d operations, and not the last %d in their order", len(seen), len(resent))
	}
}

func TestAHalfThatStandsByRefusesWholeCalls(t *testing.T) {
	own, _ := startPair(t)
	for method, body := range map[string]string{"Get": `{"id":"a"}`, "Batch": `{"operations":[{"release":{"id":"a"}},{"get":{"id":"a"}}]}`, "ListRejections": `{}`} {
		answer, err := own.http.Post(own.url+"/headroom.v1.AdmissionService/"+method, jsonType, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		if err := answer.Write(&text); err != nil || answer.StatusCode != http.StatusServiceUnavailable || !strings.Contains(text.String(), api.NotLeader) {
			t.Errorf("%s gave %s, %v", method, &text, err)
		}
		_ = answer.Body.Close()
	}
}

func TestABatchThatAHandOverCutsInTwoIsFinishedByTheNextLeader(t *testing.T) {
	reserve := func(id string) *v1.Operation { return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: wanted(id)}} }
	for released, finished := range map[string]bool{"other": true, "missed": false} {
		own, standby := startPair(t)
		own.takeOver(1)
		own.node.answerWith(func(r call.Request) call.Answer {
			if r.ID != "missed" || r.Op == call.Release {
				return call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: r.ID}}
			}
			own.handOver(standby, 2)
			return call.Answer{Outcome: call.NotLeader}
		})
		release := &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: released}}}
		answer, err := own.connect(client.Options{}).Admission.Batch(t.Context(), &v1.BatchRequest{Operations: []*v1.Operation{reserve("first"), reserve("missed"), release}})
		if err != nil || answer.Results[0].GetAdmitted().GetId() != "first" || (answer.Results[1].GetAdmitted().GetId() == "missed") != finished || len(standby.node.await(0)) > 1 {
			t.Errorf("a batch that ends by releasing %q got %v, %v", released, answer, err)
		}
	}
}

func TestAnEdgeWithoutAStandbyNeedNotBeAskedForOneTwice(t *testing.T) {
	lead := new(Lead)
	own := stubHalf{start(t, Config{Lead: lead}), lead}
	own.takeOver(1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if answer, err := own.connect(client.Options{}).Directory.GetLead(ctx, &v1.GetLeadRequest{Known: new(uint64(1))}); err == nil {
		t.Errorf("an edge with no news answered %v", answer)
	}
}

// An export that was away meanwhile must learn that the other half has refused ids too.
func TestAHalfThatLeadsAgainHasANewFeedOfRefusals(t *testing.T) {
	own, standby := startPair(t)
	c := own.connect(client.Options{})
	read := func(after *v1.ListRefusedResponse) *v1.ListRefusedResponse {
		page, err := c.Rejections.ListRefused(t.Context(), &v1.ListRefusedRequest{Feed: after.GetFeed(), After: after.GetNext()})
		if err != nil {
			t.Fatal(err)
		}
		return page
	}
	own.takeOver(1)
	first := read(nil)
	own.lead.Set(Claim{Run: 1})
	if same := read(first); same.Feed != first.Feed {
		t.Error("the feed has changed within one run")
	}
	own.handOver(standby, 2)
	standby.handOver(own, 3)
	if later := read(first); later.Feed == first.Feed {
		t.Error("nothing shows that the other half has led")
	}
}
