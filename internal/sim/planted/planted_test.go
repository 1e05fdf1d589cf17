package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var census = flag.Int("census", 0, "run this many seeds on each bug, and log every violation's count")

// maxSeeds is many times what the rarest bug needs. A hunt stops at its first catch.
const maxSeeds = 5000

func TestEachPlantedBugIsCaughtByName(t *testing.T) {
	hunt := buildHunt(t)
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			args := []string{"-want", string(b.want), "-seeds", fmt.Sprint(maxSeeds)}
			if *census > 0 {
				args = []string{"-seeds", fmt.Sprint(*census)}
			}
			cmd := exec.CommandContext(t.Context(), hunt, args...)
			cmd.Env = append(os.Environ(), "PLANTED="+b.name)
			out, err := cmd.CombinedOutput()
			if t.Logf("%s", out); err != nil && *census == 0 {
				t.Errorf("it was not caught as %s: %v", b.want, err)
			}
		})
	}
}

// buildHunt builds one program with every bug in it, each behind its name in the environment.
func buildHunt(t *testing.T) string {
	core, err := filepath.Abs("../../core")
	if err != nil {
		t.Fatal(err)
	}
	sources := map[string]string{}
	for _, b := range bugs {
		for _, e := range b.edits {
			path := filepath.Join(core, e.file)
			if sources[path] == "" {
				original, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				sources[path] = string(original)
			}
			if n := strings.Count(sources[path], e.old); n != 1 {
				t.Fatalf("%s has %q %d times, not once; bring the bug %q up to date with it", e.file, e.old, n, b.name)
			}
			sources[path] = strings.Replace(sources[path], e.old, strings.ReplaceAll(e.with, "BUG", fmt.Sprintf("(planted == %q)", b.name)), 1)
			dir := filepath.Dir(path)
			sources[filepath.Join(dir, "planted.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar planted = os.Getenv(\"PLANTED\")\n", filepath.Base(dir))
		}
	}

	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, data []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	for path, source := range sources {
		replace[path] = write(fmt.Sprint(len(replace), ".go"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	hunt := filepath.Join(dir, "hunt")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", write("overlay.json", overlay), "-o", hunt, "./testdata/hunt")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return hunt
}
