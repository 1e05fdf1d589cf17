package operator

import (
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

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/core/view"
	"headroom/internal/host/fsync"
)

// This file is a node's record of the exports.

const (
	mostExports     = 32
	exportsKeepRoom = 7 * 24 * time.Hour     // One that has not reported for so long makes way for a new one, if there is no other room.
	exportsSavedFor = time.Hour              // An older cursor in the file only makes a retirement wait for the next report.
	savePatience    = 250 * time.Millisecond // Reports that queued behind a stalled disk would take the places of an operator's calls.

	// furtherExports stands for those whose names are not known, and is never done.
	furtherExports = api.FurtherExports
	// unnamedRun stands for a reader that names no run, and has reported after one that does. No run goes on from it.
	unnamedRun = "\n"
)

// exportID is an export's name, then a line feed and the name of its token. So no token speaks for another's export.
type exportID string

func (id exportID) name() string {
	name, _, _ := strings.Cut(string(id), "\n")
	return name
}

func (id exportID) token() string {
	_, token, _ := strings.Cut(string(id), "\n")
	return token
}

// exports is what a node knows of the readers that want all events.
type exports struct {
	file   string
	saving chan struct{} // It has one place.
	news   chan struct{} // It tells of a new name.

	mu           sync.Mutex
	known, saved map[exportID]export
	lodged       map[exportID]bool // Another node has had these from this process.
	unread       error             // The file may have any names, and must not be written over.
}

type export struct {
	Cursor  string    `json:"cursor"`
	HeardAt time.Time `json:"heardAt"`
	Run     string    `json:"run,omitempty"` // Only this run and those that go on from it may report. Empty means any.
	Attempt uint64    `json:"-"`             // A run's reports must rise in this. A restart forgets it, and the next report tells it again.
}

// KeepExportsIn has the node remember its exports in a file. It comes before the first call.
func (s *Service) KeepExportsIn(file string) {
	s.exports.file = file
	if s.exports.read(); s.exports.unread != nil { // That is no reason to admit nothing.
		s.Log.Warn("the record of exports cannot be read, so 'headroom retire' awaits "+furtherExports+"; if that lasts, remove the file", "file", file, "cause", s.exports.unread)
	}
}

func (x *exports) read() {
	text, err := os.ReadFile(x.file)
	if err == nil {
		err = json.Unmarshal(text, &x.saved)
	}
	if x.unread = err; errors.Is(err, fs.ErrNotExist) {
		x.unread = nil
	}
	for id, e := range x.saved {
		if _, known := x.known[id]; !known {
			x.known[id] = e
		}
	}
}

// refresh comes before each use, with the lock.
func (x *exports) refresh() {
	if x.unread != nil {
		x.read()
	}
	if time.Since(x.known[furtherExports].HeardAt) > exportsKeepRoom {
		delete(x.known, furtherExports)
	}
}

// HearOfExport serves StatusService.ReportExport for the token with some name.
func (s *Service) HearOfExport(token string, r *v1.ReportExportRequest) (*v1.ReportExportResponse, error) {
	cursor, err := call.ParseEventCursor(r.Cursor)
	if err != nil || !isExportName(r.Name) {
		return nil, reason.InvalidRequest.Errorf("an export needs a name of up to %d bytes with no control character, and a cursor that the edge gave out", api.MaxExportNameBytes)
	}
	if r.Run != "" && !isExportName(r.Run) {
		return nil, reason.InvalidRequest.Errorf("an export's run may have up to %d bytes, and no control character", api.MaxExportNameBytes)
	}
	p, id := s.node.Plan(), exportID(r.Name)
	if token != "" {
		id += exportID("\n" + token)
	}
	report := export{Cursor: cursor.String(), HeardAt: time.Now(), Run: r.Run, Attempt: r.Attempt}
	id, isSaved, err := s.exports.note(id, report, r.EarlierRuns)
	if err != nil {
		return nil, err
	}
	if !isSaved {
		if err := s.exports.save(); err != nil {
			return nil, err
		}
		s.exports.announce()
	}
	if id == furtherExports {
		return nil, reason.Overloaded.Errorf("the edge has had %d other exports within a week, and keeps track of no more", mostExports)
	}
	if err := s.lodgeExport(p, id); err != nil {
		return nil, err
	}
	return &v1.ReportExportResponse{Standby: p.EdgeOf(s.node.Self()) != s.node.Self()}, nil
}

