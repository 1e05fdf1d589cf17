package cli

import (
	"path/filepath"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func TestTheAdminsTokenStandsInForTheCallersOnlyAtAStewardMachine(t *testing.T) {
	const network = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\n" +
		"edges: [{id: e0, peer: '127.0.0.1:7100', api: '127.0.0.1:7200', paths: {p: [a]}}]\n" +
		"stewards: [{id: m0, peer: '127.0.0.1:7101', api: '127.0.0.1:7201'}]\n"
	to := target{dir: filepath.Join(t.TempDir(), "cluster"), credentialName: nodedir.ClientFile}
	if _, err := nodedir.Found(to.dir, placement.Found(parseTopology(t, network), "test"), pki.DefaultValidity); err != nil {
		t.Fatal(err)
	}
	if to.hasSpareFor("e0", "") || to.hasSpareFor("", "127.0.0.1:7200") {
		t.Error("an edge would be sent it")
	}
	if !to.hasSpareFor("m0", "") || !to.hasSpareFor("", "127.0.0.1:7201") {
		t.Error("the steward machine would not be sent it")
	}
}

func TestBesideTenantsARevokedClientTokenIsNotSentOnLoopback(t *testing.T) {
	const network = "max_ttl: 1h\ntenants: [{id: isp}]\nlinks: [{id: a, capacity: 1Gbps}]\n" +
		"edges: [{id: e0, peer: '127.0.0.1:7100', api: '127.0.0.1:7200', paths: {p: [a]}}]\n" +
		"stewards: [{id: m0, peer: '127.0.0.1:7101', api: '127.0.0.1:7201'}]\n"
	for revoked, sent := range map[string]bool{"another": true, "client": false} {
		to := target{dir: filepath.Join(t.TempDir(), "cluster"), credentialName: nodedir.ClientFile}
		folder := sure(nodedir.Found(to.dir, placement.Found(parseTopology(t, network), "test"), pki.DefaultValidity))
		sure(folder.Adopt(sure(placement.RevokeToken(folder.Plan, revoked))))
		c := sure(to.dial("e0", "127.0.0.1:7200"))
		if err := c.Close(); err != nil || (c.options.Token != "") != sent {
			t.Errorf("with %s revoked, the token is %q: %v", revoked, c.options.Token, err)
		}
	}
}
