package client_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/pki"
)

// robbed is a cluster with TLS, one of whose edges serves a directory in which only its own key is good.
type robbed struct {
	machine, honest, other, thief *fleetNode
	options                       client.FleetOptions
}

const forgedVersion = 1 << 30

func newRobbed(t *testing.T, marked bool) *robbed {
	t.Helper()
	ca, err := pki.NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	c := &robbed{
		machine: startCertified(t, ca, pki.Subject{Cluster: "c", Name: "m", Speaker: marked}),
		honest:  startCertified(t, ca, pki.Subject{Cluster: "c", ID: 1, Name: "e1", MereEdge: marked}),
		other:   startCertified(t, ca, pki.Subject{Cluster: "c", ID: 2, Name: "e2", MereEdge: marked}),
		thief:   startCertified(t, ca, pki.Subject{Cluster: "c", ID: 3, Name: "e3", MereEdge: marked}),
	}
	c.options.TLS = ca.NewCredential().TLS()
	publish(c.directory(2, c.thief), c.machine, c.honest, c.other)
	forged := directoryOf(forgedVersion, c.thief)
	forged.Nodes = append(forged.Nodes, &v1.DirectoryNode{Id: "alias", Url: c.thief.url})
	for _, witness := range []*fleetNode{c.machine, c.other} {
		forged.Nodes = append(forged.Nodes, &v1.DirectoryNode{Id: witness.id, Url: witness.url, Revocations: 9})
	}
	publish(forged, c.thief)
	return c
}

func (c *robbed) directory(version uint32, more ...*fleetNode) *v1.Directory {
	d := directoryOf(version, append([]*fleetNode{c.machine, c.honest, c.other}, more...)...)
	d.MachinesOnly, d.Nodes[0].StewardMachine = true, true
	return d
}

func TestOneEdgesKeyDoesNotGiveAFleetItsFirstDirectory(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{true, false} {
		c := newRobbed(t, marked)
		for _, state := range []string{"up", "away"} {
			for range 10 {
				if v := openFleet(t, c.options, c.thief.url, c.honest.url).Directory().Version(); v != 2 {
					t.Fatalf("with the machine %s, a fleet began with version %d", state, v)
				}
			}
			c.machine.server.Stop()
		}
		c.other.server.Stop()
		if _, err := client.NewFleet(t.Context(), []string{c.thief.url, c.honest.url}, c.options); status.Code(err) != codes.Unavailable {
			t.Errorf("one word against another gave %v", err)
		}
	}
}

func TestAnEdgeBesideStewardMachinesIsNotBelievedAlone(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	if _, err := client.NewFleet(t.Context(), []string{c.thief.url}, c.options); status.Code(err) != codes.Unavailable {
		t.Errorf("a stolen edge as the only seed gave %v", err)
	}
	for _, edge := range []*fleetNode{c.honest, c.other, c.thief} {
		edge.server.Stop()
	}
	wantReached(t, openFleet(t, c.options, c.machine.url), c.machine)
}

func TestAFleetRefusesARevokedSeedFromItsStart(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	publish(c.directory(1, c.thief), c.thief, c.honest, c.other)
	revoked := c.directory(2, c.thief)
	revoked.Nodes[3].Revocations = 1
	publish(revoked, c.machine)
	edge, err := openFleet(t, c.options, c.thief.url).Edge(c.thief.id)
	if err == nil {
		_, err = edge.Get(t.Context(), "x")
	}
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a call to the revoked key gave %v", err)
	}
}

func TestARetiredSeedDoesNotSpeakWhileTheMachinesAreAway(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, false)
	c.machine.server.Stop()
	logged, note := context.WithCancel(t.Context())
	defer note()
	c.options.Known, c.options.Log = c.directory(3), slog.New(slog.NewTextHandler(onWrite(note), nil))
	f := openFleet(t, c.options, c.thief.url)
	f.Refresh()
	<-logged.Done()
	if v := f.Directory().Version(); v != 3 {
		t.Errorf("the fleet has taken version %d", v)
	}
}

func TestTwoEdgesAgreeAlthoughOneHasMissedANewToken(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	c.machine.server.Stop()
	c.thief.server.Stop()
	publish(c.directory(forgedVersion, c.thief), c.other)
	if v := openFleet(t, c.options, c.honest.url, c.other.url).Directory().Version(); v != 2 {
		t.Errorf("the fleet began with version %d, which only one edge has", v)
	}
}

