package nodedir

import (
	"os"
	"path/filepath"
)

// supersededFile in a node's folder keeps a machine that was replaced from evicting its replacement at its next boot.
const supersededFile = "superseded"

// NoteSuperseded saves that another machine or folder has taken the node over. The note is empty, so a full disk takes it.
func (n *Node) NoteSuperseded() error {
	return save(n.Dir, file{supersededFile, public, nil})
}

// Superseded returns the path of that note, or nothing if there is none.
func (n *Node) Superseded() (note string, _ error) {
	note = filepath.Join(n.Dir, supersededFile)
	if _, err := os.Stat(note); err != nil {
		return "", unlessMissing(err)
	}
	return note, nil
}
