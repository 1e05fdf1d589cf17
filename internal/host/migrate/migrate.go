// Package migrate opens the folders from before the lowest feature version that runs, before the node starts. It converts
// those from before version 5, which stored CBOR, and is the only package that knows their formats. Later formats only grow,
// so a folder of version 5 or 6 only waits for its cluster. See journal/migration.md and journal/lowest-version.md.
package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/wal"
)

// The new logs are written beside the folder of logs, and synced. Moving the old ones away then commits the conversion:
// a start that finds them there finishes it, and any other begins it again.
const (
	newSuffix = ".converted"
	oldSuffix = ".unconverted"
)

var (
	edgeLog = disk.LogID{Kind: edgeKind}
	planLog = disk.LogID{Kind: planKind}
	tipLog  = disk.LogID{Kind: tipKind}
)

// Folder is the logs that an earlier release has left.
type Folder struct {
	Plan *plan.Plan // This is the newest that the node knows.

	dir       string
	self      unit.NodeID
	logs      map[disk.LogID]string
	shardsFor func(ids int) uint64

	unfinished bool // It is of feature version 5 or 6.
}

// Open returns nil unless a node's folder of logs holds CBOR, and then leaves it as it is. The caller
// must hold the node's lock, and gives the plan that the node's folder was made with.
func Open(dir string, self unit.NodeID, issued *plan.Plan) (*Folder, error) {
	if err := finish(dir); err != nil {
		return nil, err
	}
	logs, err := listLogs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{Plan: issued, dir: dir, self: self, logs: logs, shardsFor: shardsFor}
	if old, err := f.isOld(); !old {
		return nil, err
	}
	stored, err := f.read(planLog)
	if err != nil || len(stored.Frames) == 0 {
		return f, err
	}
	logged, err := replayPlan(stored.Frames)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", logs[planLog], err)
	case logged.Cluster != issued.Cluster:
		return nil, fmt.Errorf("%s belongs to another cluster", dir)
	case !issued.Rank().After(logged.Rank()):
		f.Plan = logged
	}
	return f, nil
}

func (f *Folder) isOld() (bool, error) {
	var old, later bool
	for _, log := range f.logs {
		segments, _ := listSegments(log) // A folder that cannot be listed is for its reader to judge.
		for _, segment := range segments {
			format := formatOf(segment)
			old, later = old || format == oldSegments, later || format > oldSegments
		}
	}
	if old && later {
		return false, fmt.Errorf("%s has files from before the upgrade among later ones; put back a whole folder in its place, or empty it so that the node restores from its backups", f.dir)
	}
	return old, nil
}

func (f *Folder) read(id disk.LogID) (disk.Contents, error) {
	if log, found := f.logs[id]; found {
		return readLog(log)
	}
	return disk.Contents{}, nil
}

// home returns the steward without which the node cannot start, and its members as far as the folder knows them.
// For a node that has no home, that is the steward which orders the plans.
func (f *Folder) home() (home unit.StewardID, members []unit.NodeID, _ error) {
	home, has := f.Plan.Home(f.self)
	if !has {
		home = plan.Arbiter
	}
	r, err := f.replica(home)
	if r == nil || r.ID == 0 || r.Generation != f.Plan.Stewards[home].Generation {
		return home, f.Plan.Stewards[home].Likely(), err
	}
	for _, voter := range r.Snapshot.Roster.Voters {
		if int(voter.Node()) < len(f.Plan.Nodes) { // Otherwise a plan that this node has missed has its address.
			members = append(members, voter.Node())
		}
	}
	return home, members, nil
}

// replica returns nil if the folder has none of a steward.
func (f *Folder) replica(steward unit.StewardID) (*replica.Record, error) {
	if f.unfinished {
		return f.unfinishedReplica(steward)
	}
	stored, err := f.read(disk.LogID{Kind: replicaKind, N: uint32(steward)})
	if err != nil || len(stored.Frames) == 0 {
		return nil, err
	}
	return convertReplica(stored.Frames)
}

// Machine is what a conversion needs from outside the logs.
type Machine struct {
	Copied   bool                  // The folder is not the one that this node last wrote to.
	Marks    map[disk.LogID][]byte // The boot mark holds these.
	Remember func(disk.LogID, []byte) error
	Log      *slog.Logger
}

