package bootmark

import (
	"os"
	"testing"
)

func TestAMarkThatCannotBeOpenedAtTheStartIsWrittenOnceItCan(t *testing.T) {
	name := cluster(t)
	old, _ := open(t, name)
	check(t, old.Set(two, []byte("of an earlier process")))
	check(t, old.Close())
	check(t, os.Mkdir(old.path+".new", 0o700))
	t.Cleanup(func() { check(t, os.RemoveAll(old.path+".new")) })

	m, boot, err := Open(name, 0)
	if err == nil || m == nil || boot.Marks != nil {
		t.Fatalf("Open gives the mark %v, %+v and the error %v", m, boot, err)
	}
	check(t, m.Set(one, []byte("set meanwhile")))
	if m.Intact() || m.Restore() == nil {
		t.Fatal("the mark is kept, although it cannot be written")
	}
	check(t, os.Remove(old.path+".new"))
	check(t, m.Restore())
	check(t, m.Close())

	next, boot := open(t, name)
	check(t, next.Close())
	if len(boot.Marks) != 1 || string(boot.Marks[one]) != "set meanwhile" {
		t.Fatalf("the next process finds %v", boot.Marks)
	}
}
