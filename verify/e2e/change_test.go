package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

func TestARenamedLinkKeepsItsBooks(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("old", "e1", "9Gbps")
	unstated := strings.ReplaceAll(edgesOnOneLink(3, "10Gbps"), "shared", "CKT-42")
	fails(t, "give it `was: shared`", c.args("apply", writeFile(t, unstated))...)
	fails(t, "It removes 1 of 3 edges: e3", c.args("apply", writeFile(t, edgesOnOneLink(2, "10Gbps")))...)

	renamed := writeFile(t, strings.Replace(unstated, "10Gbps", "10Gbps, was: shared, labels: {site: north}", 1))
	check(t, c.prints("now version 2", "apply", renamed))
	for _, restart := range []bool{false, true} {
		if restart {
			c.do(workload.Restart, "all")
			check(t, c.awaitReady())
		}
		eventually(t, func() error { return c.prints("CKT-42", "list --edge e1") })
		eventually(t, func() error { return c.prints("CKT-42", "status e2") })
		fails(t, "rejected at link CKT-42", c.args("reserve --path p --ttl 1h --rate 9Gbps --edge e2")...)
	}
	eventually(t, func() error { return c.prints("site=north", "link CKT-42") })
	eventually(t, func() error { return c.prints("REFUSES MOST", "status") })
	for _, file := range []string{renamed, writeFile(t, saved(t, c.args("topology")...)), writeFile(t, saved(t, c.args("topology --json")...))} {
		check(t, c.prints("already has this topology (version 2)", "apply", file))
	}
	check(t, c.prints("released", "release old --edge e1"))
	c.admits("new", "e2", "9Gbps")
}

// The film of 9 Gbps does not fit the narrow link, and so would stay under the old name of what may be one fibre.
func TestApplyPutsNoNewLinkInThePlaceOfOneOnWhichItStrandsAReservation(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("film", "e1", "9Gbps")
	replaced := func(capacity string) string {
		return writeFile(t, strings.ReplaceAll(edgesOnOneLink(3, capacity), "shared", "second"))
	}
	fails(t, "keep shared among the links", c.args("apply --yes", replaced("1Gbps"))...)
	check(t, c.prints("now version 2", "apply --yes", replaced("20Gbps")))
}

func TestADrainedLinksNumberServesANewLink(t *testing.T) {
	c := startConsole(t, 3)
	withLink := func(name string) string {
		return writeFile(t, strings.ReplaceAll(edgesOnOneLink(3, "10Gbps"), "shared", name))
	}
	// Booked by its links, it stays where it is when the path moves.
	eventually(t, func() error { return c.prints("first", "reserve first --links shared --ttl 1h --rate 9Gbps --edge e1") })
	fails(t, "keep shared among the links", c.args("apply --yes", withLink("second"))...)
	both := strings.ReplaceAll(edgesOnOneLink(3, "10Gbps"), "shared", "second")
	check(t, c.prints("now version 2", "apply --yes", writeFile(t, strings.Replace(both, "links: [", "links: [{id: shared, capacity: 10Gbps}, ", 1))))
	check(t, c.prints("now version", "apply --yes", withLink("third")))
	check(t, c.prints("9Gbps", "link shared"))

	check(t, c.prints("released", "release first --edge e1"))
	c.awaitStatus(func(s *v1.GetClusterResponse) bool { return len(s.Links) == 1 && s.Links[0].Id == "third" })
	check(t, c.prints("now version", "apply --yes", withLink("fourth")))
	folder, err := nodedir.OpenCluster(c.dir)
	check(t, err)
	if links := folder.Plan.Links; links[0].Name != "fourth" || slices.ContainsFunc(links, func(l plan.Link) bool { return l.Name == "second" }) {
		t.Errorf("the links are %+v", links)
	}
	eventually(t, func() error { return c.prints("fourth", "status e1") })
	c.admits("again", "e1", "9Gbps")
	c.do(workload.Restart, "all")
	check(t, c.awaitReady())
	check(t, c.prints("fourth", "list --edge e1"))
	fails(t, "rejected at link fourth", c.args("reserve --path p --ttl 1h --rate 2Gbps --edge e2")...)
}

func TestARetiredEdgeLearnsOfItAndIsNotHealthy(t *testing.T) {
	t.Parallel()
	var keys []string
	nodes := spareAddresses(t, 4)
	for _, n := range nodes {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, n.APIAddr))
	}
	dir := t.TempDir()
	succeeds(t, "init", "--dir", dir, "--topology", writeFile(t, oneLink(keys...)))
	folder := func(i int) string { return filepath.Join(dir, "nodes", fmt.Sprint("e", i)) }
	var last *background
	for i := range nodes {
		last = spawn(t, "edge", "--dir", folder(i))
		eventually(t, func() error { return logHas(last.log, "listening") })
	}
	succeeds(t, "retire", "e3", "--dir", dir)
	eventually(t, func() error { return logHas(last.log, "version=3") })
	eventually(t, func() error {
		answer, err := http.Get("http://" + nodes[3].APIAddr + "/healthz")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return unless(answer.StatusCode == http.StatusServiceUnavailable, "/healthz says %s", answer.Status)
	})
	check(t, last.stop(syscall.SIGTERM))
	fails(t, "has been retired", "edge", "--dir", folder(3))
}

