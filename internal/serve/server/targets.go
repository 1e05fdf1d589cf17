package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"weak"

	"headroom/internal/core/plan"
)

// Each of these is about a tenth of a millisecond of work.
const (
	targetsPerSlice     = 64
	targetBytesPerSlice = 32 << 10
)

// targets lists every node for Prometheus's HTTP service discovery. It encodes each plan once.
type targets struct {
	plan  func() *plan.Plan
	pause func()

	mu      sync.Mutex
	encoded weak.Pointer[plan.Plan]
	body    []byte
}

type targetGroup struct {
	Targets [1]string    `json:"targets"`
	Labels  targetLabels `json:"labels"`
}

// Prometheus drops the labels that begin with __meta after relabelling. A plain region would clash with that of headroom_edge_info.
type targetLabels struct {
	Node   string `json:"node"`
	Region string `json:"__meta_headroom_region"`
	Kind   string `json:"__meta_headroom_kind"`
}

func (t *targets) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	for part := range slices.Chunk(t.current(), targetBytesPerSlice) {
		t.pause()
		if _, err := w.Write(part); err != nil {
			return
		}
	}
}

func (t *targets) current() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.plan()
	if t.encoded.Value() == p {
		return t.body
	}
	body := []byte("[")
	for i := range p.Nodes {
		if i%targetsPerSlice == 0 {
			t.pause()
		}
		n := &p.Nodes[i]
		if n.State == plan.Retired {
			continue
		}
		if len(body) > 1 {
			body = append(body, ",\n"...)
		}
		group, _ := json.Marshal(targetGroup{[1]string{n.APIAddr}, targetLabels{n.Name, n.Region, n.Kind()}}) // Strings always encode.
		body = append(body, group...)
	}
	body = append(body, "]\n"...)
	t.encoded, t.body = weak.Make(p), body
	return body
}
