package e2e

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

// These tests follow the remedies that `headroom status` gives.

func startTrusting(t *testing.T, edges int, trust string) console {
	t.Helper()
	t.Parallel()
	network, err := topology.Parse("test", []byte("trust_disk: "+trust+"\n"+edgesOnOneLink(edges, "10Gbps")))
	check(t, err)
	return console{startCluster(t, network)}
}

func (c console) advises(command string) {
	c.t.Helper()
	eventually(c.t, func() error { return c.prints("'headroom "+command+"'", "status") })
}

// awaitFullMembership returns once every edge votes in both stewards. A founder that starts late has to join first.
func (c console) awaitFullMembership() {
	c.t.Helper()
	for _, e := range c.Edges() {
		eventually(c.t, func() error {
			answer, err := http.Get(e.API + "/metrics")
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			text, err := io.ReadAll(answer.Body)
			return errors.Join(err, unless(bytes.Count(text, []byte("headroom_steward_leading{")) == 2, "%s lacks a replica", e.ID))
		})
	}
	c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return !slices.ContainsFunc(s.Stewards, func(s *v1.Steward) bool { return s.Leader == "" || len(s.Voters) < 5 || len(s.Learners) > 0 })
	})
}

func TestOneCommandEndsAFleetsFencesAndKeepsItsTraffic(t *testing.T) {
	c := startTrusting(t, 3, "false")
	c.admits("one", "e1", "4Gbps")
	c.admits("two", "e2", "4Gbps")
	check(t, c.prints("A power loss would fence its quota", "status e1"))
	c.do(workload.PowerOff, "all")
	c.do(workload.Restart, "all")
	check(t, c.awaitReady())
	c.advises("fence end all --keep-restored --every-fence")
	check(t, c.prints("unconfirmed", "list --edge e1"))
	fails(t, "RESTORED LOG REACHES", c.args("fence end all --keep-restored")...)

	check(t, c.prints("have ended", "fence end region:default --keep-restored --yes"))
	for edge, id := range map[string]string{"e1": "one", "e2": "two"} {
		if out := succeeds(t, c.args("list --edge", edge)...); !strings.Contains(out, id) || strings.Contains(out, "unconfirmed") {
			t.Errorf("%s lists:\n%s", edge, out)
		}
	}
	c.admits("rest", "e3", "1.9Gbps")
	c.rejects("e3", "1Gbps")
	check(t, c.prints("no fence", "fence end all --keep-restored"))
}

func TestADeadEdgesQuotaIsFreedButACutOffOnesIsNot(t *testing.T) {
	c := startTrusting(t, 4, "true")
	c.admits("dark", "e1", "9Gbps")
	c.do(workload.Cut, "e1")
	fails(t, "but running", c.args("fence end e1 --yes --edge e2")...)
	c.do(workload.PowerOff, "e1")
	c.advises("fence end e1")
	fails(t, "needs it running", c.args("fence end e1 --keep-restored --yes")...)
	fails(t, "--never-again", c.args("fence end e1 --yes")...)
	c.rejects("e2", "2Gbps")

	check(t, c.prints("have ended", "fence end e1 --yes --never-again"))
	c.admits("after", "e2", "9Gbps")
	c.do(workload.Heal, "all")
	c.do(workload.Restart, "e1")
	check(t, c.awaitReady())
	check(t, c.prints("No reservations", "list --edge e1"))
}

func TestStatusNamesTheDarkMembersAndAttestingGoesOnWithoutThem(t *testing.T) {
	goOnWithoutDarkMembers(t, func(c console) { check(t, c.prints("over for e1, e2, e3", "attest all --disk-intact --yes")) })
}

func TestEdgesGoOnWithoutDarkMembersOnNoWordForTheirLogs(t *testing.T) {
	goOnWithoutDarkMembers(t, func(c console) {
		check(t, c.prints("over for e1, e2, e3", "attest all --yes"))
		for _, edge := range c.names[:3] {
			eventually(t, func() error { // An edge waits for its backups only once its home has a leader.
				return errors.Join(c.prints("", "attest "+edge+" --yes"), c.prints("fence end", "status "+edge))
			})
		}
	})
}

func goOnWithoutDarkMembers(t *testing.T, attest func(console)) {
	c := startTrusting(t, 5, "false")
	c.awaitFullMembership()
	// Each steward commits something with the three that will return, so all three have saved a log.
	c.do(workload.PowerOff, "e4")
	c.do(workload.PowerOff, "e5")
	for _, command := range []string{"token add commit --role read", "link-down shared", "link-up shared"} {
		succeeds(t, c.args(command)...)
	}
	c.do(workload.PowerOff, "all")
	for _, edge := range c.names[:3] {
		c.do(workload.Restart, edge)
	}
	eventually(t, func() error { return c.prints("Power up e4, e5; one may be enough", "status") })
	c.advises("attest core-s1")
	fails(t, "not attested", c.args("attest all")...)

	attest(c)
	c.awaitStatus(func(s *v1.GetClusterResponse) bool {
		return !slices.ContainsFunc(s.Stewards, func(s *v1.Steward) bool { return s.Leader == "" })
	})
	for _, edge := range c.names[:3] {
		c.admits("after", edge, "1Gbps")
	}
}

func TestAFleetThatIsDeclaredPutBackSpendsNothingTwice(t *testing.T) {
	c := startTrusting(t, 3, "true")
	c.do(workload.Stop, "all")
	c.do(workload.Copy, "all")
	c.do(workload.Restart, "all")
	c.admits("forgotten", "e1", "9Gbps")
	c.do(workload.Kill, "all")
	c.do(workload.Restore, "all")
	for _, edge := range c.names {
		succeeds(t, "put-back", "--node-dir", c.folderOf(edge))
	}
	c.do(workload.Restart, "all")
	for _, steward := range []string{"core-s1", "default-s1"} {
		c.advises("refound " + steward)
		check(t, c.prints("is refounded", "refound --yes", steward))
	}
	check(t, c.awaitReady())
	fails(t, "--never-again", c.args("fence end all --yes")...)
	c.rejects("e2", "9Gbps")
	check(t, c.prints("have ended", "fence end all --yes --never-again"))
	c.admits("after", "e2", "9Gbps")
}

func TestAnEdgeSaysThatItWaitsForADarkBackup(t *testing.T) {
	s := startSite(t, 3, trusted)
	s.admit(victim, 3)
	dark := s.backupsOf(victim)[0]
	s.doAll(workload.PowerOff, dark, victim)
	s.do(workload.Wipe, victim)
	s.do(workload.Restart, victim)
	eventually(t, func() error {
		return s.serves(victim, "/healthz", http.StatusServiceUnavailable, "power up "+dark+", or")
	})
	s.advises("attest " + victim)
	fails(t, victim+" (on "+dark+")", s.args("attest", victim)...)
	check(t, s.prints("over for "+victim, "attest --yes", victim))
	s.admit(victim, 1)
	s.nothingDenied()
}