// Convert replaces the logs by those of today. The earlier release can no longer open them then.
func (f *Folder) Convert(m Machine) error {
	if f.unfinished {
		return nil
	}
	for _, step := range f.steps(m) {
		if err := step(); err != nil {
			return fmt.Errorf("converting the logs of an earlier release: %w", err)
		}
	}
	return nil
}

// steps lists what a conversion does. A crash may come within or between any.
func (f *Folder) steps(m Machine) []func() error {
	c := &conversion{Folder: f, Machine: m, found: map[disk.LogID]trail.Evidence{}, ends: map[disk.LogID]uint64{}}
	return []func() error{
		func() error { return os.RemoveAll(f.dir + newSuffix) },
		c.writeLogs,
		c.markLogs,
		func() error { return rename(f.dir, f.dir+oldSuffix) },
		func() error { return finish(f.dir) },
	}
}

// finish puts the new logs in place, if a conversion has been committed.
func finish(dir string) error {
	if committed, err := exists(dir + oldSuffix); !committed {
		return err
	}
	waiting, err := exists(dir + newSuffix)
	if waiting {
		// An earlier release may have started since, as on an empty disk. If it got anywhere, its witnesses will say so.
		err = errors.Join(os.RemoveAll(dir), rename(dir+newSuffix, dir))
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(dir + oldSuffix)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncDir(filepath.Dir(to))
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

type conversion struct {
	*Folder
	Machine
	store   *wal.Store
	unsaved atomic.Int64                  // So many frames wait for it.
	found   map[disk.LogID]trail.Evidence // The boot mark says this of each old log.
	ends    map[disk.LogID]uint64         // These are the digests of the new ones.
}

func (c *conversion) writeLogs() (err error) {
	dir := c.dir + newSuffix
	if c.store, _, err = wal.Open(wal.Config{Dir: dir, Saved: func(_ disk.LogID, frames int) { c.unsaved.Add(-int64(frames)) }, Log: c.Log}); err != nil {
		return err
	}
	// The edge's log comes last, since the plan's bears on it.
	for _, id := range slices.SortedFunc(maps.Keys(c.logs), func(a, b disk.LogID) int { return cmp.Compare(b.Kind, a.Kind) }) {
		if err = c.convert(id); err != nil {
			err = fmt.Errorf("%s: %w", c.logs[id], err)
			break
		}
	}
	if err := errors.Join(err, c.store.Close(), syncDir(dir)); err != nil {
		return errors.Join(err, os.RemoveAll(dir)) // The earlier release may need the space.
	}
	return nil
}

func (c *conversion) convert(id disk.LogID) error {
	log, err := findLog(c.logs[id])
	if err != nil {
		return err
	}
	if id.Kind == backupKind && !log.damaged {
		return c.copy(id, log)
	}
	stored, err := log.contents()
	if id == edgeLog && !c.Copied && !stored.Damaged {
		stored.Frames = withUnsynced(stored.Frames, c.Marks)
	}
	c.found[id] = evidenceFor(c.Marks[id], digestOf(stored.Frames))
	switch {
	case err != nil, id.Kind == tipKind:
		return err
	case stored.Damaged:
		c.Log.Error("a log is damaged and starts afresh", "log", c.logs[id])
		return os.Mkdir(filepath.Join(c.dir+newSuffix, filepath.Base(c.logs[id])+damagedSuffix), 0o700)
	case len(stored.Frames) == 0:
		return nil
	case id.Kind == edgeKind:
		return c.edge(stored.Frames)
	case id.Kind == replicaKind:
		r, err := convertReplica(stored.Frames)
		if err == nil {
			c.write(id, disk.Frame{Base: true, Trim: true, Data: codec.Marshal(r)})
		}
		return err
	}
	p, err := replayPlan(stored.Frames)
	if err == nil {
		c.write(id, disk.Frame{Base: true, Trim: true, Data: (&wire.NewPlan{Plan: p}).Encoded()})
	}
	return err
}

// write adds frames to a new log.
func (c *conversion) write(id disk.LogID, frames ...disk.Frame) {
	c.unsaved.Add(int64(len(frames)))
	for _, f := range frames {
		c.store.Write(id, f)
	}
	c.ends[id] = digestAfter(c.ends[id], frames...)
}
