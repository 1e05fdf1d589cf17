package operator

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/host/fsync"
)

// This file keeps an edge from being retired with events that an export has yet to take. See journal/exporting.md.

const (
	mostExports     = 32
	exportsLastFor  = 7 * 24 * time.Hour
	exportsSavedFor = time.Hour // An older cursor in the file only makes a retirement wait for the next report.
	oldestAsked     = 16

	// furtherExports stands for all those past mostExports, and is never done.
	furtherExports = "further-exports"
)

// exports is what an edge knows of the readers that want all its events.
type exports struct {
	file   string
	saving sync.Mutex

	mu           sync.Mutex
	known, saved map[string]export        // By name.
	behind       map[unit.NodeID][]string // The node that vets an edge's retirement has found these to lack its events.
}

type export struct {
	Cursor  string    `json:"cursor"`
	HeardAt time.Time `json:"heardAt"`
}

// KeepExportsIn has the edge remember its exports in a file. It comes before the first call.
func (s *Service) KeepExportsIn(file string) {
	s.exports.file = file
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &s.exports.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // That is no reason to admit nothing.
		s.Log.Warn("the edge has forgotten its exports, until each reports again", "file", file, "cause", err)
	}
	maps.Copy(s.exports.known, s.exports.saved)
}

// ReportExport implements StatusService.
func (s *Service) ReportExport(_ context.Context, r *v1.ReportExportRequest) (*v1.ReportExportResponse, error) {
	cursor, err := call.ParseEventCursor(r.Cursor)
	if err != nil || !isExportName(r.Name) {
		return nil, status.Errorf(codes.InvalidArgument, "an export needs a name of up to %d bytes with no control character, and a cursor that the edge gave out", api.MaxExportNameBytes)
	}
	if err := s.node.Plan().Require(plan.FrontDoorFeatures, "an edge to know its exports"); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	name, isSaved := s.exports.note(r.Name, export{cursor.String(), time.Now()})
	if !isSaved {
		if err := s.exports.save(); err != nil {
			return nil, err
		}
	}
	if name == furtherExports {
		return nil, status.Errorf(codes.ResourceExhausted, "the edge has had %d other exports within a week, and keeps track of no more", mostExports)
	}
	return &v1.ReportExportResponse{}, nil
}

// isExportName passes only what an operator can be shown, and can type.
func isExportName(name string) bool {
	return name != "" && name != furtherExports && len(name) <= api.MaxExportNameBytes && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

func (x *exports) forgetLapsed() {
	maps.DeleteFunc(x.known, func(_ string, e export) bool { return time.Since(e.HeardAt) > exportsLastFor })
}

func (x *exports) note(name string, e export) (notedAs string, isSaved bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.forgetLapsed()
	if _, known := x.known[name]; !known && len(x.known) >= mostExports {
		name, e.Cursor = furtherExports, ""
	}
	x.known[name] = e
	return name, x.file == "" || time.Since(x.saved[name].HeardAt) < exportsSavedFor
}

func (x *exports) save() error {
	if !x.saving.TryLock() { // Reports that queued behind a stalled disk would take the places of an operator's calls.
		return status.Error(codes.Unavailable, "the edge is saving another report; try again shortly")
	}
	defer x.saving.Unlock()
	x.mu.Lock()
	known := maps.Clone(x.known)
	x.mu.Unlock()
	text, err := json.Marshal(known)
	if err == nil {
		err = fsync.WriteFile(x.file, text, 0o600)
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "the edge cannot save the report: %v", err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.saved = known
	return nil
}

// progress names the exports of this edge. One is not done while it lacks an event, or the end of a reservation that is still live.
func (x *exports) progress(edge *view.Edge) (all, done []string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.forgetLapsed()
	for name, e := range x.known {
		if all = append(all, name); edge.Live == 0 && edge.EventCursor != "" && e.Cursor == edge.EventCursor {
			done = append(done, name)
		}
	}
	return all, done
}

// findExportsBehind takes the reply of an edge that is to be retired. That edge may have been added, or have lost its disk,
// since an export last ran. Every export reads every edge, so the oldest ones are asked for the names too.
func (s *Service) findExportsBehind(ctx context.Context, p *plan.Plan, node unit.NodeID, own reply) error {
	isMachine := func(id unit.NodeID) bool { return p.Nodes[id].StewardMachine }
	if isMachine(node) || !p.Allows(plan.FrontDoorFeatures) {
		return nil
	}
	edges := slices.DeleteFunc(p.Unretired(), isMachine)
	oldest, err := s.askEach(ctx, p, edges[:min(len(edges), oldestAsked)], question{Topic: topicEdge})
	if err != nil {
		return err
	}
	names := own.Exports
	for _, h := range oldest {
		names = append(names, h.Exports...)
	}
	slices.Sort(names)
	s.exports.mu.Lock()
	defer s.exports.mu.Unlock()
	s.exports.behind[node] = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(own.ExportsDone, name) })
	return nil
}

// checkExports goes by the edge's last reply. The wait may take days, and a restart of the edge must not end it.
func (s *Service) checkExports(p *plan.Plan, node unit.NodeID, abandoned []string) error {
	s.exports.mu.Lock()
	defer s.exports.mu.Unlock()
	var awaited []string
	for _, name := range s.exports.behind[node] {
		if !slices.Contains(abandoned, name) {
			awaited = append(awaited, topology.ShellWord(name))
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "an export lacks the last events of %q: %s; run it, or if it is no longer wanted, name it with --abandon-export",
		p.Nodes[node].Name, strings.Join(awaited, " and "))
}
