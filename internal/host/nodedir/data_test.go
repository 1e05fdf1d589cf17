package nodedir

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/host/wal"
)

// site is a node's folder on a machine whose identifiers a test can change.
type site struct {
	*testing.T
	dir     string
	machine machine
	run     wal.Run
}

// newSite has a folder that was made elsewhere, and has never been started.
func newSite(t *testing.T) *site {
	s := &site{T: t, dir: filepath.Join(t.TempDir(), "node"), machine: machine{"serial", "uuid", "id", []string{"a", "b"}}}
	check(os.CopyFS(s.dir, os.DirFS(found(t).NodeDir(0))))
	return s
}

// crashedSite has a folder whose node has run, and was killed.
func crashedSite(t *testing.T) *site {
	s := newSite(t)
	s.binds("a fresh folder", disk.Founder)
	return s
}

func (s *site) path(name string) string { return filepath.Join(DataDir(s.dir), name) }

func (s *site) start(what string, want disk.Origin) *Data {
	s.Helper()
	d := must(must(OpenNode(s.dir)).openData(func() machine { return s.machine }))
	check(save(d.LogDir(), file{"edge", private, []byte("frames")}))
	d.CheckLog(s.run)
	check(d.Stamp(s.run))
	if d.Binding.Origin != want || d.Binding.Stayed() != (d.Binding.Why == "") {
		s.Errorf("%s: got %+v, want origin %d", what, d.Binding, want)
	}
	return d
}

// binds wants an origin to be found again after a crash, and no more once the node has acted on it.
func (s *site) binds(what string, want disk.Origin) {
	s.Helper()
	check(s.start(what, want).Close())
	d := s.start(what+", after a crash", want)
	check(errors.Join(d.Bind(), d.Close()))
	check(s.start(what+", once it is bound", disk.Own).Close())
}

func (s *site) copy(from, to string) {
	check(exec.CommandContext(s.Context(), "cp", "-a", from+"/.", to).Run())
}

// touch changes the anchor's ctime, whose clock may tick only every few milliseconds.
func (s *site) touch(change func()) {
	for before := must(identify(s.path(anchorFile))); must(identify(s.path(anchorFile))) == before; {
		change()
	}
}

func (s *site) chmod() { s.touch(func() { check(os.Chmod(s.path(anchorFile), private)) }) }

func (s *site) changeMachine() { s.machine = machine{"other", "other", "other", []string{"c"}} }

func TestCopiesOfTheFilesAreNoticed(t *testing.T) {
	s, snapshot := crashedSite(t), t.TempDir()
	s.copy(s.path(""), snapshot)
	s.touch(func() { s.copy(snapshot, s.path("")) })
	s.binds("this run's copy, written in place", disk.Touched)
	s.copy(snapshot, s.path(""))
	s.binds("an earlier run's copy, written in place", disk.Foreign)
	s.copy(s.path(""), snapshot)
	check(os.RemoveAll(s.path("")))
	s.copy(snapshot, s.path(""))
	s.binds("a restored copy", disk.Foreign)
	check(os.WriteFile(s.path(stampFile), []byte("\x00\x00"), private))
	s.binds("a damaged stamp", disk.Foreign)
	check(os.Remove(s.path(stampFile)))
	s.binds("logs without a stamp", disk.Foreign)
	s.run = 2
	s.binds("a log that has gone on", disk.Own)
	s.run = 1
	s.binds("the log of an earlier run", disk.Foreign)
}

func TestADeclarationIsNamedAgainOnlyIfNothingHasHappenedSince(t *testing.T) {
	declare := func(s *site) { check(must(OpenNode(s.dir)).DeclarePutBack()) }
	declaration := func(s *site) disk.Finding {
		d := s.start("a declared disk", disk.PutBack)
		check(d.Close())
		return d.Binding.Declaration
	}
	for name, since := range map[string]func(*site){
		"another declaration": declare,
		"another machine":     (*site).changeMachine,
		"a touched anchor":    (*site).chmod,
		"an earlier log":      func(s *site) { s.run = 1 },
		"lost data":           func(s *site) { check(os.RemoveAll(s.path(""))) },
	} {
		s := crashedSite(t)
		s.run = 2
		declare(s)
		first := declaration(s)
		if again := declaration(s); first == 0 || again != first {
			t.Errorf("a restart names %d, after %d", again, first)
		}
		since(s)
		if next, afterRestart := declaration(s), declaration(s); next == first || afterRestart == first {
			t.Errorf("%s passes for the first declaration", name)
		}
	}
}

func TestACopyIsRecalledOnlyUntilItIsCopiedAgain(t *testing.T) {
	s := crashedSite(t)
	for i, moves := range []bool{true, false, true} {
		if next := t.TempDir(); moves {
			s.copy(s.dir, next)
			s.dir = next
		}
		d := s.start("a copy", disk.Foreign)
		if check(d.Close()); d.Binding.Recalled == moves {
			t.Errorf("start %d finds %+v", i, d.Binding)
		}
	}
}

