package export

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

// fakeEdge has some events, of which it gives two at a time.
type fakeEdge struct {
	v1.UnimplementedAdmissionServiceServer
	v1.UnimplementedStatusServiceServer
	rejections  v1.RejectionServiceServer
	first, last uint64
	version     uint32
	refusal     error
	unnumbered  bool
	standby     bool
	tail        *v1.Gap
	hear        func(*v1.ReportExportRequest) error
}

func (e *fakeEdge) ListEvents(_ context.Context, r *v1.ListEventsRequest) (*v1.ListEventsResponse, error) {
	cursor, _ := call.ParseEventCursor(r.After)
	page, next := new(v1.ListEventsResponse), max(cursor.Next, 1)
	if next < e.first {
		page.Gaps, next = []*v1.Gap{{Kind: v1.GapKind_GAP_KIND_NOT_KEPT, First: next, Last: e.first - 1}}, e.first
	}
	if e.tail != nil && e.tail.First <= next && next <= e.tail.Last {
		page.Gaps, next = append(page.Gaps, e.tail), e.tail.Last+1
	}
	for ; next <= e.last && len(page.Events) < 2; next++ {
		page.Events = append(page.Events, &v1.Event{Sequence: next})
	}
	if e.unnumbered {
		page.Events[0].Sequence = 0
	}
	page.Next, page.CaughtUp = call.EventCursor{Stream: 1, Next: next}.String(), next > e.last
	return page, e.refusal
}

func (e *fakeEdge) GetEdge(context.Context, *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	return &v1.GetEdgeResponse{PlanVersion: e.version}, nil
}

func (e *fakeEdge) ReportExport(_ context.Context, r *v1.ReportExportRequest) (_ *v1.ReportExportResponse, err error) {
	if e.hear != nil {
		err = e.hear(r)
	}
	return &v1.ReportExportResponse{Standby: e.standby}, err
}

// trial runs exports with Once, on one state file.
type trial struct {
	*testing.T
	cluster, state, to string
	options            TargetOptions
	patience           time.Duration
	olderNodes         bool
	rejections         bool
	out, told          bytes.Buffer
}

func newTrial(t *testing.T) *trial {
	r := &trial{T: t, cluster: "c", state: filepath.Join(t.TempDir(), "state.json"), to: "-"}
	r.options.Stdout = &r.out
	return r
}

func (r *trial) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *trial) run(edges ...*fakeEdge) error {
	r.out.Reset()
	r.told.Reset()
	directory := &v1.Directory{Cluster: r.cluster, Version: 1, ListsAbandonedEdges: !r.olderNodes}
	for i, e := range edges {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		r.check(err)
		s := grpc.NewServer()
		v1.RegisterAdmissionServiceServer(s, e)
		v1.RegisterStatusServiceServer(s, e)
		if e.rejections != nil {
			v1.RegisterRejectionServiceServer(s, e.rejections)
		}
		go func() { _ = s.Serve(l) }()
		defer s.Stop()
		directory.Nodes = append(directory.Nodes, &v1.DirectoryNode{Id: fmt.Sprint("e", i), Url: "http://" + l.Addr().String()})
	}
	fleet, err := client.NewFleet(r.Context(), nil, client.FleetOptions{Known: directory})
	r.check(err)
	defer fleet.Close()
	to, err := OpenTarget(r.to, r.options)
	r.check(err)
	defer to.Close()
	state, err := OpenState(r.state)
	if err != nil {
		return err
	}
	defer state.Close()
	return Run(r.Context(), Config{Fleet: fleet, Target: to, State: state, Log: slog.New(slog.NewTextHandler(&r.told, nil)), Rejections: r.rejections, Once: true, Patience: r.patience})
}

func (r *trial) fails(err error, saying string) {
	if r.Helper(); err == nil || !strings.Contains(err.Error(), saying) {
		r.Errorf("the export ends with %v, and not with %q", err, saying)
	}
}

func (r *trial) expect(told string, ids ...string) {
	r.Helper()
	var got []string
	for line := range bytes.Lines(r.out.Bytes()) {
		var e struct{ ID string }
		r.check(json.Unmarshal(line, &e))
		got = append(got, e.ID)
	}
	if !slices.Equal(got, ids) || !strings.Contains(r.told.String(), told) {
		r.Errorf("the export gives %v and says %q; want %v and %q", got, r.told.String(), ids, told)
	}
}

func TestAGapIsToldAndFailsOneRun(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(&fakeEdge{first: 3, last: 5}))
	r.expect("events 1 to 2", "e0/3", "e0/4", "e0/5")
	r.fails(r.run(&fakeEdge{first: 9, last: 9}), "were gone")
	r.expect("events 6 to 8", "e0/9")
	r.check(r.run(&fakeEdge{first: 9, last: 10}))
	r.expect("", "e0/10")
}

func TestOnceFailsUnlessItHasCaughtUp(t *testing.T) {
	r := newTrial(t)
	r.fails(r.run(&fakeEdge{last: 1, refusal: status.Error(codes.Unavailable, "down")}, &fakeEdge{last: 1}), "1 of 2 edges (e0)")
	r.expect("", "e1/1")
	r.fails(r.run(&fakeEdge{last: 1}, &fakeEdge{last: 1, version: 2}), "may lack edges")
	r.expect("", "e0/1")
	r.check(r.run(&fakeEdge{last: 1}))
	r.expect("retired, which may leave a gap if it was dead or its events were abandoned\" edge=e1 last_sequence=1")
	r.fails(r.run(&fakeEdge{last: 2, unnumbered: true}), "upgrade it")
	r.expect("")
	r.patience = time.Hour
	r.fails(r.run(&fakeEdge{refusal: status.Error(codes.Unauthenticated, "revoked")}), "refuses the credential: revoked")
}

