package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestATokenIsNotRevokedWithItself(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	alice := filepath.Join(t.TempDir(), "alice.json")
	m.run("token", "add", "alice", "--role", "admin", "--out", alice)
	fails(t, "uses the token", "token", "revoke", "admin", "--dir", m.operator)
	fails(t, "uses the token", "token", "revoke", "alice", "--credential", alice, "--dir", m.operator)
	m.run("token", "revoke", "admin", "--credential", alice)
}

func TestACommandIsNotAnsweredByAnotherEdgeOnLoopback(t *testing.T) {
	t.Parallel()
	dir, at := filepath.Join(t.TempDir(), "cluster"), spareAddresses(t, 2)
	network := "max_ttl: 1h\nlinks: [{id: l, capacity: 1G}]\nedges:\n"
	for i, n := range at {
		network += fmt.Sprintf("- {id: e%d, peer: '%s', api: '%s', paths: {p: [l]}}\n", i, n.PeerAddr, at[0].APIAddr)
	}
	succeeds(t, "init", "--topology", writeFile(t, network), "--dir", dir)
	here := spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", "e0"))
	startEdge(t, filepath.Join(dir, "nodes", "e1")) // Its API is out of reach, as on another machine.
	eventually(t, func() error { return logHas(here.log, "listening") })
	eventually(t, func() error { _, err := headroom("release", "film", "--edge", "e0", "--dir", dir); return err })
	fails(t, "here e0 answers", "release", "film", "--edge", "e1", "--dir", dir)
}

func TestAdvisedCommandsCanBePasted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir, "--topology", writeFile(t, "max_ttl: 1h\nlinks: [{id: 'a->b c', capacity: 1G}]\nedges: [{id: e, paths: {p: ['a->b c']}}]"))
	for _, command := range [][]string{{"link-down", "a->b c"}, {"link", "a->b c"}, {"status"}} {
		eventually(t, func() error {
			said := succeeds(t, append(command, "--dir", dir)...)
			return unless(strings.Contains(said, ` a-\>b\ c'`), "%s says:\n%s", command[0], said)
		})
	}
}
