package clients

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "10") // The tests mostly wait for a ttl to pass. The command line may still say otherwise.
	rig.Main(m)
}

// language is a client, which is built from a copy of its source and installed in a folder outside the checkout.
type language struct {
	name    string
	needs   []string
	install func() ([]string, error) // It returns the command that runs a box.
}

var languages = []language{
	{"go", nil, sync.OnceValues(func() ([]string, error) {
		return []string{installed("gobox")}, rig.Build(".", installed("gobox"), "./testdata/gobox")
	})},
	{"python", []string{"python3", "flit"}, sync.OnceValues(func() ([]string, error) {
		return []string{installed("python/venv/bin/python"), "-I", installed("python/box.py")}, script("python", `
			(cd source && flit build --format wheel)
			python3 -m venv venv
			venv/bin/pip install --no-index source/dist/*.whl
			test -f venv/lib/*/site-packages/headroom/py.typed
			cp "$ROOT/verify/doors/clients/testdata/box.py" .`)
	})},
	{"typescript", []string{"node", "npm"}, sync.OnceValues(func() ([]string, error) {
		// The box and the manual's program are compiled against the package's own declarations.
		return []string{"node", installed("typescript/box.js")}, script("typescript", `
			(cd source && npm ci --prefer-offline --no-audit && npm pack)
			echo '{"type": "module"}' >package.json
			npm install --offline --no-audit ./source/*.tgz
			cp "$ROOT/verify/doors/clients/testdata/box.ts" .
			echo "$RECIPE" >recipe.ts
			source/node_modules/.bin/tsc --strict --module nodenext --target es2022 --typeRoots source/node_modules/@types --types node box.ts recipe.ts`)
	})},
}

func installed(name string) string { return filepath.Join(filepath.Dir(rig.Binary), name) }

func script(name, text string) error {
	root, err := filepath.Abs("../../..")
	program, unread := recipe(name)
	if err = errors.Join(err, unread, os.MkdirAll(installed(name+"/source"), 0o700)); err != nil {
		return err
	}
	text = `tar -cC "$ROOT/clients/$0" --exclude node_modules --exclude dist . | tar -xC source` + text + "\nrm -r source"
	cmd := exec.Command("bash", "-euc", text, name)
	cmd.Dir, cmd.Env = installed(name), append(os.Environ(), "ROOT="+root, "RECIPE="+program)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("installing the %s client: %w\n%s", name, err, out)
	}
	return nil
}

func (l language) command(t *testing.T) []string {
	t.Helper()
	for _, program := range l.needs {
		rig.Installed(t, program)
	}
	command, err := l.install()
	rig.Check(t, err)
	return command
}

// inEachLanguage runs a test for all three at once, however few cores there are, since they mostly wait.
func inEachLanguage(t *testing.T, test func(*testing.T, language)) {
	t.Helper()
	var all sync.WaitGroup
	for _, l := range languages {
		all.Go(func() {
			t.Run(l.name, func(t *testing.T) {
				l.command(t)
				test(t, l)
			})
		})
	}
	all.Wait()
}
