package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/google/renameio/v2"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/host/fsync"
	"headroom/internal/host/wal"
)

// anchorFile is empty, and the node never changes it. No copy can have its ctime, not even one that is written
// over the files in place. It is not the stamp itself, because a file cannot record its own ctime.
const anchorFile = "anchor"

// stamp says whose a data folder is, and binds it to its files and its machine. It is replaced in one step, so no
// power loss finds a part of it out of date.
type stamp struct {
	versioned
	Cluster string      `json:"cluster"`
	Node    unit.NodeID `json:"node"`
	Founder bool        `json:"founder,omitempty"` // The folder has never been started, and is bound to nothing.

	machine
	File    fileIdentity `json:"file,omitzero"` // Each start writes a new file, so a stamp of an earlier one is seen.
	Anchor  fileIdentity `json:"anchor,omitzero"`
	Logs    logFiles     `json:"logs,omitempty"`
	LogRun  wal.Run      `json:"logRun,omitempty"`
	Stopped bool         `json:"stopped,omitempty"` // The node has stopped cleanly, and may since have been given to another user.
}

// A Cutoff is the format that a stamp states. The layout is the same in each, but a release refuses a format that it does not know,
// and so keeps out of the folder before it has touched a log.
type Cutoff int

const (
	// NoCutoff lets the node go back to the release that it ran before.
	NoCutoff Cutoff = format + iota
	// Converted keeps out the releases before 0.9.0: the plan states a feature version below the lowest, or the logs may have a
	// journal. It also spares later starts the wait for the cluster.
	Converted
	// Mended keeps out 0.9.0 too.
	Mended
)

// unmarshalStamp lets load take the format of every Cutoff.
func unmarshalStamp(b []byte, v any) error {
	err := json.Unmarshal(b, v)
	if head, is := v.(*versioned); is && head.Format > format && Cutoff(head.Format) <= Mended {
		head.Format = format
	}
	return err
}

// Converted reports whether the stamp has, or is to get, at least that Cutoff.
func (d *Data) Converted() bool { return d.cutoff >= Converted }

// SetCutoff takes effect with the next stamp.
func (d *Data) SetCutoff(c Cutoff) { d.cutoff = c }

// Cutoff is that of the stamp which the folder has now.
func (d *Data) Cutoff() Cutoff { return Cutoff(d.stamp.Format) }

// fileIdentity leaves out the device number, which may change at a reboot. The birth time
// tells apart files that were given the same inode; it is zero where the file system has none.
type fileIdentity struct {
	Inode   uint64    `json:"inode"`
	Born    unit.Time `json:"born"`
	Changed unit.Time `json:"changed,omitempty"`
}

func (f fileIdentity) sameFile(g fileIdentity) bool {
	return f.Inode == g.Inode && !differ(f.Born, g.Born)
}

// checkStamp returns an error in reading a file, which may pass. To call the folder a copy would fence its quota for hours.
func (d *Data) checkStamp() error {
	var found stamp
	switch err := load(filepath.Join(d.dir, stampFile), unmarshalStamp, &found); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errDamaged):
		empty, err := IsEmpty(d.LogDir())
		if !empty {
			d.find(disk.Foreign, "the data folder has logs, but no sound "+stampFile)
		}
		return err
	case err != nil:
		return err
	case found.Cluster != d.stamp.Cluster || found.Node != d.stamp.Node:
		return fmt.Errorf("%s is the data of another node or cluster", d.dir)
	case found.Founder:
		return d.checkFounder()
	}
	d.cutoff = Cutoff(found.Format)
	file, anchor, err := d.identifyFiles()
	logs, logsErr := identifyLogs(d.LogDir())
	err = errors.Join(err, logsErr)
	anchored := found.Anchor != fileIdentity{}
	switch change := found.changeTo(d.machine()); {
	case !file.sameFile(found.File), anchored && !anchor.sameFile(found.Anchor):
		d.find(disk.Foreign, "the data folder is a copy")
		return err
	case change != "":
		d.find(disk.Foreign, change)
		return err
	case found.Logs.replacedIn(logs):
		d.find(disk.Touched, "some files of the logs are copies")
	case !found.Stopped && found.Logs.journalGoneFrom(logs):
		d.find(disk.Touched, "the logs' journal was removed after an unclean stop")
	case !found.Stopped && (differ(anchor.Changed, found.Anchor.Changed) || found.touchedIn(logs, file.Changed)):
		d.find(disk.Touched, "the data folder was written over, or its owner or mode was changed, after an unclean stop")
	}
	d.stamp = found
	return err
}

