package record

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

var testStart = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)

// part makes a record of random rows for one edge of the built-in network.
func part(edge unit.NodeID, rows int) *Record {
	rng := rand.New(rand.NewPCG(uint64(edge), 0))
	instant := func() time.Duration {
		if rng.IntN(4) == 0 {
			return Never
		}
		return time.Duration(rng.Int64N(int64(time.Hour))) - time.Minute
	}
	r := &Record{Header: Header{
		Name: "test", Network: NetworkOf(topology.Builtin(), 25*unit.Mbps), Start: unit.TimeOf(testStart), Duration: time.Minute,
		Terms:    workload.TermsTable{{Group: "news", Fallbacks: []workload.Fallback{{Rate: 8000}}}},
		ReadBack: true, Parts: []Part{{Edges: []unit.NodeID{edge}, Planned: rows, ClockError: time.Millisecond}},
		Events: []Event{{At: time.Second, Action: Shift, Target: "surge"}}, Samples: []Sample{{Edge: edge, Moved: 7}},
	}}
	for i := range rows {
		r.Requests = append(r.Requests, Request{
			Due: instant(), TTL: instant(), Hold: instant(), Sent: instant(), Answered: instant(), Admitted: instant(),
			Expires: instant(), ReleaseSent: instant(), ReleaseAcked: instant(), Rate: 1 + unit.Kbps(rng.Int64N(int64(call.MaxRate))),
			Path: r.Network.Edges[edge].FirstPath, Link: unit.LinkID(rng.IntN(3)) - 1, Retried: rng.IntN(2) == 0,
			First: call.Outcome(rng.IntN(9)), Last: call.Outcome(rng.IntN(9)), Reason: call.Reason(rng.IntN(5)),
			Terms: 1, RetryMicros: rng.Uint32(), Placement: Placement{uint8(rng.IntN(2)), rng.IntN(2) == 0}, Notes: Notes(rng.IntN(64)),
		})
		r.Moves = append(r.Moves, Move{time.Duration(i), instant(), uint32(i), rng.IntN(2) == 0, rng.IntN(2) == 0})
		r.Refusals = append(r.Refusals, Refusal{time.Duration(i), uint32(i), call.Outcome(rng.IntN(9))})
		r.Reads = append(r.Reads, Read{instant(), instant(), uint32(i), call.Outcome(rng.IntN(9)), rng.IntN(2) == 0, rng.IntN(2) == 0})
	}
	return r
}

