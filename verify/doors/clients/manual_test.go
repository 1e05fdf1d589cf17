package clients

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

// recipe returns the manual's program in a language.
func recipe(language string) (string, error) {
	page, err := os.ReadFile("../../../docs/coding/clients.md")
	_, block, _ := strings.Cut(string(page), "```"+language+"\n")
	block, _, _ = strings.Cut(block, "```")
	return block, err
}

func TestTheManualsSetTopBox(t *testing.T) {
	inEachScene(t, strings.Replace(network, "max_ttl: 60s", "max_ttl: 1h", 1), func(s *scene) {
		text, err := recipe(s.language.name)
		rig.Check(s.t, err)
		var command []string
		switch s.language.name {
		case "go":
			command = []string{"go", "run", rig.WriteFile(s.t, "box.go", text)}
		case "python":
			command = []string{installed("python/venv/bin/python"), "-I", rig.WriteFile(s.t, "box.py", text)}
		case "typescript":
			command = []string{"node", installed("typescript/recipe.js")}
		}
		said, err := rig.Run(command[0], append(command[1:], s.API("north"))...)
		rig.Check(s.t, err)
		if got := regexp.MustCompile(`stop|play \w+`).FindAllString(said, -1); !slices.Equal(slices.Compact(got), []string{"stop", "play news", "stop", "play sport", "stop"}) {
			s.t.Errorf("it said %q", said)
		}
		events, err := s.north.Admission.ListEvents(s.t.Context(), &v1.ListEventsRequest{})
		rig.Check(s.t, err)
		if last := events.Events[len(events.Events)-1]; last.Kind != v1.Kind_KIND_RELEASED || last.Reservation.Group != "sport" {
			s.t.Errorf("the edge recorded %v", events)
		}
	})
}

// The manual says that its TypeScript program runs without a compiler.
func TestTheManualsTypeScriptIsAlsoJavaScript(t *testing.T) {
	t.Parallel()
	rig.Installed(t, "node")
	text, err := recipe("typescript")
	rig.Check(t, err)
	_, err = rig.Run("node", "--check", rig.WriteFile(t, "box.mjs", text))
	rig.Check(t, err)
}

// The example exits with 1 if it loses its reservation, which it holds for longer than the ttl.
func TestThePythonExample(t *testing.T) {
	t.Parallel()
	python := languages[1].command(t)[0]
	url, credential := rig.StartSecuredEdge(t)
	example := []string{"-I", "../../../examples/renew.py", url, "tv1", "iptv", "--credential", credential, "--ttl", "3"}
	said, err := rig.Run(python, append(example, "--channels", "news", "sport", "--seconds", "4")...)
	rig.Check(t, err)
	events, err := rig.Run(rig.Binary, "events", "--json", "--api", url, "--credential", credential)
	rig.Check(t, err)
	if strings.Count(events, "KIND_CHANGED") < 4 || strings.Count(events, "KIND_ADMITTED") != 2 || !strings.Contains(events, "sport") || strings.Count(events, "KIND_RELEASED") != 1 {
		t.Errorf("it said %q, and the edge recorded:\n%s", said, events)
	}
	if said, err := rig.Run(python, append(example, "--kbps", "2000000")...); err == nil || !strings.Contains(said, "no reservation: "+full) {
		t.Errorf("on a full link it said %q", said)
	}
}
