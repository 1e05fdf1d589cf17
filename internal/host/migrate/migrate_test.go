package migrate

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
	"headroom/internal/core/trail"
	"headroom/internal/core/wire"
	"headroom/internal/host/wal"
)

// Package internal/lab/sim/upgrade runs nodes on every release's converted folders, and describes the archives.
const archives = "../../lab/sim/upgrade/testdata/"

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unzip(t testing.TB, archive string) string {
	files, dir := must(zip.OpenReader(archive)), t.TempDir()
	defer files.Close()
	check(t, os.CopyFS(dir, files))
	return dir
}

// killed is a node of 36f29d99 that was killed, with the boot mark that it left.
type killed struct {
	dir, logs string
	marks     map[disk.LogID][]byte
}

func unpackKilled(t testing.TB) *killed {
	dir := filepath.Join(unzip(t, archives+"36f29d99-killed.zip"), "e0")
	k := &killed{dir: dir, logs: filepath.Join(dir, "data", "log"), marks: map[disk.LogID][]byte{}}
	_, records, _ := bytes.Cut(must(os.ReadFile(dir+".mark")), []byte("\n"))
	for r := (reader{rest: records}); r.more(); {
		head := r.bytes(13)
		k.marks[disk.LogID{Kind: disk.Kind(head[8]), N: le.Uint32(head[9:])}] = r.bytes(uint64(le.Uint32(head[4:])))
	}
	return k
}

func (k *killed) open() (*Folder, error) { return Open(k.logs, 0, must(PlanIn(k.dir))) }

func (k *killed) machine() Machine {
	return Machine{Marks: maps.Clone(k.marks), Log: quiet, Remember: func(id disk.LogID, value []byte) error {
		k.marks[id] = value
		return nil
	}}
}

