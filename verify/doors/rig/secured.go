package rig

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"headroom/internal/host/nodedir"
)

// StartSecuredEdge runs a cluster of one edge, with the path iptv, and returns the edge's URL and the cluster's credential.
// The API's address in the topology is off loopback, which is what turns on TLS. Nothing connects to that.
func StartSecuredEdge(t *testing.T) (url, credential string) {
	t.Helper()
	dir := t.TempDir()
	topology := fmt.Sprintf("trust_disk: true\nmax_ttl: 1h\nlinks: [{id: core, capacity: 1Gbps}]\nedges: [{id: north, paths: {iptv: [core]}, peer: %q, api: 'north.example:7101'}]", FreeAddress(t))
	_, err := Run(Binary, "init", "--dir", dir, "--topology", WriteFile(t, "network.yaml", topology))
	Check(t, err)
	edge := Start(t, Binary, "edge", "--dir", filepath.Join(dir, "nodes", "north"), "--api-listen", "127.0.0.1:0", "--log-format", "json")
	edge.AwaitOutput(`"msg":"listening"`)
	url = "https://" + regexp.MustCompile(`"api":"([^"]+)"`).FindStringSubmatch(edge.Output())[1]
	edge.Await(func() error {
		_, err := Run(Binary, "reserve", "--path", "iptv", "--rate", "1Mbps", "--ttl", "1s", "--api", url, "--dir", dir)
		return err
	})
	return url, filepath.Join(dir, nodedir.ClientFile)
}
