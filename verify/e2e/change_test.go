package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	v1 "headroom/api/headroomv1"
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
	for _, file := range []string{renamed, writeFile(t, succeeds(t, c.args("topology")...)), writeFile(t, succeeds(t, c.args("topology --json")...))} {
		check(t, c.prints("already has this topology (version 2)", "apply", file))
	}
	check(t, c.prints("released", "release old --edge e1"))
	c.admits("new", "e2", "9Gbps")
}

func TestADrainedLinksNumberServesANewLink(t *testing.T) {
	c := startConsole(t, 3)
	withLink := func(name string) string {
		return writeFile(t, strings.ReplaceAll(edgesOnOneLink(3, "10Gbps"), "shared", name))
	}
	c.admits("first", "e1", "9Gbps")
	check(t, c.prints("starts empty", "apply --yes", withLink("second")))
	check(t, c.prints("now version 3", "apply --yes", withLink("third")))
	check(t, c.prints("9Gbps", "link shared"))

	check(t, c.prints("released", "release first --edge e1"))
	c.awaitStatus(func(s *v1.GetClusterResponse) bool { return len(s.Links) == 1 && s.Links[0].Id == "third" })
	check(t, c.prints("now version 4", "apply --yes", withLink("fourth")))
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
