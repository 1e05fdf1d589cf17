package pair

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func (n *network) reserve(id string) {
	n.t.Helper()
	_, err := n.eitherHalf().Reserve(n.t.Context(), request(id))
	rig.Check(n.t, err)
}

func (n *network) serves(half, path, text string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		page, err := get(n.t.Context(), n.url(half)+path)
		return errors.Join(err, rig.Unless(strings.Contains(page, text), "%s of %s lacks %q", path, half, text))
	})
}

func (n *network) isUntroubled() {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		out := n.Headroom("status")
		return rig.Unless(!strings.Contains(out, "CRITICAL") && !strings.Contains(out, "Note:") && strings.Contains(out, "Edges: 3 ok."), "%s", out)
	})
}

// endsFenceOnlyForGood wants the lease of a trusted disk to hold a pair's fence, until the operator says that the disk will not start again.
func (n *network) endsFenceOnlyForGood() {
	n.t.Helper()
	n.says("Its old quota is fenced", "status", own)
	out, err := rig.Run(rig.Binary, "fence", "end", own, "--yes", "--dir", n.Dir)
	rig.Check(n.t, rig.Unless(err != nil && strings.Contains(out, "--never-again"), "within the lease, 'fence end' says:\n%s", out))
	n.says("have ended", "fence", "end", own, "--yes", "--never-again")
}

// refusesForfeit asks through the API, since the command first looks for a half that runs by itself.
func (n *network) refusesForfeit() {
	n.t.Helper()
	admin, err := pki.LoadCredential(filepath.Join(n.Dir, "admin.json"))
	rig.Check(n.t, err)
	text, _ := fetchWith(n.t.Context(), http.MethodPost, n.API("e1")+v1.AdminService_Forfeit_FullMethodName, `{"edge":"e0"}`, "Authorization", "Bearer "+admin.Token)
	rig.Check(n.t, rig.Unless(strings.Contains(text, `" is running`), "a forfeit gives %s", text))
}

func TestOperatorsSeeAnEdgeThatHasLostItsPair(t *testing.T) {
	n := start(t, topology)
	n.reserve("kept")
	for range 2 {
		leader := n.paired()
		n.isUntroubled()
		n.says(leader+" leads, paired with "+other[leader], "status")
		n.serves(leader, "/targets", `"node":"e0b"`)
		n.serves(other[leader], "/metrics", "headroom_ready 1")
		n.serves(other[leader], "/metrics", `headroom_paired{pair="e0"} 1`)

		n.Do(workload.Kill, leader)
		n.says("Note: These edges are not paired with their standbys: e0.", "status")
		if out := n.Headroom("status"); strings.Contains(out, "These edges are silent") {
			t.Errorf("a pair that serves is called silent:\n%s", out)
		}
		n.says(other[leader]+" leads, and the other cannot take over", "status", own)
		n.serves(other[leader], "/metrics", `headroom_paired{pair="e0"} 0`)
		n.says("home", "get", "kept", "--edge", own)
		n.says("kept", "list", "--subscriber", subscriber)
		n.says("kept", "list", "--owner", "home")
		n.says("There is no fence for e0", "fence", "end", own, "--yes")
		n.says("There is no fence for all", "fence", "end", "all", "--yes")
		n.says("these do not answer: "+leader, "finish-upgrade")
		n.says("node.pem", "cert", "renew", leader)
		n.Do(workload.Restart, leader)
	}
	n.paired()
	n.says("The feature version is", "finish-upgrade")
	n.Headroom("release", "kept", "--edge", own)
	n.says("e0b is retired, and its process can be stopped.", "retire", own)
	n.says("Edges: 2 ok.", "status")
}

func TestAPairThatIsPutBackIsFencedWhicheverHalfLeads(t *testing.T) {
	n := start(t, topology)
	n.reserve("kept")
	n.restart(own)
	n.says("no longer believe their disks: e0, e0b", "put-back", own, "--yes")
	n.endsFenceOnlyForGood()
	n.says("home", "get", "kept", "--edge", own)
	n.paired()
	n.isUntroubled()
}

func TestAHalfThatWasLeftBehindWaitsUntilTheOtherIsGivenUp(t *testing.T) {
	for _, behind := range []string{own, standby} {
		t.Run(behind, func(t *testing.T) {
			n := start(t, topology)
			n.reserve("kept")
			n.paired()
			n.Do(workload.Kill, behind)
			n.reserve("later")
			n.Do(workload.Kill, other[behind])
			n.Do(workload.Restart, behind)
			n.says("Power up or reconnect "+other[behind]+". Otherwise 'headroom attest "+behind+"'", "status")
			n.says(behind+" is not ready: it is waiting for its other machine", "status", own)
			if out, err := rig.Run(rig.Binary, "fence", "end", own, "--yes", "--dir", n.Dir); err == nil {
				t.Fatalf("the quota of an edge was freed while one of its halves ran:\n%s", out)
			}
			n.refusesForfeit()
			n.says("The wait is over for "+behind, "attest", own, "--yes")
			n.endsFenceOnlyForGood() // The other half has led alone, so it may boot and go on.
			n.leads(behind)
			n.says("home", "get", "kept", "--edge", own)
		})
	}
}

func TestAStandbyThatAloneServesIsNeitherCalledIdleNorRetired(t *testing.T) {
	n := start(t, topology)
	n.paired()
	n.Do(workload.Kill, own)
	n.Headroom("apply", "--yes", rig.WriteFile(t, "without.yaml", strings.Replace(topology, standbyKey, "", 1)))
	n.reserve("at-the-standby")
	n.says("These standbys are being removed: e0b.", "status")
	n.says("These edges are not paired with their standbys: e0.", "status")
	if out := n.Headroom("status"); strings.Contains(out, "admit nothing") {
		t.Errorf("the only half that serves is said not to:\n%s", out)
	}
	if out, err := rig.Run(rig.Binary, "retire", standby, "--wait", "1s", "--disk-lost", "--dir", n.Dir); err == nil {
		t.Fatalf("the only half that has the log was retired:\n%s", out)
	}
	n.Do(workload.Restart, own)
	n.says("e0b is retired", "retire", standby)
	n.says("home", "get", "at-the-standby", "--edge", own)
}