// isExportName passes only what an operator can be shown, and can type.
func isExportName(name string) bool {
	return name != "" && name != furtherExports && len(name) <= api.MaxExportNameBytes && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

func (x *exports) note(id exportID, e export, earlierRuns []string) (notedAs exportID, isSaved bool, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.refresh()
	goesOnFrom := func(last export) bool {
		return last.Run != "" && (last.Run == e.Run || slices.Contains(earlierRuns, last.Run))
	}
	switch last := x.known[id]; {
	case last.Run == "":
	case e.Run == "":
		e.Run = unnamedRun // It would not take another name, so the other must.
	case !goesOnFrom(last), e.Run == last.Run && e.Attempt != 0 && e.Attempt <= last.Attempt:
		return "", false, reason.NameInUse.New("another export has reported under this name, or this one's state has gone back")
	}
	for former, last := range x.known {
		if former.name() != id.name() && former.token() == id.token() && goesOnFrom(last) {
			x.known[former] = export{HeardAt: last.HeardAt} // It has left that name to another, which may be behind.
		}
	}
	if _, known := x.known[id]; !known && len(x.known) >= mostExports {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(x.known)), func(a, b exportID) int { return x.known[a].HeardAt.Compare(x.known[b].HeardAt) })
		if time.Since(x.known[oldest].HeardAt) > exportsKeepRoom {
			delete(x.known, oldest)
		} else {
			id, e = furtherExports, export{HeardAt: e.HeardAt}
		}
	}
	x.known[id] = e
	return id, !x.isUnsaved(id), nil
}

func (x *exports) isUnsaved(id exportID) bool {
	known, saved := x.known[id], x.saved[id]
	return x.file != "" && (known.Run != saved.Run || known.HeardAt.Sub(saved.HeardAt) >= exportsSavedFor)
}

// learn takes another node's names, as far as there is room.
func (x *exports) learn(ids []exportID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, id := range ids {
		if _, known := x.known[id]; !known && len(x.known) < mostExports && isExportName(id.name()) && (id.token() == "" || isExportName(id.token())) {
			x.known[id] = export{HeardAt: time.Now()}
			x.announce()
		}
	}
}

func (x *exports) announce() {
	select {
	case x.news <- struct{}{}:
	default:
	}
}

// save writes the file if it is out of date.
func (x *exports) save() error {
	select {
	case x.saving <- struct{}{}:
		defer func() { <-x.saving }()
	case <-time.After(savePatience):
		return reason.Unavailable.New("the edge is saving another report; try again shortly")
	}
	x.mu.Lock()
	known, err := maps.Clone(x.known), x.unread
	due := slices.ContainsFunc(slices.Collect(maps.Keys(known)), x.isUnsaved)
	x.mu.Unlock()
	if !due {
		return nil
	}
	var text []byte
	if err == nil {
		text, err = json.Marshal(known)
	}
	if err == nil {
		err = fsync.WriteFile(x.file, text, 0o600)
	}
	if err != nil {
		return reason.Unavailable.Errorf("the edge cannot save the report: %v", err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.saved = known
	return nil
}

func (x *exports) all() []exportID {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.refresh()
	all := slices.Sorted(maps.Keys(x.known))
	if x.unread != nil {
		all = append(all, furtherExports)
	}
	return all
}

// done leaves out each export that lacks an event of this edge, or the end of a reservation that is still live.
func (x *exports) done(edge *view.Edge) (done []exportID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for id, e := range x.known {
		if edge.Live == 0 && edge.EventCursor != "" && e.Cursor == edge.EventCursor {
			done = append(done, id)
		}
	}
	return done
}
