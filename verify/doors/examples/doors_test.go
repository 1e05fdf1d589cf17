package examples

import (
	"net"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

const oneEdge = `$(jq -r '.edges[0].api' headroom-data/cluster.json)`

// The edges are on loopback, so the gateway finds the one that is named, and then refuses as the page says.
func TestTheGatewaysThreeFiles(t *testing.T) {
	t.Parallel()
	s, address := up(t, ""), rig.FreeAddress(t)
	host, _, err := net.SplitHostPort(address)
	rig.Check(t, err)
	here := strings.NewReplacer("https://10.0.0.1:7101,https://10.0.1.1:7101", oneEdge, "gateway.example.net", host)
	s.run(here.Replace(blocks(t, "coding/gateway.md", "sh", 1)[0]))
	s.start(`. gateway.env; headroom gateway --dir none --api "$SEEDS" --credential gateway.json --cert gateway.pem --listen ` + address).AwaitOutput("serving")
	s.run(`curl -sS --noproxy '*' --cacert headroom-data/ca.crt -H "Authorization: Bearer $(cat headroom-data/client.token)" -H 'Headroom-Edge: edge-002' \
		--json '{"id":"a","path":"iptv","kbps":64,"ttl":"9s","wait":"2s"}' https://`+address+`/headroom.v1.AdmissionService/Reserve`, "the node is on loopback")
}

// The ports are moved to loopback. ../rx makes calls through such gateways.
func TestTheGatewaysForRxStart(t *testing.T) {
	t.Parallel()
	s := up(t, blocks(t, "coding/rx.md", "yaml", 1)[0])
	s.run("ln -s headroom-data prod; cp prod/ca.crt voice-ca.pem")
	for _, script := range blocks(t, "coding/rx.md", "sh", 2) {
		api, rx := rig.FreeAddress(t), rig.FreeAddress(t)
		here := strings.NewReplacer("https://10.0.0.1:7101", oneEdge, "127.0.0.1:7200", api, ":7200", api, ":3868", rx, ":5658", rx)
		s.start(here.Replace(script)).AwaitListening(rx)
	}
}

func TestTheExportsCommands(t *testing.T) {
	t.Parallel()
	const links = "max_ttl: 1h\nlinks: [{id: core, capacity: 1Gbps}]\nedges:\n- {id: edge-001, paths: {main: [core]}}\n- {id: edge-002, paths: {main: [core]}}\n- {id: edge-003, paths: {main: [core]}}\n"
	s, sh := up(t, links+"- {id: edge-006, paths: {main: [core]}}"), blocks(t, "coding/export.md", "sh", 2)
	s.run("headroom reserve call-1 --edge edge-006 --path main --rate 64kbps --ttl 1m\n" + sh[0])
	s.run("headroom release call-1 --edge edge-006\n" + sh[0])
	s.run("jq -r .type events.jsonl", "^headroom.reservation.admitted\nheadroom.reservation.released\n$")

	s.write("net.yaml", links)
	s.run("headroom apply net.yaml --yes")
	s.run(strings.Replace(sh[1], "laptop:/tmp/trial.json", `"$(hostname):$(pwd -P)/export.json"`, 1), "retired")
}