// start does what a node's start does, and returns its logs.
func (k *killed) start(t *testing.T) map[disk.LogID]disk.Contents {
	if old := must(k.open()); old != nil {
		check(t, old.Convert(k.machine()))
	}
	store, logs, err := wal.Open(wal.Config{Dir: k.logs, Log: quiet})
	check(t, err)
	check(t, store.Close())
	return logs
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if files[path] = ""; err == nil && !d.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestACrashAtAnyStepChangesNothingInTheOutcome(t *testing.T) {
	want := unpackKilled(t).start(t)
	const written, committed, all = 2, 4, 5
	for _, crash := range []struct {
		steps  int
		within func(k *killed) error
	}{
		{steps: 1}, {steps: written}, {steps: 3}, {steps: committed}, {steps: all},
		{written, func(k *killed) error { return os.RemoveAll(filepath.Join(k.logs+newSuffix, "edge-0")) }},
		{committed, func(k *killed) error {
			return errors.Join(os.Rename(k.logs+newSuffix, k.logs), os.RemoveAll(filepath.Join(k.logs+oldSuffix, "edge-0")))
		}},
	} {
		k := unpackKilled(t)
		before := filesIn(t, k.logs)
		for _, step := range must(k.open()).steps(k.machine())[:crash.steps:all] {
			check(t, step())
		}
		if crash.steps < committed && !maps.Equal(before, filesIn(t, k.logs)) {
			t.Errorf("%d steps have changed the old logs", crash.steps)
		}
		if crash.within != nil {
			check(t, crash.within(k))
		}
		got := k.start(t)
		if !reflect.DeepEqual(got, want) {
			t.Errorf("the logs differ after a crash at step %d", crash.steps)
		}
		for _, id := range []disk.LogID{edgeLog, planLog, {Kind: disk.Replica}} {
			if found := trail.New(nil, k.marks, got).Found(id); found != trail.Matches {
				t.Errorf("after a crash at step %d, the boot mark says %d of log %v", crash.steps, found, id)
			}
		}
		if left := must(filepath.Glob(k.logs + ".*")); len(left) > 0 || must(k.open()) != nil {
			t.Errorf("after a crash at step %d, the conversion is unfinished: %v", crash.steps, left)
		}
	}
}

// The earlier release, started in the one moment at which there is no folder of logs, makes a new one as after a lost disk.
func TestAnEarlierReleaseThatRanInMidSwapLosesNothing(t *testing.T) {
	k, want := unpackKilled(t), unpackKilled(t).start(t)
	steps := must(k.open()).steps(k.machine())
	for _, step := range steps[:len(steps)-1] {
		check(t, step())
	}
	check(t, os.CopyFS(k.logs, os.DirFS(unzip(t, "testdata/segments.zip"))))
	if !reflect.DeepEqual(k.start(t), want) {
		t.Error("the logs differ")
	}
}

func TestAConversionThatFailsLeavesTheFolderAsItWas(t *testing.T) {
	k := unpackKilled(t)
	check(t, os.Rename(filepath.Join(unzip(t, "testdata/segments.zip"), "replica-12"), filepath.Join(k.logs, "replica-12")))
	before := filesIn(t, k.dir)
	if err := must(k.open()).Convert(k.machine()); err == nil || !strings.Contains(err.Error(), "replica-12") {
		t.Errorf("a log of nonsense gave %v", err)
	}
	if !maps.Equal(before, filesIn(t, k.dir)) {
		t.Error("the folder has changed")
	}
}

func TestOldFilesAmongConvertedOnesAreRefused(t *testing.T) {
	k, old := unpackKilled(t), unpackKilled(t)
	k.start(t)
	check(t, os.Rename(filepath.Join(old.logs, "backup-1"), filepath.Join(k.logs, "backup-9")))
	if _, err := k.open(); err == nil || !strings.Contains(err.Error(), "before the upgrade") {
		t.Errorf("got %v", err)
	}
}

func TestADamagedLogStaysDamaged(t *testing.T) {
	for name, at := range map[string]int{"header": 20, "piece": 1000} {
		k := unpackKilled(t)
		for _, path := range must(listSegments(filepath.Join(k.logs, "edge-0"))) {
			segment := must(os.ReadFile(path))
			segment[at]++
			check(t, os.WriteFile(path, segment, 0o600))
		}
		if logs := k.start(t); !logs[edgeLog].Damaged || len(logs[planLog].Frames) == 0 {
			t.Errorf("with a bad %s, the edge's log has %d frames", name, len(logs[edgeLog].Frames))
		}
	}
}

// The archive was written by the first release, over several runs. Never write it again.
func TestSegmentsGiveTheirFrames(t *testing.T) {
	dir := unzip(t, "testdata/segments.zip")
	same := func(a, b disk.Frame) bool { return a.Base == b.Base && a.Trim == b.Trim && bytes.Equal(a.Data, b.Data) }
	for log, want := range map[string][]disk.Frame{
		"edge-0":     {{Base: true, Data: []byte("base")}, {Data: bytes.Repeat([]byte("long"), 25_000)}, {Trim: true}, {Data: []byte("last")}},
		"plan-0":     {{Base: true, Trim: true, Data: []byte("2")}},
		"replica-12": {{Data: []byte("a")}, {Base: true, Data: []byte("unfinished")}},
		"backup-7":   {{Data: []byte("copy")}},
	} {
		if got := must(readLog(filepath.Join(dir, log))); !slices.EqualFunc(got.Frames, want, same) {
			t.Errorf("%s has %d frames", log, len(got.Frames))
		}
	}
}

func TestALogCountsAsClosedOnlyIfItsReleaseWouldHaveBelievedAnyDisk(t *testing.T) {
	for name, c := range map[string]struct {
		state            state
		edgeLog, planLog trail.Evidence
		copied, want     bool
	}{
		"a clean stop":                   {state: state{Sealed: true}, copied: true, want: true},
		"a power loss":                   {},
		"a crash":                        {edgeLog: trail.Matches, want: true},
		"a copy after a crash":           {edgeLog: trail.Matches, copied: true},
		"a crash and an old plan":        {edgeLog: trail.Matches, planLog: trail.Contradicts},
		"an old log":                     {edgeLog: trail.Contradicts},
		"a start on trust alone":         {state: state{Sealed: true, OnTrust: true, Unconfirmed: true}},
		"the first releases":             {state: state{Format: 1}, want: true},
		"a copy from the first releases": {state: state{Format: 1}, copied: true},
	} {
		judge := conversion{Machine: Machine{Copied: c.copied}, found: map[disk.LogID]trail.Evidence{edgeLog: c.edgeLog, planLog: c.planLog}}
		if got := judge.complete(&c.state); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAFolderWaitsForMostOfItsHome(t *testing.T) {
	for _, c := range []struct {
		call           rollCall
		peerRuns, want bool
	}{
		{rollCall{0: upgraded}, false, true},
		{rollCall{0: upgraded, 1: silent}, false, false},
		{rollCall{0: upgraded, 1: upgraded, 2: notUpgraded}, false, true},
		{rollCall{0: upgraded, 1: silent, 2: notUpgraded}, true, false},
		{rollCall{0: upgraded, 1: silent, 2: ungreeted}, true, false},
		{rollCall{0: upgraded, 1: silent, 2: silent}, false, false},
		{rollCall{0: upgraded, 1: silent, 2: silent}, true, true},
	} {
		if got := c.call.suffices(c.peerRuns); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestFrozenFieldsGoToTheirNamesakes(t *testing.T) {
	var compare func(frozen, today *codec.Layout)
	compare = func(frozen, today *codec.Layout) {
		for _, f := range frozen.Fields {
			i := slices.IndexFunc(today.Fields, func(g *codec.Field) bool {
				return g.Number == f.Number && strings.EqualFold(g.Name, f.Name) && g.Kind == f.Kind && g.Count == f.Count
			})
			if i < 0 {
				t.Errorf("%v.%s is not field %d of %v", frozen.Type, f.Name, f.Number, today.Type)
			} else if f.Kind == codec.Struct {
				compare(f.Layout, today.Fields[i].Layout)
			}
		}
	}
	for _, pair := range [][2]any{
		{oldPlan{}, plan.Plan{}}, {snapshot{}, ledger.Ledger{}}, {op{}, ledger.Op{}}, {raftRecord{}, replica.Record{}},
		{recoveryState{}, replica.RecoveryState{}}, {witness{}, record.Witness{}}, {bar{}, wire.Bar{}},
	} {
		compare(codec.LayoutOf(reflect.TypeOf(pair[0])), codec.LayoutOf(reflect.TypeOf(pair[1])))
	}
}

// Whatever passes the checksums, a log is either converted or gives an error.
func FuzzLogs(f *testing.F) {
	old := must(unpackKilled(f).open())
	for _, id := range []disk.LogID{edgeLog, planLog} {
		var whole []byte
		for _, frame := range must(old.read(id)).Frames {
			whole = append(whole, frame.Data...)
		}
		f.Add(whole)
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		frames := []disk.Frame{{Data: data}}
		_, _ = replayPlan(frames)
		if m, err := replayEdge(frames, old.Plan); err == nil {
			m.restate(*m.state.head(), 0, false)
		}
	})
}
