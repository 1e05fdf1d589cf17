package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"headroom/internal/core/call"
	"headroom/internal/host/fsync"
	"headroom/internal/host/nodedir"
)

const stateFormat = 1

// State is how far an export has got with each edge. Its file is replaced whole, and an older one only causes repeats.
type State struct {
	path string
	lock *os.File

	mu      sync.Mutex
	stored  storedState
	changed bool
	saved   storedState // The file has this.

	renamed   chan struct{}     // It is closed, and replaced, when the name changes.
	attempts  map[string]uint64 // It has tried so often to report to each edge.
	unawaited atomic.Bool       // A retirement may not have waited for this export: a clone has had its name, or its token may not report.

	unsettled bool // The target has failed to save events that it took. A second sync would succeed without them.
}

type storedState struct {
	Format  int              `json:"headroomExport"`
	Cluster string           `json:"cluster"`
	Name    string           `json:"name"` // The edges know the export by this.
	Edges   map[string]place `json:"edges"`

	Lock   string            `json:"lock,omitempty"`   // It tells the lock file beside which the name was taken from any copy.
	Unsure []stretch         `json:"unsure,omitempty"` // The oldest comes first.
	Synced receipt           `json:"synced,omitzero"`  // It is that of the last stretch that was dropped.
	Kept   map[string]uint64 `json:"kept,omitempty"`   // A file beside this one has each of these edges' unsure events, up to that sequence.
	Losses []loss            `json:"losses,omitempty"` // No run has ended with these as its verdict yet.

	Suffix string              `json:"suffix,omitempty"` // It ends the name, since another export had that without it.
	Runs   []string            `json:"runs,omitempty"`   // These are the latest, and the last is the present one.
	Told   map[string][]string `json:"told,omitempty"`   // For each edge: the last run that it has confirmed, and the last that has reported to it.
	Pairs  map[string]pair     `json:"pairs,omitempty"`  // It has each edge whose standby has ever confirmed a run.

	Abandoned []uint32 `json:"abandoned,omitempty"` // The edges with these numbers were retired without some export, and any loss has been told.
}

// loss is a gap that has surely had events.
type loss struct {
	Edge string `json:"edge"`
	Gap  string `json:"gap"`
}

// place is how far the target has an edge's events.
type place struct {
	Cursor   string `json:"cursor"`
	Sequence uint64 `json:"sequence,string"`   // This is the last event's, or the last of a lost tail after that.
	Begun    bool   `json:"begun,omitempty"`   // The export has reached an event or the present, so it should have had whatever is missing from here on.
	Retired  bool   `json:"retired,omitempty"` // The edge has left the topology, and that has been told.

	Rejections feedPlace `json:"rejections,omitzero"`
}

