package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheManualsContentsLinkToEveryPage(t *testing.T) {
	t.Parallel()
	contents := prose(t, "../../docs/README.md")
	check(t, fs.WalkDir(os.DirFS("../../docs"), ".", func(name string, _ fs.DirEntry, err error) error {
		if filepath.Ext(name) == ".md" && name != "README.md" && !strings.Contains(contents, "]("+name+")") {
			t.Errorf("docs/README.md must list %s", name)
		}
		return err
	}))
}
