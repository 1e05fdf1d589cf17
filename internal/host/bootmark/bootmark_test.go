package bootmark

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"headroom/internal/core/disk"
)

var one, two = disk.LogID{Kind: disk.Edge}, disk.LogID{Kind: disk.Account, N: 7}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// cluster returns a name that no other test shares.
func cluster(t *testing.T) string {
	t.Helper()
	name := "test-" + rand.Text()
	t.Cleanup(func() { check(t, Forget(name, 0)) })
	return name
}

func open(t *testing.T, name string) (*Mark, disk.Boot) {
	t.Helper()
	m, boot, err := Open(name, 0)
	check(t, err)
	return m, boot
}

func TestValuesOutliveTheProcessAndTheFileStaysSmall(t *testing.T) {
	name := cluster(t)
	m, _ := open(t, name)
	check(t, m.Set(two, []byte("early")))
	for i := range 30_000 {
		check(t, m.Set(one, bytes.Repeat([]byte{byte(i)}, 20)))
	}
	check(t, m.Set(one, nil))
	check(t, m.Close())
	info, err := os.Stat(m.path)
	check(t, err)

	m, boot := open(t, name)
	defer m.Close()
	if value, ok := boot.Marks[one]; !ok || len(value) > 0 || string(boot.Marks[two]) != "early" || info.Size() > 2*growth {
		t.Errorf("found %v in a file of %d bytes", boot.Marks, info.Size())
	}
}

func TestATornWriteLeavesTheValueBefore(t *testing.T) {
	name := cluster(t)
	for cut := int64(1); cut < recordOverhead+3; cut++ {
		m, _ := open(t, name)
		check(t, m.Set(one, []byte("old")))
		check(t, m.Set(one, []byte("new")))
		check(t, m.Close())
		check(t, os.Truncate(m.path, int64(m.size)-cut))
		m, boot := open(t, name)
		if check(t, m.Close()); string(boot.Marks[one]) != "old" {
			t.Errorf("with %d bytes cut off, found %q", cut, boot.Marks[one])
		}
	}
}

func TestAMarkFromAnotherBootSaysNothing(t *testing.T) {
	name := cluster(t)
	m, _ := open(t, name)
	check(t, m.Close())
	check(t, os.WriteFile(m.path, appendRecord([]byte(magic+"another boot\n"), one, []byte("x")), 0o600))
	m, boot := open(t, name)
	if check(t, m.Close()); len(boot.Marks) > 0 {
		t.Errorf("found %v", boot.Marks)
	}
}

func TestASecondProcessIsContestedAndChangesNothing(t *testing.T) {
	name := cluster(t)
	first, _ := open(t, name)
	check(t, first.Set(one, []byte("mine")))
	if second, boot := open(t, name); second != nil || !boot.Contested || boot.Marks != nil {
		t.Errorf("the second process got %+v", boot)
	}
	check(t, first.Close())
	first, boot := open(t, name)
	if check(t, first.Close()); boot.Contested || string(boot.Marks[one]) != "mine" {
		t.Errorf("the next process got %+v", boot)
	}
}

func BenchmarkSet(b *testing.B) {
	name := "bench-" + rand.Text()
	m, _, err := Open(name, 0)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = errors.Join(m.Close(), Forget(name, 0)) }()
	for value := make([]byte, 18); b.Loop(); {
		if err := m.Set(one, value); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOnlyTheClocksEntryIsLostInAnotherTimeNamespace(t *testing.T) {
	name := cluster(t)
	m, _ := open(t, name)
	check(t, errors.Join(m.Set(one, []byte("log")), m.Set(clockKey, []byte("memo")), m.Close()))
	m, boot := open(t, name)
	if check(t, m.Close()); string(boot.Marks[clockKey]) != "memo" {
		t.Errorf("in the same namespace, found %v", boot.Marks)
	}
	actual := clockOffsets
	defer func() { clockOffsets = actual }()
	clockOffsets = func() ([]byte, error) { return []byte("monotonic 300 0\n\x00"), nil }
	m, boot = open(t, name)
	if check(t, m.Close()); boot.Marks[clockKey] != nil || string(boot.Marks[one]) != "log" {
		t.Errorf("in another namespace, found %v", boot.Marks)
	}
}

// ownFolder gives a test a folder of marks that it may spoil.
func ownFolder(t *testing.T) string {
	t.Helper()
	shared, err := dir()
	check(t, err)
	folder, err := os.MkdirTemp(shared, "test-") //nolint:usetesting // It must lie in memory.
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(folder)) })
	t.Setenv(DirVariable, folder)
	return folder
}

func TestAMarkThatIsSweptAwayIsWrittenAgain(t *testing.T) {
	for name, sweep := range map[string]func(path string) error{
		"the mark":   os.Remove,
		"its lock":   func(path string) error { return os.Remove(path + ".lock") },
		"its folder": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"its end":    func(path string) error { return os.Truncate(path, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			ownFolder(t)
			m, _ := open(t, "c")
			check(t, m.Set(one, []byte("before")))
			if !m.Intact() {
				t.Fatal("a new mark is not intact")
			}
			check(t, errors.Join(sweep(m.path), m.Set(two, []byte("after"))))
			if m.Intact() {
				t.Fatal("the loss went unseen")
			}
			check(t, m.Restore())
			if _, boot := open(t, "c"); !boot.Contested || !m.Intact() {
				t.Error("the mark is not locked and intact again")
			}
			check(t, m.Close())
			m, boot := open(t, "c")
			if check(t, m.Close()); string(boot.Marks[one]) != "before" || string(boot.Marks[two]) != "after" {
				t.Errorf("found %v", boot.Marks)
			}
		})
	}
}

func TestAnotherProcesssMarkIsLeftAlone(t *testing.T) {
	folder := ownFolder(t)
	first, _ := open(t, "c")
	defer first.Close()
	check(t, os.RemoveAll(folder))
	second, _ := open(t, "c")
	defer second.Close()
	if first.Restore() == nil {
		t.Error("the first process took the mark back")
	}
	for range 3 {
		_ = first.Set(one, make([]byte, growth)) // It fails once the file is due to be written afresh.
	}
	if first.Intact() || !second.Intact() {
		t.Errorf("intact: the first %v, the second %v", first.Intact(), second.Intact())
	}
}

func TestTheFirstOfSystemdsFoldersIsUsed(t *testing.T) {
	folder := ownFolder(t)
	t.Setenv(DirVariable, "")
	t.Setenv("RUNTIME_DIRECTORY", folder+":"+filepath.Join(folder, "second"))
	if got, err := dir(); got != folder || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