func TestAFindingIsNamedAgainOnlyIfNothingNewIsFound(t *testing.T) {
	move := func(s *site) {
		next := t.TempDir()
		s.copy(s.dir, next)
		s.dir = next
	}
	finding := func(s *site) disk.Finding {
		d := s.start("a copy", disk.Foreign)
		check(d.Close())
		return d.Binding.Finding
	}
	for name, harm := range map[string]func(*site){
		"another move":     move,
		"another machine":  (*site).changeMachine,
		"a touched anchor": (*site).chmod,
		"a new folder's stamp": func(s *site) {
			fresh := must(os.ReadFile(newSite(t).path(stampFile)))
			var stamp map[string]any
			check(json.Unmarshal(fresh, &stamp))
			stamp["cluster"] = must(OpenNode(s.dir)).Plan.Cluster
			check(os.WriteFile(s.path(stampFile), jsonOf(stamp), private))
		},
	} {
		s := crashedSite(t)
		move(s)
		first := finding(s)
		if again := finding(s); first == 0 || again != first {
			t.Fatalf("two starts find %d and %d", first, again)
		}
		harm(s)
		if found, recalled := finding(s), finding(s); found == first || recalled == first {
			t.Errorf("%s passes for the first move", name)
		}
	}
}

func TestWhatIsNoCopy(t *testing.T) {
	s := crashedSite(t)
	s.copy(s.path(""), t.TempDir())
	s.binds("a folder that was backed up", disk.Own)
	check(os.Rename(s.dir, s.dir+"2"))
	s.dir += "2"
	d := s.start("a renamed folder", disk.Own)
	check(errors.Join(d.StampStopped(0), d.Close()))
	s.chmod()
	s.binds("a new mode after a clean stop", disk.Own)
	s.chmod()
	s.binds("a new mode after the crash that followed", disk.Touched)
	check(os.RemoveAll(s.path("")))
	s.binds("a wiped disk", disk.Own)
}

func TestAStampWithNoAnchorOrMachineIsABinding(t *testing.T) {
	s := newSite(t)
	old := stamp{versioned: current(), Cluster: must(OpenNode(s.dir)).Plan.Cluster, File: must(identify(s.path(stampFile)))}
	check(os.WriteFile(s.path(stampFile), jsonOf(old), private))
	s.binds("an earlier release's stamp", disk.Own)
}

func TestAnIdentifierSpeaksOnlyIfItIsReadBothTimes(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*machine)
		want   disk.Origin
	}{
		"another disk":       {func(m *machine) { m.Device = "other" }, disk.Foreign},
		"other firmware":     {func(m *machine) { m.Firmware = "other" }, disk.Foreign},
		"another machine id": {func(m *machine) { m.MachineID = "other" }, disk.Foreign},
		"other cards":        {func(m *machine) { m.MACs = []string{"c"} }, disk.Foreign},
		"one new card":       {func(m *machine) { m.MACs = []string{"c", "b"} }, disk.Own},
	} {
		s := crashedSite(t)
		changed := s.machine
		c.change(&changed)
		s.machine = machine{}
		s.binds("nothing can be read", disk.Own)
		s.machine = changed
		s.binds(name, c.want)
	}
}

func TestARunningNodeBindsAgainAfterAChange(t *testing.T) {
	s := crashedSite(t)
	for name, change := range map[string]func(){
		"a live migration": func() { s.machine.Firmware, s.machine.MACs = "other", []string{"c"} },
		"a new mode":       s.chmod,
		"a deleted stamp":  func() { check(os.Remove(s.path(stampFile))) },
		"a deleted anchor": func() { check(os.Remove(s.path(anchorFile))) },
	} {
		d := s.start("before "+name, disk.Own)
		change()
		check(d.Stamp(0))
		written := must(identify(s.path(stampFile)))
		if check(errors.Join(d.Stamp(0), d.Close())); must(identify(s.path(stampFile))) != written {
			t.Errorf("after %s, the stamp is written although nothing has changed", name)
		}
		s.binds(name, disk.Own)
	}
}

func TestARunningNodeVouchesForNoFolderThatHasReplacedItsOwn(t *testing.T) {
	s, snapshot := crashedSite(t), t.TempDir()
	d := s.start("a restart", disk.Own)
	s.copy(s.path(""), snapshot)
	check(os.Rename(s.path(""), s.path("")+".aside"))
	s.copy(snapshot, s.path(""))
	if err := errors.Join(d.Stamp(0), d.Close()); !errors.Is(err, errLogsReplaced) {
		t.Errorf("stamping gives %v", err)
	}
	s.binds("the copy", disk.Foreign)
}

func TestAStampThatCannotBeReadIsNoCopy(t *testing.T) {
	s := crashedSite(t)
	stamp := s.path(stampFile)
	check(os.Rename(stamp, stamp+".aside"))
	check(os.Mkdir(stamp, 0o700)) // Reading it now fails, as on a passing I/O error.
	if d, err := must(OpenNode(s.dir)).OpenData(); err == nil {
		t.Fatalf("the folder opened as %+v", d)
	}
	check(errors.Join(os.Remove(stamp), os.Rename(stamp+".aside", stamp)))
	s.binds("once the error has passed", disk.Own)
}

func TestOnlyAStoppedNodeIsDeclaredPutBackInItsFolder(t *testing.T) {
	s := crashedSite(t)
	node, running := must(OpenNode(s.dir)), s.start("a restart", disk.Own)
	if err := errors.Join(node.DeclarePutBack(), running.Close()); !errors.Is(err, ErrLocked) {
		t.Errorf("while it runs, the declaration gives %v", err)
	}
	s.binds("a refused declaration", disk.Own)
	for _, state := range []string{"stopped", "without data"} {
		check(node.DeclarePutBack())
		s.binds(state, disk.PutBack)
		check(os.RemoveAll(s.path("")))
	}
}
