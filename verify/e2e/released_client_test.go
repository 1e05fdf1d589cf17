package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

// buildReleasedSessions builds testdata/sessions.go.txt with the Go client of the last release before runs had numbers.
func buildReleasedSessions(t *testing.T) string {
	t.Helper()
	source := filepath.Dir(buildRelease(t, "36f29d99"))
	text, err := os.ReadFile("testdata/sessions.go.txt")
	check(t, err)
	check(t, os.WriteFile(filepath.Join(source, "sessions.go"), text, 0o600))
	cmd := exec.Command("go", "build", "-trimpath", "-o", "sessions", "sessions.go")
	cmd.Dir, cmd.Env = source, append(os.Environ(), "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	check(t, unless(err == nil, "%v: %s", err, out))
	return filepath.Join(source, "sessions")
}

func (c *cluster) apiOf(edge string) string { return c.Edges()[slices.Index(c.names, edge)].API }

// serves fails unless a page of an edge has a status and holds a text.
func (c *cluster) serves(edge, path string, code int, text string) error {
	answer, err := http.Get(c.apiOf(edge) + path)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return unless(answer.StatusCode == code && strings.Contains(string(body), text), "%s of %s gives %d, %v: %.2000s", path, edge, answer.StatusCode, err, body)
}

func (s *site) keepSessions(program, prefix string, count int) *background {
	s.t.Helper()
	b := spawnWith(s.t, func(b *background) { b.Path = program }, s.apiOf(victim), prefix, fmt.Sprint(count), fmt.Sprint(viewerKbps))
	eventually(s.t, func() error { return logHas(b.log, "all started") })
	return b
}

func (s *site) sessionsRenew(callers ...*background) {
	s.t.Helper()
	for _, b := range callers {
		check(s.t, b.Process.Signal(syscall.SIGUSR1))
	}
	for _, b := range callers {
		check(s.t, b.exit())
	}
}

func TestTheReleasedClientsSessionsSurvive(t *testing.T) {
	t.Parallel()
	program := buildReleasedSessions(t)
	t.Run("the fleet's power loss", func(t *testing.T) {
		s := startSite(t, 3, trusted)
		caller := s.keepSessions(program, "s", 90)
		s.do(workload.PowerOff, workload.All)
		s.restart(workload.All)
		s.sessionsRenew(caller)
		s.nothingLost()
	})
	t.Run("a lost disk whose fence is ended", func(t *testing.T) {
		s := startSite(t, 3, trusted)
		copied := s.keepSessions(program, "copied", 89)
		check(t, s.prints("spare", "reserve spare --path p --ttl 1m --rate 10Mbps --edge "+victim))
		eventually(t, func() error {
			state, err := s.state(victim)
			return unless(slices.ContainsFunc(state.GetBackups(), (*v1.Backup).GetCaughtUp), "no backup has caught up: %v", err)
		})
		s.do(workload.Cut, victim)
		check(t, s.clients[victim].Release(t.Context(), "spare"))
		tail := s.keepSessions(program, "tail", 1)
		s.do(workload.PowerOff, victim)
		s.do(workload.Wipe, victim)
		s.do(workload.Heal, workload.All)
		s.do(workload.Restart, victim)

		eventually(t, func() error {
			return s.serves(victim, "/healthz", http.StatusServiceUnavailable, "'headroom fence end n1'")
		})
		check(t, s.serves(victim, "/metrics", http.StatusOK, `headroom_admits_nothing{cause="fence"} 1`))
		check(t, s.prints("have ended", s.fenceAdvice("status "+victim)+" --yes --never-again"))
		check(t, s.serves(victim, "/healthz", http.StatusOK, "ok"))
		s.sessionsRenew(copied, tail)
	})
}
