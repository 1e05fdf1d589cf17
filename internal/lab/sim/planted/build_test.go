package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var keep = flag.String("keep", "", "leave the altered sources in this folder, for 'go run -overlay DIR/overlay.json ./cmd/headroom'")

// sources are altered files of the core, by their path under it.
type sources map[string]string

const core = "../../../core"

// replace changes the one place where a file matches a pattern.
func (s sources) replace(t *testing.T, file, pattern, with string) {
	t.Helper()
	if s[file] == "" {
		original, err := os.ReadFile(filepath.Join(core, file))
		if err != nil {
			t.Fatal(err)
		}
		s[file] = string(original)
	}
	re := regexp.MustCompile(pattern)
	if n := len(re.FindAllString(s[file], -1)); n != 1 {
		t.Errorf("%s matches %q %d times, not once; bring this test up to date with it", file, pattern, n)
	}
	s[file] = re.ReplaceAllLiteralString(s[file], with)
}

// build runs a go command that makes a program, with the altered files in place of the real ones.
func (s sources) build(t *testing.T, name, command string, args ...string) (program string) {
	t.Helper()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	if t.Failed() { // The list is out of date.
		t.FailNow()
	}
	dir := t.TempDir()
	if *keep != "" {
		dir = *keep
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for _, file := range slices.Sorted(maps.Keys(s)) {
		original, err := filepath.Abs(filepath.Join(core, file))
		must(err)
		overlay.Replace[original] = filepath.Join(dir, fmt.Sprint(len(overlay.Replace), ".go"))
		must(os.WriteFile(overlay.Replace[original], []byte(s[file]), 0o600))
	}
	listing, err := json.Marshal(overlay)
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), listing, 0o600))

	program = filepath.Join(dir, name)
	flags := []string{command, "-overlay", filepath.Join(dir, "overlay.json"), "-o", program}
	build := exec.CommandContext(t.Context(), "go", append(flags, args...)...)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}
