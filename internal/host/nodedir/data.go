package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"headroom/internal/core/disk"
	"headroom/internal/host/fsync"
	"headroom/internal/host/wal"
)

const (
	// putBackFile in a node's folder is an operator's word that its data is from an earlier time.
	putBackFile = "put-back"
	// originFile in the data folder keeps what a start has found, until the node has acted on it.
	originFile = "origin.json"

	// nodeLevels is how deep a node's folder is: data, log, each log, and its files.
	nodeLevels = 4
)

type storedOrigin struct {
	versioned
	Origin  disk.Origin  `json:"origin"`
	Why     string       `json:"why,omitempty"`
	Finding disk.Finding `json:"finding,omitempty"`

	Declaration disk.Finding `json:"declaration,omitempty"`
	DeclaredIn  fileIdentity `json:"declaredIn,omitzero"`
}

// Data is a node's data folder, locked against other processes. It is not safe for concurrent use.
type Data struct {
	Binding disk.Binding

	node    *Node
	dir     string
	lock    *os.File
	machine func() machine

	stamp      stamp        // This is the latest that was read or written.
	stampFile  fileIdentity // It is zero until this process has written a stamp.
	logDir     fileIdentity // The logs were in this folder then.
	cutoff     Cutoff
	declaredIn fileIdentity // This is the putBackFile, which each declaration replaces.
}

// OpenData locks the data folder, which it makes if it is missing, and finds out where it comes from. It syncs
// all of the node's folder, which may just have been copied here.
func (n *Node) OpenData() (*Data, error) { return n.openData(watchMachine(DataDir(n.Dir))) }

func (n *Node) openData(machine func() machine) (*Data, error) {
	d := &Data{node: n, dir: DataDir(n.Dir), machine: machine, cutoff: NoCutoff}
	d.stamp = stamp{versioned: current(), Cluster: n.Plan.Cluster, Node: n.ID}
	err := os.MkdirAll(d.dir, 0o700)
	if err == nil {
		d.lock, err = Lock(d.dir)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(d.recallOrigin(), d.checkStamp(), d.checkPutBack(), fsync.Folder(n.Dir, nodeLevels)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// find notes an origin, unless a graver one is known.
func (d *Data) find(origin disk.Origin, why string) {
	if origin > d.Binding.Origin {
		d.Binding = disk.Binding{Origin: origin, Why: why}
	}
	d.Binding.Recalled = d.Binding.Recalled && origin < disk.Foreign
	d.Binding.Finding, d.Binding.Declaration = disk.Finding(rand.Uint64()), 0
	if d.Binding.Origin == disk.PutBack {
		d.Binding.Declaration = d.Binding.Finding
	}
}

func (d *Data) recallOrigin() error {
	var earlier storedOrigin
	err := load(filepath.Join(d.dir, originFile), json.Unmarshal, &earlier)
	if errors.Is(err, errDamaged) {
		d.find(disk.Foreign, originFile+" is damaged")
		return nil
	}
	d.Binding = disk.Binding{Origin: earlier.Origin, Why: earlier.Why, Recalled: err == nil, Finding: earlier.Finding, Declaration: earlier.Declaration}
	d.declaredIn = earlier.DeclaredIn
	return unlessMissing(err)
}

func (d *Data) checkPutBack() error {
	file, err := identify(filepath.Join(d.node.Dir, putBackFile))
	if err != nil {
		return unlessMissing(err)
	}
	earlier := d.Binding.Declaration
	if d.find(disk.PutBack, "an operator has declared that the disk was put back"); file == d.declaredIn {
		d.Binding.Declaration = earlier
	}
	d.declaredIn = file
	return nil
}

// CheckLog adds to the Binding what the run of the edge's log shows. An empty log speaks for itself.
func (d *Data) CheckLog(run wal.Run) {
	if run != 0 && run < d.stamp.LogRun {
		d.find(disk.Foreign, "the edge's log is older than the rest of its data folder")
	}
}

// LogDir is where the node keeps its logs.
func (d *Data) LogDir() string { return LogDir(d.node.Dir) }

// keepOrigin lets the next start find the Binding, although a new stamp no longer shows it.
func (d *Data) keepOrigin() error {
	if d.Binding.Origin == disk.Own {
		return nil
	}
	return save(d.dir, file{originFile, private, jsonOf(storedOrigin{current(), d.Binding.Origin, d.Binding.Why, d.Binding.Finding, d.Binding.Declaration, d.declaredIn})})
}

// Bind makes a stamped folder the node's own. Call it once the node has saved what it makes of the Binding.
func (d *Data) Bind() error {
	if d.Binding.Origin == disk.Own {
		return nil
	}
	err := errors.Join(
		unlessMissing(os.Remove(filepath.Join(d.dir, originFile))), unlessMissing(os.Remove(filepath.Join(d.node.Dir, putBackFile))),
		d.lock.Sync(), syncDir(d.node.Dir))
	if err == nil {
		d.Binding = disk.Binding{}
	}
	return err
}

// Close unlocks the folder.
func (d *Data) Close() error { return d.lock.Close() }

// DeclarePutBack makes the node's next start disbelieve its data. It gives ErrLocked if the node runs, since that would not notice.
func (n *Node) DeclarePutBack() error {
	switch lock, err := Lock(DataDir(n.Dir)); {
	case err == nil:
		defer lock.Close()
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return save(n.Dir, file{putBackFile, public, fmt.Appendln(nil, "This node's data was put back to an earlier state. Its next start removes this file.")})
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