func encoded(t testing.TB, r *Record) []byte {
	t.Helper()
	var b bytes.Buffer
	if err := r.Encode(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestFileRoundTrip(t *testing.T) {
	want := part(1, 10_000)
	got, err := Decode(bytes.NewReader(encoded(t, want)))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the record changed (%v)", err)
	}
}

// The files were written by the releases themselves.
func TestEarlierVersionsStillOpen(t *testing.T) {
	for version, reads := range map[string]func(*Record) int{
		"1": func(r *Record) int { return len(r.Requests) },
		"2": func(*Record) int { return 201 },
		"3": func(*Record) int { return 50 },
	} {
		file, err := os.ReadFile("testdata/version" + version + ".record")
		if err != nil || !bytes.HasPrefix(file, []byte(magic+version+"\n")) {
			t.Fatalf("not a record of version %s (%v)", version, err)
		}
		r, err := Decode(bytes.NewReader(file))
		if err != nil || len(r.Requests) != r.Parts[0].Planned || len(r.Reads) != reads(r) || r.Samples[len(r.Samples)-1].Admitted == 0 {
			t.Fatalf("version %s: got %+v (%v)", version, r, err)
		}
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	file := encoded(t, part(1, 20))
	for n := range file {
		if _, err := Decode(bytes.NewReader(file[:n])); err == nil {
			t.Fatalf("accepted the first %d bytes of %d", n, len(file))
		}
	}
	changed := func(change func(*Record)) []byte {
		r := part(1, 20)
		change(r)
		return encoded(t, r)
	}
	flipped := bytes.Clone(file)
	flipped[len(file)-30] ^= 1
	for want, file := range map[string][]byte{
		"not a record":     []byte("at_ms,edge\n"),
		"version 5":        bytes.Replace(file, []byte("record 4"), []byte("record 5"), 1),
		"damaged":          flipped,
		"unknown path":     changed(func(r *Record) { r.Requests[3].Path = 1000 }),
		"unknown terms":    changed(func(r *Record) { r.Requests[3].Terms = 2 }),
		"holds an option":  changed(func(r *Record) { r.Requests[3].Option = 2 }),
		"a read, move":     changed(func(r *Record) { r.Moves[3].Request = 20 }),
		"classes or terms": changed(func(r *Record) { r.Terms[0].Class = "gold" }),
		"unknown request":  changed(func(r *Record) { r.Reads[3].Request = 20 }),
		"does not fit":     changed(func(r *Record) { r.Events[0].Edges = []unit.NodeID{1000} }),
		"the limit":        changed(func(r *Record) { r.Duration = Never }),
	} {
		if _, err := Decode(bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestMerge(t *testing.T) {
	var m Merger
	if err := m.Add(part(0, 3)); err != nil {
		t.Fatal(err)
	}
	for want, change := range map[string]func(*Record){
		"already has": func(r *Record) { r.Parts[0].Edges = nil },
		"started at":  func(r *Record) { r.Start++ },
		"differ":      func(r *Record) { r.Network.Links[0].Capacity++ },
	} {
		r := part(1, 5)
		change(r)
		if err := m.Add(r); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := m.Add(part(1, 5)); err != nil {
		t.Fatal(err)
	}
	whole := m.Record()
	if len(whole.Requests) != 8 || len(whole.Parts) != 2 || len(whole.Events) != 1 || len(whole.Samples) != 2 {
		t.Errorf("got %d requests and %+v", len(whole.Requests), whole.Header)
	}
	if whole.Requests[whole.Reads[4].Request] != part(1, 5).Requests[1] {
		t.Error("a read of the second part lost its request")
	}
}

func TestRetryModes(t *testing.T) {
	const now, hold = 2 * time.Second, 9 * time.Second
	soon, full := Reply{Outcome: call.Rejected, Reason: call.QuotaOnItsWay}, Reply{Outcome: call.Rejected, Reason: call.LinkFull}
	for i, c := range []struct {
		mode    RetryMode
		replies []Reply // the last must not lead to a retry
		release time.Duration
	}{
		{RetryProbe, []Reply{{Outcome: call.OK}}, time.Second + hold},
		{RetryProbe, []Reply{soon, {Outcome: call.OK}}, now},
		{RetryKeep, []Reply{soon, {Outcome: call.OK}}, time.Second + hold},
		{RetryKeep, []Reply{soon, soon}, Never},
		{RetryKeep, []Reply{soon, {}}, now},
		{RetryKeep, []Reply{{Outcome: call.Unavailable}}, now},
		{RetryKeep, []Reply{full}, Never},
		{RetryNone, []Reply{soon}, Never},
	} {
		r := NewRequest(time.Second, 0, 1, time.Hour, hold)
		for n, reply := range c.replies {
			r.Send(now)
			r.Answer(now, reply)
			if r.WantsRetry(c.mode) != (n < len(c.replies)-1) {
				t.Errorf("case %d: wrong about a retry after reply %d", i, n)
			}
		}
		if got := r.ReleaseDue(now, c.mode); got != c.release || r.First != c.replies[0].Outcome {
			t.Errorf("case %d: release at %v, want %v; first answer %d", i, got, c.release, r.First)
		}
	}
}

func TestAttachEvents(t *testing.T) {
	r := part(0, 0)
	r.Events = nil
	const file = "\ufeffAt,Action,Target,Done\r\n\r\n# a note\r\n" +
		"2030-01-02T04:04:10+01:00, Kill , EDGE-001 edge-003,2030-01-02T03:04:12Z\r\n1893553465.5,impair,all,\r\n,,,\r\n"
	if err := r.AttachEvents(strings.NewReader(file), time.Second); err != nil {
		t.Fatal(err)
	}
	want := Event{4 * time.Second, 8 * time.Second, Kill, "EDGE-001 edge-003", []unit.NodeID{0, 2}, false}
	if len(r.Events) != 2 || !reflect.DeepEqual(r.Events[0], want) {
		t.Fatalf("got %+v", r.Events)
	}
	if e := r.Events[1]; e.At.Round(time.Millisecond) != 19500*time.Millisecond || len(e.Edges) != len(r.Network.Edges) {
		t.Errorf("got %+v", e)
	}
	for want, line := range map[string]string{
		"neither":        "noon,kill,all",
		"nowhere near":   "5000,kill,all",
		"unknown action": "1893553465,explode,all",
		"edge-999":       "1893553465,kill,edge-999",
		"missing":        "1893553465,kill,",
		"commas":         "1893553465;kill;all",
	} {
		if err := r.AttachEvents(strings.NewReader("\n"+line), 0); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("got %v, want %q on line 2", err, want)
		}
	}
}
