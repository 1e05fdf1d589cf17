package nodedir

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/host/fsync"
	"headroom/internal/host/wal"
)

// logFiles binds a stamp to the logs' own files, by their paths. A restore that skips what is unchanged, as rsync does,
// touches only those.
//
// A write gives a file one time as its mtime and ctime, so Changed is zero unless something else was done to it last.
// A plain cp looks like a write too, so each log has an anchor of its own, which nothing writes to.
type logFiles map[string]fileIdentity

func identifyLogs(dir string) (logFiles, error) {
	paths, err := wal.OwnFiles(dir)
	files, redone := logFiles{}, redoesRenames(dir)
	for _, path := range paths {
		switch f, err := identifyLogFile(filepath.Join(dir, path)); {
		case err == nil:
			if redone && (wal.IsSegment(path) || path == wal.JournalPath) { // It got its name by a rename.
				f.Changed = 0
			}
			files[path] = f
		case !errors.Is(err, fs.ErrNotExist): // A log deletes the files that it can spare.
			return nil, err
		}
	}
	for _, path := range anchorsBeside(paths) {
		if f, err := identify(filepath.Join(dir, path)); err == nil {
			files[path] = f
		} else if unlessMissing(err) != nil {
			return nil, err
		}
	}
	return files, err
}

func anchorsBeside(paths []string) (anchors []string) {
	for _, path := range paths {
		anchors = append(anchors, filepath.Join(filepath.Dir(path), anchorFile))
	}
	return slices.Compact(anchors)
}

// anchor makes the anchors that these logs lack, and adds them. One that cannot be made, as on a full disk, must not stop the node.
func (l logFiles) anchor(dir string) {
	for _, path := range anchorsBeside(slices.Sorted(maps.Keys(l))) {
		if _, exists := l[path]; exists {
			continue
		}
		if f, err := syncAnchor(filepath.Join(dir, path)); err == nil {
			l[path] = f
		}
	}
}

// identifyLogFile reads the mtime last, so a write meanwhile cannot make that seem the earlier.
func identifyLogFile(path string) (fileIdentity, error) {
	f, err := identify(path)
	if err != nil {
		return f, err
	}
	info, err := os.Stat(path)
	if err == nil && unit.TimeOf(info.ModTime()) >= f.Changed {
		f.Changed = 0
	}
	return f, err
}

// replacedIn reports whether another file has taken the name of one of these.
func (l logFiles) replacedIn(now logFiles) bool {
	return l.any(now, func(was, is fileIdentity) bool { return !is.sameFile(was) })
}

// journalGoneFrom reports whether there was a journal, and is none now.
func (l logFiles) journalGoneFrom(now logFiles) bool {
	_, was := l[wal.JournalPath]
	_, is := now[wal.JournalPath]
	return was && !is
}

// after keeps the Changed of the files that have since been written to. With lazytime, a power loss can bring it back.
func (l logFiles) after(earlier logFiles) logFiles {
	for path, f := range l {
		if was := earlier[path]; f.Changed == 0 && f.sameFile(was) {
			l[path] = was
		}
	}
	return l
}

// longestWalk is how long a command such as chown -R takes between the anchor and a log.
const longestWalk = time.Minute

// touchedIn reports whether a file of the logs has had its times, owner or mode set since the stamp was written.
// What changed along with the anchor came before, although a write may have hidden that until the power was lost.
func (s *stamp) touchedIn(now logFiles, written unit.Time) bool {
	return s.Logs.any(now, func(was, is fileIdentity) bool {
		withAnchor := is.Changed < written && is.Changed.Sub(s.Anchor.Changed).Abs() < longestWalk
		return is.Changed != 0 && is.Changed != was.Changed && !withAnchor
	})
}

func (l logFiles) any(now logFiles, differs func(was, is fileIdentity) bool) bool {
	for path, was := range l {
		if is, found := now[path]; found && differs(was, is) {
			return true
		}
	}
	return false
}

// syncSince saves the times that an earlier stamp does not have, which a log's own syncs leave out.
func (l logFiles) syncSince(earlier logFiles, dir string) error {
	var changed []string
	for path, f := range l {
		if f != earlier[path] {
			changed = append(changed, filepath.Join(dir, path))
		}
	}
	return fsync.Paths(changed...)
}