func TestKnownIssueAFleetDoesNotStartBesideOneEdge(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	for _, away := range []*fleetNode{c.machine, c.other, c.thief} {
		away.server.Stop()
	}
	if _, err := client.NewFleet(t.Context(), []string{c.honest.url, c.other.url}, c.options); status.Code(err) != codes.Unavailable {
		t.Errorf("the issue has gone: %v", err)
	}
}

func TestAnOlderCertificateIsNotBelievedAloneWhileAnotherSeedIsSilent(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, false)
	c.honest.server.Stop()
	if _, err := client.NewFleet(t.Context(), []string{c.thief.url, c.honest.url}, c.options); status.Code(err) != codes.Unavailable {
		t.Errorf("it gave %v", err)
	}
}

func TestAStewardMachineIsBelievedAloneWhileAnotherSeedIsSilent(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	for _, edge := range []*fleetNode{c.honest, c.other, c.thief} {
		edge.server.Stop()
	}
	wantReached(t, openFleet(t, c.options, c.honest.url, c.machine.url), c.machine)
}

func TestAStolenSeedIsNotBackedByAKeyThatItNamesItself(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	publish(directoryOf(forgedVersion, c.thief, c.other), c.thief, c.other)
	if _, err := client.NewFleet(t.Context(), []string{c.thief.url}, c.options); status.Code(err) != codes.Unavailable {
		t.Errorf("it gave %v", err)
	}
}

// It looks just like a cluster of one.
func TestKnownIssueAnOnlySeedWithAnOlderCertificateIsBelievedAlone(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, false)
	if v := openFleet(t, c.options, c.thief.url).Directory().Version(); v != forgedVersion {
		t.Errorf("the issue has gone: the fleet began with version %d", v)
	}
}

func TestKnownIssueTwoStolenSeedsBackEachOther(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	publish(directoryOf(forgedVersion, c.thief, c.other), c.thief, c.other)
	if v := openFleet(t, c.options, c.thief.url, c.other.url).Directory().Version(); v != forgedVersion {
		t.Errorf("the issue has gone: the fleet began with version %d", v)
	}
}

func TestEdgesWhoseStewardMachinesHaveGoneGiveAFleetItsFirstDirectory(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, true)
	c.machine.server.Stop()
	start := func() error {
		f, err := client.NewFleet(t.Context(), []string{c.thief.url}, c.options)
		if err == nil {
			err = f.Close()
		}
		return err
	}
	edges := []*fleetNode{c.honest, c.other, c.thief}
	publish(c.directory(2, c.thief), edges...)
	if err := start(); status.Code(err) != codes.Unavailable {
		t.Errorf("with the machine only away, it gave %v", err)
	}
	publish(directoryOf(forgedVersion, edges...), c.thief)
	if err := start(); status.Code(err) != codes.Unavailable {
		t.Errorf("one edge's word that the machine has gone gave %v", err)
	}
	publish(directoryOf(3, edges...), edges...)
	if err := start(); err != nil {
		t.Errorf("with the machine gone, it gave %v", err)
	}
}

// No admin signs a directory, and without steward machines every edge speaks for the cluster.
func TestKnownIssueAnEdgesKeyTakesARunningFleetAwayFromTheCluster(t *testing.T) {
	t.Parallel()
	c := newRobbed(t, false)
	edges := []*fleetNode{c.honest, c.other, c.thief}
	publish(directoryOf(2, edges...), edges...)
	f := openFleet(t, c.options, c.honest.url, c.thief.url)
	publish(directoryOf(forgedVersion, c.thief), c.thief)
	for rounds := 0; f.Directory().Version() != forgedVersion; rounds++ {
		if awaitRounds(f, 1); rounds == 60 { // Each asks one edge of the three.
			t.Fatal("the issue has gone")
		}
	}

	revoked := directoryOf(3, edges...)
	revoked.Nodes[2].Revocations = 1
	publish(revoked, c.honest, c.other)
	if awaitRounds(f, 2); f.Directory().Version() != forgedVersion {
		t.Error("the issue has changed: the revocation has reached the fleet")
	}
	if v := openFleet(t, c.options, c.honest.url, c.thief.url).Directory().Version(); v != 3 {
		t.Errorf("after a restart the fleet has version %d", v)
	}
}