func TestNamedTokensChangeTheClusterUnderTheirNames(t *testing.T) {
	c := startConsole(t, 3)
	alice, viewer := filepath.Join(t.TempDir(), "alice.json"), filepath.Join(t.TempDir(), "viewer.json")
	succeeds(t, c.args("token add alice --role admin --out", alice)...)
	token, err := exec.CommandContext(t.Context(), binary, c.args("token add viewer --role read --out", viewer)...).Output()
	check(t, err)
	if len(strings.Fields(string(token))) != 1 {
		t.Errorf("standard output has more than the token: %q", token)
	}
	fails(t, "already", c.args("token add alice --role read")...)
	fails(t, "admin", c.args("token revoke alice --credential", viewer)...)
	fails(t, `no token "bob"`, c.args("token revoke bob")...)

	check(t, c.prints("remove token admin", "token revoke admin --credential", alice))
	fails(t, "revoked", c.args("token list")...)
	fails(t, "last admin token", c.args("token revoke alice --credential", alice)...)
	check(t, c.prints("viewer  read", "token list --credential", alice))
	for _, edge := range c.names {
		check(t, logHas(c.logOf(edge), "version=4 by=alice"))
	}
	check(t, c.prints(fmt.Sprint("feature version is ", plan.SupportedFeatures), "finish-upgrade --credential", alice))
}

func TestApplyIsEnoughWhenEveryPeerAddressHasChanged(t *testing.T) {
	t.Parallel()
	spare := spareAddresses(t, 6)
	file := func(peers []plan.Node) string {
		var keys []string
		for i, n := range peers {
			keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, spare[i].APIAddr))
		}
		return writeFile(t, oneLink(keys...))
	}
	dir, moved := t.TempDir(), spare[3:]
	succeeds(t, "init", "--dir", dir, "--topology", file(spare[:3]))
	var last *background
	for i, n := range moved {
		last = spawn(t, "edge", "--dir", filepath.Join(dir, "nodes", fmt.Sprint("e", i)), "--peer-listen", n.PeerAddr)
		eventually(t, func() error { return logHas(last.log, "listening") })
	}
	check(t, last.Process.Signal(syscall.SIGHUP))
	if out := succeeds(t, "apply", file(moved), "--dir", dir, "--edge", "e2"); !strings.Contains(out, "now version 2") {
		t.Errorf("got %s", out)
	}
	eventually(t, func() error {
		_, err := headroom("reserve", "--dir", dir, "--edge", "e2", "--path", "p", "--rate", "1Mbps", "--ttl", "1m")
		return err
	})
}

func TestAFibreCutFromTheCommandLine(t *testing.T) {
	t.Parallel()
	network, err := topology.Parse("test", []byte(`max_ttl: 1h
classes: [{id: call}, {id: tv, up_to: 90%}]
links: [{id: work, capacity: 10Gbps}, {id: spare, capacity: 4Gbps}]
edges:
  - {id: e1, paths: {p: {links: [work], protect: [spare]}}}
  - {id: e2, paths: {p: [work]}}
  - {id: e3}
`))
	check(t, err)
	c := console{startCluster(t, network)}
	eventually(t, func() error {
		return c.prints("1Gbps", "reserve small --edge e1 --path p --option 20Gbps --option 1Gbps --class call --owner home-17 --ttl 1m --wait 1s")
	})
	c.admits("large", "e1", "5Gbps")
	check(t, c.prints("channel-7", "modify small --edge e1 --group channel-7"))
	check(t, c.prints("(in 30m", "extend small --edge e1 --ttl 30m30s"))
	fails(t, "limit of class tv", c.args("reserve --path p --ttl 1h --rate 9.5Gbps --edge e2")...)

	check(t, c.prints("work is down", "link-down work"))
	eventually(t, func() error { return c.prints("spare", "list --edge e1 --owner home-17") })
	eventually(t, func() error { return c.prints("stranded", "list --edge e1") })
	eventually(t, func() error { return c.prints("headroom link-up work", "status") })
	fails(t, "declared down", c.args("reserve --path p --ttl 1h --rate 1Mbps --edge e2")...)
	if out := succeeds(t, c.args("events --edge e1 --owner home-17")...); !strings.Contains(out, "moved") || strings.Contains(out, "large") {
		t.Errorf("the owner's events are:\n%s", out)
	}
	check(t, c.prints("work is up", "link-up work"))
	c.admits("mended", "e2", "1Gbps")
}
