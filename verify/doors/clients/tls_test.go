package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"headroom/internal/host/nodedir"
	"headroom/verify/doors/rig"
)

// startSecuredEdge returns its URL and its cluster's credential. The API's address in the topology is off loopback, which is what turns on TLS. Nothing connects to that.
func startSecuredEdge(t *testing.T) (url, credential string) {
	dir := t.TempDir()
	topology := fmt.Sprintf("trust_disk: true\nmax_ttl: 1h\nlinks: [{id: core, capacity: 1Gbps}]\nedges: [{id: north, paths: {iptv: [core]}, peer: %q, api: 'north.example:7101'}]", rig.FreeAddress(t))
	_, err := rig.Run(rig.Binary, "init", "--dir", dir, "--topology", rig.WriteFile(t, "network.yaml", topology))
	rig.Check(t, err)
	edge := rig.Start(t, rig.Binary, "edge", "--dir", filepath.Join(dir, "nodes", "north"), "--api-listen", "127.0.0.1:0", "--log-format", "json")
	edge.AwaitOutput(`"msg":"listening"`)
	url = "https://" + regexp.MustCompile(`"api":"([^"]+)"`).FindStringSubmatch(edge.Output())[1]
	edge.Await(func() error {
		_, err := rig.Run(rig.Binary, "reserve", "--path", "iptv", "--rate", "1Mbps", "--ttl", "1s", "--api", url, "--dir", dir)
		return err
	})
	return url, filepath.Join(dir, nodedir.ClientFile)
}

func TestTLSAndTokens(t *testing.T) {
	t.Parallel()
	url, right := startSecuredEdge(t)
	_, foreign := startSecuredEdge(t)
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
			b.pullThePlug()
		}
	})
}
