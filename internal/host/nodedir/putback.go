package nodedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// putBackFile in a node's folder is an operator's word that its data is from an earlier time.
const putBackFile = "put-back"

// DeclarePutBack makes the node's next start disbelieve its data. It gives ErrLocked if the node runs, since that would not notice.
func (n *Node) DeclarePutBack() error {
	switch lock, err := Lock(DataDir(n.Dir)); {
	case err == nil:
		defer lock.Close()
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return save(n.Dir, file{putBackFile, public, []byte("This edge's data was put back to an earlier state. Its next start removes this file.\n")})
}

// PutBack reports whether DeclarePutBack has been called since ForgetPutBack last was.
func (n *Node) PutBack() (bool, error) {
	_, err := os.Stat(filepath.Join(n.Dir, putBackFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ForgetPutBack is for when the node has saved what it made of the declaration.
func (n *Node) ForgetPutBack() error {
	if err := os.Remove(filepath.Join(n.Dir, putBackFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncDir(n.Dir)
}
