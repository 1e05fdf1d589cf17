package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

// This file keeps an edge from being retired with events that an export has yet to take. See journal/exporting.md.

const (
	mostExports     = 32
	exportsLastFor  = 7 * 24 * time.Hour
	exportsSavedFor = time.Hour // An older cursor in the file only makes a retirement wait for the next report.
)

// exports is what an edge knows of the readers that want all its events.
type exports struct {
	file   string
	saving sync.Mutex

	mu           sync.Mutex
	known, saved map[string]export // By name.
}

type export struct {
	Cursor  string    `json:"cursor"`
	HeardAt time.Time `json:"heardAt"`
}

func (e export) hasLapsed() bool { return time.Since(e.HeardAt) > exportsLastFor }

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
	if err != nil || r.Name == "" || len(r.Name) > api.MaxExportNameBytes {
		return nil, status.Errorf(codes.InvalidArgument, "an export needs a name of up to %d bytes, and a cursor that the edge gave out", api.MaxExportNameBytes)
	}
	if err := s.node.Plan().Require(plan.FrontDoorFeatures, "an edge to know its exports"); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	isSaved, err := s.exports.note(r.Name, export{cursor.String(), time.Now()})
	if err == nil && !isSaved {
		err = s.exports.save()
	}
	if err != nil {
		return nil, err
	}
	return &v1.ReportExportResponse{}, nil
}

func (x *exports) note(name string, e export) (isSaved bool, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.known, func(_ string, other export) bool { return other.hasLapsed() })
	if _, known := x.known[name]; !known && len(x.known) >= mostExports {
		return false, status.Errorf(codes.ResourceExhausted, "the edge has had %d other exports within a week, and keeps track of no more", mostExports)
	}
	x.known[name] = e
	return x.file == "" || time.Since(x.saved[name].HeardAt) < exportsSavedFor, nil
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
		err = renameio.WriteFile(x.file, text, 0o600, renameio.WithTempDir(filepath.Dir(x.file)))
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "the edge cannot save the report: %v", err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.saved = known
	return nil
}

// exportsBehind names those that lack an event of this edge, or the end of a reservation that is still live.
func (s *Service) exportsBehind(edge *view.Edge) (names []string) {
	s.exports.mu.Lock()
	defer s.exports.mu.Unlock()
	for name, e := range s.exports.known {
		if hasAll := edge.Live == 0 && edge.EventCursor != "" && e.Cursor == edge.EventCursor; !hasAll && !e.hasLapsed() {
			names = append(names, fmt.Sprintf("%q", name))
		}
	}
	slices.Sort(names)
	return names
}
