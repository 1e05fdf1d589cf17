package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The first job is the manual's, with shorter intervals, and a rule in place of a name server.
const discoveringJob = `
global: {scrape_interval: 2s}
scrape_configs:
  - job_name: headroom
    scheme: https
    tls_config: &tls {ca_file: %[2]q}
    authorization: &token {type: Bearer, credentials_file: %[3]q}
    http_sd_configs:
      - {url: "https://%[1]s/targets", tls_config: *tls, authorization: *token, refresh_interval: 2s}
    relabel_configs: &resolve
      - {source_labels: [__address__], regex: 'edge\.example:(\d+)', target_label: __address__, replacement: '127.0.0.1:$1'}
  - job_name: stranger
    relabel_configs: *resolve
    http_sd_configs:
      - {url: "https://%[1]s/targets", tls_config: *tls, refresh_interval: 2s}
  - job_name: local
    http_sd_configs:
      - {url: "%[4]s/targets", refresh_interval: 2s}
`

func TestPrometheusDiscoversEveryNode(t *testing.T) {
	t.Parallel()
	program := needProgram(t, "prometheus")
	_, plain := up(t, t.TempDir(), "--topology", writeFile(t, oneLink("", "")+"stewards: [{id: m0}]\n"))

	// A name off loopback turns on TLS and tokens.
	var keys []string
	nodes, dir := spareAddresses(t, 3), t.TempDir()
	for _, n := range nodes {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, strings.Replace(n.APIAddr, "127.0.0.1", "edge.example", 1)))
	}
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, trusted+"\n"+oneLink(keys...)))
	for i, n := range nodes {
		startEdge(t, filepath.Join(dir, "nodes", fmt.Sprint("e", i)), "--api-listen", n.APIAddr)
	}

	token := filepath.Join(dir, "client.token")
	config := writeFile(t, fmt.Sprintf(discoveringJob, nodes[0].APIAddr, filepath.Join(dir, "ca.crt"), token, plain[0].API))
	prometheus := spawnWith(t, func(b *background) { b.Path = program },
		"--config.file", config, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", "127.0.0.1:0")
	eventually(t, func() error { return logHas(prometheus.log, `msg="Listening on"`) })
	log, err := os.ReadFile(prometheus.log)
	check(t, err)
	address := regexp.MustCompile(`msg="Listening on" address=(\S+)`).FindSubmatch(log)[1]

	eventually(t, func() error {
		response, err := http.Get(fmt.Sprintf("http://%s/api/v1/query?query=headroom_edge_info", address))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var answer struct {
			Data struct {
				Result []struct {
					Metric struct{ Job, Node, Edge string }
				}
			}
		}
		err = json.NewDecoder(response.Body).Decode(&answer)
		var scraped []string
		for _, r := range answer.Data.Result {
			scraped = append(scraped, fmt.Sprint(r.Metric))
		}
		slices.Sort(scraped)
		const want = "{headroom e0 e0} {headroom e1 e1} {headroom e2 e2} {local e0 e0} {local e1 e1} {local m0 m0}"
		return errors.Join(err, unless(strings.Join(scraped, " ") == want, "scraped %v, want %s", scraped, want))
	})
	eventually(t, func() error { return logHas(prometheus.log, "401 Unauthorized") })
}
