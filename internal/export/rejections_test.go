package export

import (
	"context"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// fakeFeed keeps the refusals from first to last.
type fakeFeed struct {
	v1.UnimplementedRejectionServiceServer
	name        string
	first, last uint64
}

func withFeed(name string, first, last uint64) *fakeEdge {
	return &fakeEdge{rejections: &fakeFeed{name: name, first: first, last: last}}
}

// ListRefused gives one at a time, as if the next were still held back.
func (f *fakeFeed) ListRefused(_ context.Context, r *v1.ListRefusedRequest) (*v1.ListRefusedResponse, error) {
	if r.Feed != f.name {
		r.After = 0
	}
	page := &v1.ListRefusedResponse{Feed: f.name, BeganAt: timestamppb.New(time.Now().AddDate(0, 0, -7)), Next: max(r.After, f.first-1), Latest: f.last}
	if page.Missed = page.Next - r.After; page.Next < f.last {
		page.Next++
		page.Refused = []*v1.Refused{{Number: page.Next, Id: "x", At: timestamppb.Now()}}
	}
	return page, nil
}

func TestMissingRejectionsAreToldToTheOperatorAndTheTarget(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(withFeed("A", 1, 2)))
	r.expect("")
	r.rejections = true
	r.check(r.run(withFeed("A", 1, 2)))
	r.expect("", "e0/rejected/A/1", "e0/rejected/A/2")
	r.fails(r.run(withFeed("A", 6, 6)), "were gone")
	r.expect("3 rejections are missing", "e0/rejected/A/3-5", "e0/rejected/A/6")
	if notice, _, _ := strings.Cut(r.out.String(), "\n"); !strings.Contains(notice, missingType) || !strings.Contains(notice, `"count":3`) {
		t.Errorf("the notice is %s", notice)
	}
	r.check(r.run(withFeed("B", 1, 1)))
	r.expect("rejections may be missing", "e0/rejected/A/end-B", "e0/rejected/B/1")
	r.check(r.run(withFeed("B", 1, 1)))
	r.expect("")
	r.fails(r.run(new(fakeEdge)), "upgrade it")
}

func TestANoticeDoesNotReachBackOverDaysInWhichNothingWasRefused(t *testing.T) {
	r := newTrial(t)
	r.rejections = true
	r.check(r.run(withFeed("A", 1, 0)))
	r.check(r.run(withFeed("B", 1, 0)))
	var notice struct{ Data struct{ Since time.Time } }
	r.check(json.Unmarshal(r.out.Bytes(), &notice))
	if ago := time.Since(notice.Data.Since); ago < clockDoubt || ago > time.Hour {
		t.Errorf("the notice begins %v ago", ago)
	}
}

func TestTheTimeInWhichAnEdgeRanAnEarlierReleaseIsSaidToBeMissing(t *testing.T) {
	r := newTrial(t)
	r.rejections = true
	r.fails(r.run(new(fakeEdge)), "upgrade it")
	r.check(r.run(withFeed("A", 1, 1)))
	r.expect("rejections may be missing", "e0/rejected/none/end-A", "e0/rejected/A/1")
}

func TestATargetThatForgetsGetsRejectionsAgain(t *testing.T) {
	from, to := map[string]place{"e0": {Sequence: 4}}, map[string]place{"e0": {Sequence: 4, Rejections: feedPlace{feedMark: feedMark{Feed: "A", After: 9}}}}
	s := storedState{Edges: to, Unsure: withProgress(nil, from, to, receipt{Sequence: 9})}
	if sure := s.surePlace("e0"); sure != from["e0"] {
		t.Errorf("the target is taken to have synced %+v", sure)
	}
}

func TestANoticeThatTellsOfMoreHasAnotherID(t *testing.T) {
	r := newTrial(t)
	r.rejections = true
	r.check(r.run(withFeed("A", 1, 0)))
	before, err := os.ReadFile(r.state)
	r.check(err)
	ids := map[string]bool{}
	for _, feed := range []string{"B", "B", "C"} {
		r.check(os.WriteFile(r.state, before, 0o600))
		r.check(r.run(withFeed(feed, 1, 0)))
		var notice struct{ ID string }
		r.check(json.Unmarshal(r.out.Bytes(), &notice))
		ids[notice.ID] = true
	}
	if len(ids) != 2 {
		t.Errorf("a notice, its repeat and a wider one have the ids %v", ids)
	}
}

func TestARetiredEdgesRejectionsGetOneNotice(t *testing.T) {
	r := newTrial(t)
	r.rejections = true
	r.check(r.run(withFeed("A", 1, 0), withFeed("B", 1, 1)))
	r.check(r.run(withFeed("A", 1, 0)))
	r.expect("rejections may be missing", "e1/rejected/B/end-retired")
	r.check(r.run(withFeed("A", 1, 0)))
	r.expect("")
}

func TestATargetThatHasLostEverythingIsToldOfTheFeedsThatHaveEnded(t *testing.T) {
	r := newTrial(t)
	r.rejections = true
	wipe := func() {
		state, err := OpenState(r.state)
		r.check(err)
		defer state.Close()
		target, err := OpenTarget(r.to, r.options)
		r.check(err)
		state.doubtAll()
		state.rewind()
		r.check(state.save(target))
	}
	r.check(r.run(withFeed("A", 1, 1)))
	wipe()
	r.check(r.run(withFeed("A", 1, 1)))
	r.expect("", "e0/rejected/A/1")
	r.check(r.run(withFeed("B", 1, 1)))
	wipe()
	r.check(r.run(withFeed("B", 1, 1)))
	r.expect("rejections may be missing", "e0/rejected/A/end-B", "e0/rejected/B/1")
}

func TestARejectionsDataIsAsTheAPIHasIt(t *testing.T) {
	refused := &v1.Refused{
		Number: 7, At: timestamppb.Now(), Call: "reserve", Id: "a\"\n", Tenant: "isp", Owner: "ü", Class: "tv", Path: "up", Links: []string{"a", "b"}, Kbps: 8000,
		Reason: v1.Reason_REASON_LINK_FULL, Link: "b", FullClass: "tv", Advisory: true,
	}
	c := newEncoder("c", "e0")
	event := c.rejected(&v1.ListRefusedResponse{Feed: "A", Refused: []*v1.Refused{refused}})[0]
	api, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(refused)
	var got struct {
		ID, Type, Subject, Tenant string
		Data                      map[string]any
	}
	var want map[string]any
	if err != nil || json.Unmarshal(event.JSON, &got) != nil || json.Unmarshal(api, &want) != nil || !reflect.DeepEqual(got.Data, want) {
		t.Errorf("the event is %s, and the API has %s", event.JSON, api)
	}
	if string(event.Key) != "c/"+got.ID || got.Type != rejectedType || got.Subject != "" || got.Tenant != "isp" {
		t.Errorf("%s is %s", event.Key, event.JSON)
	}
}
