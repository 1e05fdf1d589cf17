package nodedir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

func TestARestoreOfOnlyTheChangedFilesIsNoticed(t *testing.T) {
	s := crashedSite(t)
	put := func(name string) { check(save(s.path("log/edge-0"), file{name, private, []byte("frames")})) }
	segment := s.path("log/edge-0/000001.seg")
	put("000001.seg")
	put("000002.seg")
	s.binds("a new log", disk.Own)

	check(os.WriteFile(segment, []byte("more frames"), private))
	check(os.Remove(s.path("log/edge-0/000002.seg")))
	put("000003.seg")
	s.binds("a log that has gone on", disk.Own)

	put("000001.seg")
	s.binds("a segment that was replaced", disk.Touched)

	check(os.WriteFile(segment, []byte("frames"), private))
	s.binds("a log that has gone on again", disk.Own)
	if redoesRenames(s.dir) {
		t.Skip("a segment's times say nothing on this file system")
	}
	s.setTimeBack("log/edge-0/000001.seg")
	s.binds("a segment that was restored in place, with its time", disk.Touched)
}

func TestANewFolderThatIsCopiedOverLogsDoesNotVouchForThem(t *testing.T) {
	s, fresh := newSite(t), t.TempDir()
	s.copy(s.dir, fresh)
	check(must(must(OpenNode(s.dir)).OpenData()).Close())
	check(save(s.path("log"), file{"plan", private, nil}))
	s.binds("a first start that crashed before its stamp", disk.Founder)
	s.copy(fresh, s.dir)
	s.binds("logs under a new folder's stamp", disk.Foreign)
}

func TestAJournalThatIsRemovedAfterACrashIsNoticed(t *testing.T) {
	s := crashedSite(t)
	check(save(s.path("log/journal"), file{"ring", private, []byte("commits")}))
	s.binds("a new journal", disk.Own)
	check(os.RemoveAll(s.path("log/journal")))
	s.binds("logs without their journal", disk.Touched)
}

func TestAReceiptThatWasRestoredInPlaceIsNoticed(t *testing.T) {
	s := crashedSite(t)
	check(save(s.path("log/edge-0"), file{"synced", private, nil}))
	check(os.WriteFile(s.path("log/edge-0/synced"), []byte("later"), private))
	s.binds("a new log", disk.Own)
	s.setTimeBack("log/edge-0/synced")
	s.binds("a receipt with an old time", disk.Touched)
}

func TestALogThatWasCopiedBackInPlaceWithoutItsTimesIsNoticed(t *testing.T) {
	writtenOver(t, "*").binds("a log that was written over", disk.Touched)
}

// This is expected to fail. Such a copy leaves the same traces as the node's own writes.
func TestKnownIssueALogThatIsCopiedBackWithoutItsAnchorPassesForItsOwn(t *testing.T) {
	writtenOver(t, "synced").binds("a log that was written over, all but its anchor", disk.Own)
}

// writtenOver returns a crashed site, some of whose log's files have since been written in place.
func writtenOver(t *testing.T, pattern string) *site {
	s := crashedSite(t)
	check(save(s.path("log/edge-0"), file{"synced", private, nil}))
	s.binds("a new log", disk.Own)
	stamped := must(identify(s.path(stampFile))).Changed
	for _, path := range must(filepath.Glob(s.path("log/edge-0/" + pattern))) {
		for again := true; again; again = must(identify(path)).Changed <= stamped {
			check(os.WriteFile(path, must(os.ReadFile(path)), private))
		}
	}
	return s
}

// setTimeBack gives a file an old mtime, and a ctime that is later than the stamp's.
func (s *site) setTimeBack(name string) {
	for again := true; again; again = must(identify(s.path(name))).Changed <= must(identify(s.path(stampFile))).Changed {
		check(os.Chtimes(s.path(name), time.Time{}, time.Unix(1e9, 0)))
	}
}

func TestTimesThatAPowerLossTookBackAreNoRestore(t *testing.T) {
	at := func(d time.Duration) unit.Time { return unit.TimeOf(time.Unix(1e9, 0).Add(d)) }
	segment := func(changed unit.Time) logFiles { return logFiles{"segment": {Inode: 1, Changed: changed}} }
	named, chowned, stamped := at(0), at(time.Hour), at(time.Hour+time.Second)
	s := stamp{Anchor: fileIdentity{Changed: chowned}, Logs: segment(0).after(segment(named))}
	for changed, want := range map[unit.Time]bool{0: false, named: false, chowned + 1: false, named + 1: true, stamped + 1: true} {
		if got := s.touchedIn(segment(changed), stamped); got != want {
			t.Errorf("a ctime of %d counts as a restore: %t", changed, got)
		}
	}
}
