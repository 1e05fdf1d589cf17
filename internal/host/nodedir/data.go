package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"headroom/internal/core/unit"
)

// stamp says whose a data folder is, and records the identity of the very file that holds it,
// which no copy shares. Each run writes a new file, so a copy from an earlier run is seen even
// when it is written over the files in place.
type stamp struct {
	versioned
	Cluster string       `json:"cluster"`
	Node    unit.NodeID  `json:"node"`
	Founder bool         `json:"founder,omitempty"`
	File    fileIdentity `json:"file,omitzero"`
	Device  string       `json:"device,omitempty"` // The disk's serial tells a copy of its blocks from the original.
}

// fileIdentity leaves out the device number, which may change at a reboot. The birth time
// tells apart files that were given the same inode; it is zero where the file system has none.
type fileIdentity struct {
	Inode uint64    `json:"inode"`
	Born  unit.Time `json:"born"`
}

// Data is a node's data folder, locked against other processes.
type Data struct {
	Founder bool // it is as init or apply made it, and has never been started
	Copied  bool // it is not the folder that this node last wrote to
	Stamped bool // it has a stamp from an earlier run, and is no copy

	dir  string
	mine stamp
	lock *os.File
}

// OpenData locks the data folder, which it makes if it is missing.
func (n *Node) OpenData() (*Data, error) {
	d := &Data{dir: DataDir(n.Dir), mine: stamp{versioned: current(), Cluster: n.Plan.Cluster, Node: n.ID}}
	err := os.MkdirAll(d.dir, 0o700)
	if err == nil {
		d.lock, err = Lock(d.dir)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(d.inspect(), syncDir(n.Dir)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Data) inspect() error {
	var err error
	if d.mine.Device, err = serialOf(d.dir); err != nil {
		return err
	}
	path := filepath.Join(d.dir, stampFile)
	var found stamp
	var unread *fs.PathError
	switch err := load(path, json.Unmarshal, &found); {
	case errors.Is(err, errFormat), errors.As(err, &unread) && !errors.Is(err, fs.ErrNotExist):
		return err // An error may pass, while calling the folder a copy would fence its quota for hours.
	case err != nil:
		// Nothing vouches for whatever logs are here.
		empty, err := IsEmpty(d.LogDir())
		d.Copied = !empty
		return err
	case found.Cluster != d.mine.Cluster || found.Node != d.mine.Node:
		return fmt.Errorf("%s is the data of another node or cluster", d.dir)
	case found.Founder:
		d.Founder = true
		return nil
	}
	actual, err := identify(path)
	d.Copied = actual != found.File || found.Device != "" && d.mine.Device != "" && found.Device != d.mine.Device
	d.Stamped = !d.Copied
	return err
}

// LogDir is where the node keeps its logs.
func (d *Data) LogDir() string { return filepath.Join(d.dir, logDir) }

// Stamp makes the folder this node's own: the next start finds it neither Founder nor Copied.
// Call it once the node has saved what it makes of those two.
func (d *Data) Stamp() error {
	f, err := renameio.NewPendingFile(filepath.Join(d.dir, stampFile), renameio.WithTempDir(d.dir), renameio.WithPermissions(private))
	if err != nil {
		return err
	}
	defer func() { _ = f.Cleanup() }()
	if d.mine.File, err = identify(f.Name()); err != nil {
		return err
	}
	if _, err := f.Write(jsonOf(d.mine)); err != nil {
		return err
	}
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return d.lock.Sync()
}

// Close unlocks the folder.
func (d *Data) Close() error { return d.lock.Close() }