func TestAStateFileThatCannotBeUsedIsNamedAndLeftAlone(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(&fakeEdge{last: 1}))
	sound, err := os.ReadFile(r.state)
	r.check(err)
	for text, saying := range map[string]string{
		string(sound[:len(sound)/2]):                      "is damaged",
		strings.Repeat("\x00", 99):                        "is damaged",
		`{"cluster": "c"}`:                                "is not an export's",
		strings.Replace(string(sound), "0001", "", 1):     "is damaged",
		strings.Replace(string(sound), `"c"`, `"d"`, 1):   "another cluster",
		strings.Replace(string(sound), `": 1`, `": 2`, 1): "later release",
	} {
		r.check(os.WriteFile(r.state, []byte(text), 0o600))
		r.fails(r.run(&fakeEdge{last: 2}), saying)
		if left, _ := os.ReadFile(r.state); string(left) != text || r.out.Len() > 0 {
			t.Errorf("after %q the file has %q, and the output %q", text, left, r.out.String())
		}
	}
	r.check(os.WriteFile(r.state, []byte("\uFEFF"+strings.ReplaceAll(string(sound), "\n", "\r\n")), 0o600))
	r.check(r.run(&fakeEdge{last: 2}))
	r.expect("", "e0/2")

	other, err := OpenState(r.state)
	r.check(err)
	defer other.Close()
	r.check(os.Symlink(r.state, r.state+"2"))
	r.state += "2"
	r.fails(r.run(&fakeEdge{}), "in use by another export")
	r.state = t.TempDir()
	r.fails(r.run(&fakeEdge{}), "not a regular file")
}

func TestATornLineTakesNoOtherWithIt(t *testing.T) {
	r, path := newTrial(t), filepath.Join(t.TempDir(), "events.jsonl")
	r.check(os.WriteFile(path, []byte(`{"spec`), 0o600))
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	r.check(err)
	r.options.Stdout = out
	r.check(r.run(&fakeEdge{last: 1}))
	r.check(r.run(&fakeEdge{last: 2}))
	r.check(out.Close())
	r.fails(r.run(&fakeEdge{last: 3}), "does not take the events")
	text, err := os.ReadFile(path)
	r.check(err)
	r.out.Write(bytes.TrimPrefix(text, []byte("{\"spec\n")))
	r.expect("", "e0/1", "e0/2")
	r.options.Stdout = &r.out
	r.check(r.run(&fakeEdge{last: 3}))
	r.expect("", "e0/3")
}

func TestAFullPipeHoldsUpNoInterrupt(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		_, _ = reader.Read(make([]byte, 1))
		interrupt()
	}()
	if taken, err := newLines(writer).Deliver(ctx, []Event{{JSON: []byte("{}")}}); taken > 0 || err == nil {
		t.Errorf("it has taken %d events, with %v", taken, err)
	}
}

func TestAWebhookGetsEveryEventInOrderThroughItsFailures(t *testing.T) {
	for batch, media := range map[int]string{0: eventMedia, 2: batchMedia} {
		r := newTrial(t)
		var mu sync.Mutex
		answers := []int{200, 500, 302, 202, 400, 429, 204, 410}
		hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			answer := append(answers, http.StatusOK)[0]
			answers = answers[min(1, len(answers)):]
			body, _ := io.ReadAll(request.Body)
			events := []json.RawMessage{body}
			if batch > 0 {
				events = nil
				r.check(json.Unmarshal(body, &events))
			}
			if request.Header.Get("Content-Type") != media || request.Header.Get("Authorization") != "Bearer word" {
				t.Errorf("a request has %v", request.Header)
			}
			for _, e := range events {
				if answer/100 == 2 {
					fmt.Fprintf(&r.out, "%s\n", e)
				}
			}
			w.Header().Set("Location", "/login")
			w.WriteHeader(answer)
		}))
		defer hook.Close()
		r.to, r.patience, r.options.Batch, r.options.Credential = hook.URL+"/secret", time.Hour, batch, filepath.Join(t.TempDir(), "token")
		r.check(os.WriteFile(r.options.Credential, []byte("word\r\n"), 0o600))
		all, taken := []string{"e0/1", "e0/2", "e0/3", "e0/4", "e0/5", "e0/6", "e0/7"}, 3*max(batch, 1)
		err := r.run(&fakeEdge{last: 7})
		r.fails(err, "410 Gone")
		if r.expect("500", all[:taken]...); strings.Contains(r.told.String()+err.Error(), "secret") {
			t.Error("the export shows the webhook's path")
		}
		r.check(r.run(&fakeEdge{last: 7}))
		r.expect("", all[taken/2*2:]...)
	}
}

func TestAWebhookThatAsksForAPauseGetsOne(t *testing.T) {
	r, requests := newTrial(t), make(chan struct{}, 100)
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests <- struct{}{}
		w.Header().Set("Retry-After", "3600")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer hook.Close()
	to, err := OpenTarget(hook.URL, TargetOptions{})
	r.check(err)
	for range 3 {
		if taken, err := to.Deliver(t.Context(), []Event{{JSON: []byte("{}")}}); taken > 0 || err == nil || len(requests) != 1 {
			t.Errorf("after %d requests it has taken %d, with %v", len(requests), taken, err)
		}
	}
}

func TestABadTargetIsRefusedWithoutItsPassword(t *testing.T) {
	for _, address := range []string{"", "events.jsonl", "localhost:4222", "ftp://localhost", "nats://", "nats://u:secret@localhost/a.>", "http://u:secret%@localhost"} {
		if _, err := OpenTarget(address, TargetOptions{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v", address, err)
		}
	}
}
