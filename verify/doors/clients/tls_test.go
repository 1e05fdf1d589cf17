package clients

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"headroom/verify/doors/rig"
)

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	url, right := rig.StartSecuredEdge(t)
	_, foreign := rig.StartSecuredEdge(t)
	mixed := func(tokenOf, caOf string) string {
		var token, ca map[string]any
		for path, fields := range map[string]*map[string]any{tokenOf: &token, caOf: &ca} {
			text, err := os.ReadFile(path)
			rig.Check(t, err)
			rig.Check(t, json.Unmarshal(text, fields))
		}
		text, _ := json.Marshal(map[string]any{"token": token["token"], "ca": ca["ca"]})
		return rig.WriteFile(t, "client.json", string(text))
	}
	inEachLanguage(t, func(t *testing.T, l language) {
		for credential, want := range map[string]string{right: "news@8000", mixed(foreign, right): "stopped BAD_TOKEN", mixed(right, foreign): "stopped UNAVAILABLE"} {
			b := startBox(t, l, settings{Addresses: []string{url}, Credential: credential, ID: l.name, TTLMs: ttl.Milliseconds()})
			b.tune("news", 8000)
			b.expect("trying", want)
			if want != "news@8000" && l.name != "go" { // A Go program reads the file by itself.
				text, err := os.ReadFile(right)
				rig.Check(t, cmp.Or(err, os.WriteFile(credential, text, 0o600)))
				b.tune("news", 8000)
				b.expect("trying", "news@8000")
				rig.Check(t, os.WriteFile(credential, text[:9], 0o600))
				b.tune("sport", 8000)
				b.expect("trying", "sport@8000")
			}
			b.pullThePlug()
		}
	})
}

func TestACredentialMayComeThroughAPipe(t *testing.T) {
	t.Parallel()
	url, credential := rig.StartSecuredEdge(t)
	inEachLanguage(t, func(t *testing.T, l language) {
		pipe := filepath.Join(t.TempDir(), "client.json")
		text, err := os.ReadFile(credential)
		rig.Check(t, cmp.Or(err, syscall.Mkfifo(pipe, 0o600)))
		b := startBox(t, l, settings{Addresses: []string{url}, Credential: pipe, ID: l.name, TTLMs: ttl.Milliseconds()})
		rig.Check(t, os.WriteFile(pipe, text, 0o600))
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
	})
}
