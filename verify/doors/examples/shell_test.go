package examples

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// blocks returns a page's examples in one language, and fails unless there are just as many as the test runs.
func blocks(t *testing.T, page, language string, count int) (all []string) {
	t.Helper()
	text, err := os.ReadFile("../../../docs/" + page)
	rig.Check(t, err)
	for _, found := range regexp.MustCompile("(?s)( *)```"+language+"\n(.*?) *```").FindAllStringSubmatch(string(text), -1) {
		all = append(all, regexp.MustCompile("(?m)^"+found[1]).ReplaceAllString(found[2], ""))
	}
	rig.Check(t, rig.Unless(len(all) == count, "%s has %d blocks of %s, and the test runs %d", page, len(all), language, count))
	return all
}

// shell runs scripts in a folder of its own, with headroom on its path.
type shell struct {
	t       *testing.T
	dir     string
	prelude string // It comes before each script.
}

// failed is printed for each command of a script that fails.
const failed = "A COMMAND FAILED"

func newShell(t *testing.T) *shell {
	return &shell{t: t, dir: t.TempDir()}
}

// up returns a shell in whose folder 'headroom up' is running, with a topology or else the built-in one.
func up(t *testing.T, topology string) *shell {
	t.Helper()
	s, command := newShell(t), "exec headroom up"
	if topology != "" {
		s.write("net.yaml", topology)
		command += " --topology net.yaml"
	}
	s.start(command).AwaitOutput("Every edge can admit")
	return s
}

func (s *shell) write(name, text string) {
	s.t.Helper()
	rig.Check(s.t, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

// patient lengthens the pages' waits for quota, which is a steward's commit. The other tests can keep the disk busy for longer.
var patient = strings.NewReplacer(`"wait":"0.2s"`, `"wait":"10s"`, `"wait":"1s"`, `"wait":"10s"`, `"wait":"2s"`, `"wait":"10s"`, "--wait 200ms", "--wait 10s")

func (s *shell) arguments(script string) []string {
	const setUp = `cd "$0"; PATH=$1:$PATH:/usr/sbin; export XDG_CACHE_HOME=$0/cache; trap 'echo ` + failed + "' ERR\n"
	return []string{"-c", setUp + s.prelude + patient.Replace(script) + "\nwait", s.dir, filepath.Dir(rig.Binary)}
}

// start leaves a script running until the test ends, with whatever it puts in the background.
func (s *shell) start(script string) *rig.Process {
	s.t.Helper()
	return rig.Start(s.t, "bash", s.arguments(script)...)
}

// try runs a script, which must print something like each pattern, in their order. Only those commands may fail that the patterns say will.
func (s *shell) try(script string, patterns ...string) error {
	said, err := rig.Run("bash", s.arguments(script)...)
	if err != nil {
		return err
	}
	want := "(?s)" + strings.Join(patterns, ".*")
	return rig.Unless(regexp.MustCompile(want).MatchString(said) && strings.Count(said, failed) == strings.Count(want, failed), "%s\nprinted\n%s\nwhich is not like %s", script, said, want)
}

func (s *shell) run(script string, patterns ...string) {
	s.t.Helper()
	rig.Check(s.t, s.try(script, patterns...))
}

// soon repeats a script that is safe to repeat, until it prints what it should.
func (s *shell) soon(script string, patterns ...string) {
	s.t.Helper()
	rig.Eventually(s.t, func() error { return s.try(script, patterns...) })
}