// OpenState reads a state file, or makes one, and keeps other exports from it until Close.
func OpenState(path string) (*State, error) {
	path, err := resolveState(path)
	if err != nil {
		return nil, fmt.Errorf("the state file cannot be used: %w", err)
	}
	s := &State{path: path, stored: storedState{Format: stateFormat, Edges: map[string]place{}, Kept: map[string]uint64{}}}
	if err := touch(path + ".lock"); err != nil {
		return nil, fmt.Errorf("the state file cannot be locked: %w", err)
	}
	switch s.lock, err = nodedir.Lock(path + ".lock"); {
	case errors.Is(err, nodedir.ErrLocked):
		return nil, fmt.Errorf("the state file %s is in use by another export; each needs its own", path)
	case err != nil:
		return nil, err
	}
	host, err := os.Hostname()
	identity, unidentified := nodedir.Identity(path + ".lock")
	if err := errors.Join(err, unidentified, s.load()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.beginRun(host, identity)
	s.saved = s.stored
	s.saved.Edges = maps.Clone(s.stored.Edges)
	return s, nil
}

// resolveState makes an empty file if there is none, and returns the path that a new version must take.
func resolveState(path string) (string, error) {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		if err := touch(path); err != nil {
			return "", err
		}
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func touch(path string) error {
	f, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

func (s *State) load() error {
	text, err := os.ReadFile(s.path)
	if err != nil {
		return fmt.Errorf("the state file cannot be read: %w", err)
	}
	if err := fsync.Paths(s.path); err != nil {
		return fmt.Errorf("the state file cannot be saved: %w", err)
	}
	if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF"))); len(text) == 0 {
		return nil
	}
	found := storedState{Kept: map[string]uint64{}}
	err = json.Unmarshal(text, &found)
	if found.Format > stateFormat {
		return fmt.Errorf("the state file %s was written by a later release of headroom", s.path)
	}
	if err == nil {
		err = found.check()
	}
	if err != nil {
		return fmt.Errorf("the state file %s is damaged, or is not an export's (%w); put back any older copy, or remove it to export again all that the edges keep", s.path, err)
	}
	s.stored = found
	return nil
}

func (s *storedState) check() error {
	if s.Format != stateFormat || s.Cluster == "" || s.Edges == nil || s.Kept == nil {
		return errors.New("it lacks headroomExport, cluster or edges")
	}
	for edge, p := range s.Edges {
		if _, err := call.ParseEventCursor(p.Cursor); err != nil {
			return fmt.Errorf("%.128q: %w", edge, err)
		}
	}
	return nil
}

// Close lets another export use the file.
func (s *State) Close() error { return s.lock.Close() }

// belongTo binds a new state to a cluster, and refuses any other.
func (s *State) belongTo(cluster string) error {
	if had := s.stored.Cluster; had != "" && had != cluster {
		return fmt.Errorf("the state file %s belongs to another cluster (%.64q, and this one is %q); each cluster needs its own", s.path, had, cluster)
	}
	s.stored.Cluster, s.changed = cluster, true
	return nil
}

// enrol returns the place of an edge that the topology lists.
func (s *State) enrol(edge string) place {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.stored.Edges[edge]
	p.Retired = false
	s.stored.Edges[edge], s.changed = p, true
	return p
}

func (s *State) advance(edge string, p place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.stored.Edges[edge]
	p.Retired, p.Rejections = before.Retired, before.Rejections
	s.stored.Edges[edge], s.changed = p, s.changed || p != before
}

func (s *State) places() map[string]place {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.stored.Edges)
}

func (s *State) unretired() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.stored.Edges)), func(edge string) bool { return s.stored.Edges[edge].Retired })
}

// retire returns the sequence of the edge's last event. Its cursor stays, since the topology may have come from a node that is behind.
func (s *State) retire(edge string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.stored.Edges[edge]
	p.Retired = true
	s.stored.Edges[edge], s.changed = p, true
	return p.Sequence
}

// noteLoss comes before the cursor passes a gap, so the two are saved together.
func (s *State) noteLoss(l loss) {
	const mostKept = 100
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.stored.Losses) < mostKept && !slices.Contains(s.stored.Losses, l) {
		s.stored.Losses, s.changed = append(s.stored.Losses, l), true
	}
}

func (s *State) losses() []loss {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored.Losses
}

// forgetLosses is for when no follower runs.
func (s *State) forgetLosses() { s.stored.Losses, s.changed = nil, true }

// save writes the file if it is out of date. The target must first have settled all that it says was taken. Only one goroutine calls it.
func (s *State) save(t Target) error {
	s.mu.Lock()
	if target, forgets := t.(forgetful); forgets {
		s.stored.Unsure = withProgress(s.stored.Unsure, s.saved.Edges, s.stored.Edges, target.lastReceipt())
		if found := target.syncedReceipt(); found.Sequence > s.stored.Synced.Sequence {
			s.stored.Synced, s.changed = found, true
		}
	}
	stored, changed := s.stored, s.changed
	stored.Edges, stored.Kept, s.changed = maps.Clone(stored.Edges), maps.Clone(stored.Kept), false
	stored.Told, stored.Pairs = maps.Clone(stored.Told), maps.Clone(stored.Pairs)
	s.mu.Unlock()
	if !changed || s.unsettled {
		return nil
	}
	if err := t.Settle(); err != nil {
		s.unsettled = true
		return fmt.Errorf("%v has not saved the events (%w): %w", t, err, errForgotten)
	}
	text, err := json.MarshalIndent(stored, "", "  ")
	if err == nil {
		err = fsync.WriteFile(s.path, append(text, '\n'), 0o600)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.changed = true
		return fmt.Errorf("the state file cannot be saved: %w", err)
	}
	s.saved = stored
	s.dropKept()
	return nil
}

// sureCursor is one behind which the export will never need the edge again.
func (s *State) sureCursor(edge string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.saved.Edges[edge]; s.saved.Kept[edge] >= p.Sequence {
		return p.Cursor
	}
	return s.saved.surePlace(edge).Cursor
}
