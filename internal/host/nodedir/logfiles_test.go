package nodedir

import (
	"os"
	"testing"
	"time"

	"headroom/internal/core/disk"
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
	check(os.Chtimes(segment, time.Time{}, time.Unix(1e9, 0)))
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
