package trial

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// exporter is `headroom export`, to its standard output or to a webhook.
type exporter struct {
	*program
	stage *stage
	hook  *webhook // nil for standard output
}

// webhook takes batches of CloudEvents. It refuses some, and takes others but drops the connection in place of its answer.
type webhook struct {
	*httptest.Server
	down  atomic.Bool
	posts atomic.Int64
	mu    sync.Mutex
	taken []json.RawMessage
}

func (h *webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var batch []json.RawMessage
	turn := h.posts.Add(1) % 100
	if json.NewDecoder(r.Body).Decode(&batch) != nil || h.down.Load() || turn == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken = append(h.taken, batch...)
	if turn == 50 {
		panic(http.ErrAbortHandler)
	}
}

// export starts an exporter of each kind.
func (s *stage) export() *webhook {
	hook := new(webhook)
	hook.Server = httptest.NewServer(hook)
	start := func(name string, hook *webhook, to ...string) {
		p := s.cluster.program(name, append([]string{"export", "--credential", s.cluster.credential("admin"), "--to"}, to...)...)
		p.args = append(p.args, "--state", p.stem+".state")
		s.must(p.start())
		s.exporters = append(s.exporters, &exporter{p, s, hook})
	}
	start("lines", nil, "-")
	start("webhook", hook, hook.URL, "--batch", "200")
	return hook
}

// withoutExports kills the exporters for the while.
func (s *stage) withoutExports(meanwhile func()) {
	for _, e := range s.exporters {
		e.kill()
	}
	meanwhile()
	for _, e := range s.exporters {
		s.must(e.start())
	}
}

var gapLine = regexp.MustCompile(`(?m)^.*\bgap\b.* edge=(\S+).*$`)

// finish kills the exporter, has a last run catch up, and gives what the target took.
func (e *exporter) finish() history.Export {
	s := e.stage
	e.kill()
	s.must(errors.Join(e.start("--once"), e.wait()))
	export := history.Export{Target: "standard output", Gaps: map[string][]string{}, Undone: map[string][]history.Tail{}}
	var taken []json.RawMessage
	if e.hook != nil {
		e.hook.Close()
		export.Target, taken = "a webhook", e.hook.taken
	}
	for run := range e.runs {
		said, err := os.ReadFile(e.file(run, "log"))
		s.must(err)
		for _, line := range gapLine.FindAllStringSubmatch(string(said), -1) {
			export.Gaps[line[1]] = append(export.Gaps[line[1]], line[0])
		}
		out, err := os.ReadFile(e.file(run, "out"))
		s.must(errors.Join(err, os.Remove(e.file(run, "out"))))
		for line := range bytes.Lines(out) {
			if bytes.HasSuffix(line, []byte("\n")) { // A kill may cut the last one short.
				taken = append(taken, line)
			}
		}
	}
	for _, text := range taken {
		var cloud struct {
			ID, Edge, Type string
			Data           json.RawMessage
		}
		var event pb.Event
		err := json.Unmarshal(text, &cloud)
		if cloud.Type == "headroom.events.undone" {
			var tail history.Tail
			s.must(json.Unmarshal(cloud.Data, &tail))
			export.Undone[cloud.Edge] = append(export.Undone[cloud.Edge], tail)
			continue
		}
		if err = errors.Join(err, protojson.Unmarshal(cloud.Data, &event)); err != nil {
			s.must(err)
			break
		}
		export.Events = append(export.Events, history.Delivery{Edge: cloud.Edge, ID: cloud.ID, Event: s.Event(cloud.Edge, &event)})
	}
	return export
}
