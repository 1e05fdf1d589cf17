package bootmark

import (
	"os"
	"testing"
)

func TestAMarkIsBelievedAndKeptWhileItsFolderIsFull(t *testing.T) {
	name := cluster(t)
	old, _ := open(t, name)
	check(t, old.Set(two, []byte("of an earlier process")))
	check(t, write(old.file, []byte("torn")))
	check(t, old.Close())
	check(t, os.Symlink("/dev/full", old.path+".new"))
	t.Cleanup(func() { check(t, os.RemoveAll(old.path+".new")) })

	m, _ := open(t, name)
	check(t, m.Set(one, []byte("set meanwhile")))
	if !m.Intact() {
		t.Fatal("the mark is not intact")
	}
	check(t, m.Close())

	next, boot := open(t, name)
	check(t, next.Close())
	if string(boot.Marks[two]) != "of an earlier process" || string(boot.Marks[one]) != "set meanwhile" {
		t.Fatalf("the next process finds %v", boot.Marks)
	}
}