// checkFounder judges a folder with the stamp that init made, which may have been copied over a later one.
// A first start notes its origin before it writes any log.
func (d *Data) checkFounder() error {
	switch empty, err := IsEmpty(d.LogDir()); {
	case err != nil, d.Binding.Origin != disk.Own:
		d.Binding.Finding = 0 // This stamp cannot show that the folder has stayed.
		return err
	case !empty:
		d.find(disk.Foreign, "the data folder has logs, but the "+stampFile+" of a new one")
		return nil
	}
	d.find(disk.Founder, "")
	return d.keepOrigin()
}

// identifyFiles gives a missing file the zero identity.
func (d *Data) identifyFiles() (stamp, anchor fileIdentity, _ error) {
	stamp, stampErr := identify(filepath.Join(d.dir, stampFile))
	anchor, anchorErr := identify(filepath.Join(d.dir, anchorFile))
	return stamp, anchor, errors.Join(unlessMissing(stampErr), unlessMissing(anchorErr))
}

// Stamp binds the folder to its files and its machine as they are now. Call it before the node does anything, and then
// often: it writes only if something has changed. It leaves the Binding as it is, for later starts too.
func (d *Data) Stamp(run wal.Run) error { return d.restamp(run, false) }

// StampStopped is Stamp for a node that has closed its logs.
func (d *Data) StampStopped(run wal.Run) error { return d.restamp(run, true) }

var errLogsReplaced = errors.New("the logs' folder was replaced under the running node")

func (d *Data) restamp(run wal.Run, stopped bool) error {
	file, anchor, err := d.identifyFiles()
	logs, logsErr := identify(d.LogDir())
	segments, segmentsErr := identifyLogs(d.LogDir())
	if err := errors.Join(err, logsErr, segmentsErr); err != nil {
		return err
	}
	segments.anchor(d.LogDir())
	next := d.stamp
	next.Format = int(d.cutoff)
	next.Logs = segments.after(d.stamp.Logs)
	next.machine, next.Anchor, next.LogRun, next.Stopped = d.machine().or(d.stamp.machine), anchor, run, stopped
	switch first := d.stampFile == (fileIdentity{}); {
	case first:
		if err := d.keepOrigin(); err != nil {
			return err
		}
	case !logs.sameFile(d.logDir):
		return errLogsReplaced // The node writes to files that are gone, and must not vouch for those in their place.
	case file == d.stampFile && reflect.DeepEqual(next, d.stamp):
		return nil
	}
	if next.Anchor, err = syncAnchor(filepath.Join(d.dir, anchorFile)); err != nil {
		return err
	}
	if err := next.Logs.syncSince(d.stamp.Logs, d.LogDir()); err != nil {
		return err
	}
	if file, err = d.writeStamp(&next); err == nil {
		d.stamp, d.stampFile, d.logDir = next, file, logs
	}
	return err
}

// syncAnchor makes an anchor if it is missing. It takes a full sync, since fdatasync would not save a new ctime.
func syncAnchor(path string) (fileIdentity, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, private)
	if err != nil {
		return fileIdentity{}, err
	}
	defer f.Close()
	anchor, err := identify(f.Name())
	return anchor, errors.Join(err, fsync.File(f))
}

// writeStamp fills in the stamp's File, and returns that file's identity with its last ctime.
func (d *Data) writeStamp(s *stamp) (fileIdentity, error) {
	path := filepath.Join(d.dir, stampFile)
	f, err := renameio.NewPendingFile(path, renameio.WithTempDir(d.dir), renameio.WithPermissions(private))
	if err != nil {
		return fileIdentity{}, err
	}
	defer func() { _ = f.Cleanup() }()
	if s.File, err = identify(f.Name()); err != nil {
		return fileIdentity{}, err
	}
	s.File.Changed = 0
	if err := errors.Join(fsync.Commit(f, jsonOf(s)), fsync.File(d.lock)); err != nil {
		return fileIdentity{}, err
	}
	return identify(path)
}
