package e2e

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/peer"
	"headroom/internal/lab/workload"
)

// steal switches an edge off, and gives its key to a thief, who is blocked once the transport is closed.
func steal(c *cluster, edge string) (*peer.Transport, *plan.Plan) {
	c.t.Helper()
	c.do(workload.Kill, edge)
	stolen, err := nodedir.OpenNode(c.folderOf(edge))
	check(c.t, err)
	quiet := slog.New(slog.DiscardHandler)
	identity, err := stolen.Identity(quiet)
	check(c.t, err)
	transport, err := peer.New(peer.Config{Identity: identity, Plan: stolen.Plan, Log: quiet})
	check(c.t, err)
	c.t.Cleanup(transport.Close)
	peers, err := net.Listen("tcp", "127.0.0.1:0")
	check(c.t, err)
	transport.Start(peers, impostor{c.t, "no token comes this way"})
	return transport, stolen.Plan
}

// startRobbed runs the manual's inventory, and gives a thief the key of olt-3.
func startRobbed(t *testing.T) (c console, text string, thief *peer.Transport, p *plan.Plan) {
	t.Parallel()
	text = block(t, "operating/modelling.md", "max_ttl")
	network, err := routing.Parse("inventory", []byte(text))
	check(t, err)
	c = console{startCluster(t, network)}
	thief, p = steal(c.cluster, "olt-3")
	return c, text, thief, p
}

// insist has a thief say something to the other two edges until it has been heard.
func (c console) insist(thief *peer.Transport, m wire.Message, heard func() error) {
	c.t.Helper()
	eventually(c.t, func() error {
		thief.Send(0, m)
		thief.Send(1, m)
		return heard()
	})
}

// The first half shows what the thief can do, which is a known issue. The second is the manual's recovery.
func TestKnownIssueAnEdgesKeySetsAnInventorysPathsUntilItIsAppliedAgain(t *testing.T) {
	c, text, thief, p := startRobbed(t)
	genuine := succeeds(t, c.args("topology")...)
	forged := placement.Amend(p, func(next *plan.Plan) {
		next.Version += 1000
		next.RoutedAt = unit.TimeOf(time.Now().AddDate(50, 0, 0))
		for i := range next.Links {
			l := &next.Links[i]
			l.Capacity, l.Lineup = l.Capacity+l.Lineup, 0
		}
		next.Nodes[0].Paths = slices.Clone(next.Nodes[0].Paths)
		vod, _ := plan.FindPath(next.Nodes[0].Paths, "vod")
		next.Nodes[0].Paths[vod].Links = next.Nodes[0].Paths[vod].Links[1:]
		next.Outages = []plan.Outage{{Name: "circuit:CKT-4", From: plan.FirstFounding}}
	})
	c.insist(thief, &wire.NewPlan{Plan: forged}, func() error {
		return errors.Join(c.prints("vod: [CKT-1/olt-1]", "topology"), c.prints("{id: CKT-5/hub, capacity: 100Gbps}", "topology"))
	})
	phantom := forged.Rank()
	phantom.Version *= 1000
	thief.Send(0, &wire.Ping{Plan: phantom})
	_, err := thief.Call(t.Context(), 0, nil) // Its answer shows that the ping has arrived.
	check(t, err)

	succeeds(t, c.args("cert revoke olt-3 --edge olt-1")...) // The thief is not blocked, but a node that was running takes the token.
	for _, edge := range []string{"olt-1", "olt-2"} {
		c.do(workload.Kill, edge)
		c.do(workload.Restart, edge)
	}
	eventually(t, func() error { return c.prints("version", "apply --yes", writeFile(t, text)) })
	check(t, c.prints("vod: [CKT-5/hub, CKT-1/olt-1]", "topology"))
	succeeds(t, c.args("outage end CKT-4")...)
	if now := succeeds(t, c.args("topology")...); now != genuine {
		t.Errorf("the topology is still:\n%s", now)
	}
	succeeds(t, c.args("outage add CKT-2 --from 1h --until 2h")...)
	check(t, c.prints("planned", "outage list"))
	eventually(t, func() error {
		return c.prints("CKT-5/hub", "reserve film --edge olt-1 --path vod --rate 1Gbps --ttl 1h")
	})
}

// failToFreeze has a thief offer a plan's next version with an arrear, which would fence a link for 50 years.
// It then offers the same version without one, which the edges take only if they have refused the first.
func (c console) failToFreeze(thief *peer.Transport, p *plan.Plan, link string) {
	c.t.Helper()
	next := placement.Amend(p, func(*plan.Plan) {})
	for _, since := range []plan.Rank{{Arbiter: 1 << 30}, next.Rank(), p.Rank()} {
		forged := *next
		forged.Arrears = []plan.Arrear{{
			Node: 1, Incarnation: 77, Until: unit.TimeOf(time.Now().AddDate(50, 0, 0)), Since: since,
			Amounts: []plan.NamedAmount{{Link: link, Kbps: 10_000_000}},
		}}
		for edge := range unit.NodeID(2) {
			thief.Send(edge, &wire.NewPlan{Plan: &forged})
			_, err := thief.Call(c.t.Context(), edge, nil) // Its answer shows that the plan has arrived.
			check(c.t, err)
		}
	}
	c.insist(thief, &wire.NewPlan{Plan: next}, func() error { return c.prints(fmt.Sprint("version ", next.Version), "status") })
}

// A cluster with no inventory makes versions by itself only if its plan says KeepsDetours.
func TestAProtectListLetsNoEdgesKeyFreezeALinkBeyondItsRevocation(t *testing.T) {
	t.Parallel()
	c := startRanked(t)
	thief, p := steal(c.cluster, "e2")
	c.failToFreeze(thief, p, "spare")
	succeeds(t, c.args("cert revoke e2")...)
	eventually(t, func() error { return c.prints("spare", "reserve film --edge e0 --path side --rate 1Gbps --ttl 1h") })
	if c.prints("fenced", "link spare") == nil {
		t.Error("the link is fenced")
	}
}

func TestAnInventoryLetsNoEdgesKeyFreezeALinkBeyondItsRevocation(t *testing.T) {
	c, _, thief, p := startRobbed(t)
	c.failToFreeze(thief, p, "CKT-2/olt-2")
	succeeds(t, c.args("cert revoke olt-3")...)
	eventually(t, func() error {
		return c.prints("CKT-2/olt-2", "reserve film --edge olt-2 --path vod --rate 1Gbps --ttl 1h")
	})
}
