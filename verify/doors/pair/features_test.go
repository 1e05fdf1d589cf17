package pair

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestTheManualsStandbyGetsAFolder(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/operating/standby.md")
	rig.Check(t, err)
	example := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(page)[1]
	example = regexp.MustCompile("(?m)^   ").ReplaceAll(example, nil) // It is in a list.
	file := rig.WriteFile(t, "network.yaml", "max_ttl: 1h\ntrust_disk: false\nlinks: [{id: l, capacity: 1Gbps}]\n"+string(example)+"    peer: 10.0.0.7:7100\n    api: 10.0.0.7:7101\n    paths: {p: [l]}\n")
	dir := t.TempDir()
	out, err := rig.Run(rig.Binary, "init", "--topology", file, "--dir", dir)
	_, absent := os.Stat(filepath.Join(dir, "nodes", "edge-001b", "node.pem"))
	rig.Check(t, errors.Join(err, absent, rig.Unless(strings.Contains(out, "needs three edges"), "a lone pair is not warned of:\n%s", out)))
}

const inventory = `
max_ttl: 1h
nodes:
  - {id: e0, edge: true, standby: {id: e0b}}
  - {id: e1, edge: true}
  - {id: e2, edge: true}
  - {id: hub}
circuits:
  - {id: direct, ends: [e0, hub], capacity: 1Gbps}
  - {id: side, ends: [e0, e1], capacity: 1Gbps}
  - {id: one, ends: [e1, hub], capacity: 1Gbps}
  - {id: two, ends: [e2, hub], capacity: 1Gbps}
services: [{id: p, from: hub}]
`

func TestAStandbyThatLeadsFollowsAnOutage(t *testing.T) {
	n := start(t, inventory)
	n.reserve("kept")
	n.paired()
	n.Headroom("fault", "kill", own)
	n.leads(standby)
	n.Headroom("outage", "add", "direct")
	n.says("side", "get", "kept", "--edge", own)
	n.Headroom("fault", "restart", own)
	n.paired()
	n.Headroom("fault", "kill", standby)
	n.says("side", "get", "kept", "--edge", own)
	n.Headroom("outage", "end", "direct")
	n.says("direct", "get", "kept", "--edge", own)
}

func TestWishesAndATrialOutlastATakeover(t *testing.T) {
	n := start(t, strings.Replace(topology, standbyKey, standbyKey+", enforce: false", 1))
	edge := n.eitherHalf()
	wish := func(sequence uint64, kbps uint32) error {
		_, err := edge.Ensure(t.Context(), &v1.EnsureRequest{Id: "box", Sequence: sequence, Path: "p", Kbps: kbps, Ttl: durationpb.New(time.Hour)})
		return err
	}
	rig.Check(t, wish(7, 1))
	n.paired()
	n.Do(workload.Kill, own)
	err := wish(6, 2)
	_, outdated := errors.AsType[*client.OutdatedError](err)
	rig.Check(t, rig.Unless(outdated, "an older wish gave %v", err))

	tooLarge := request("too-large")
	tooLarge.Kbps, tooLarge.Wait = 200_000_000, nil
	answer, err := edge.Admission.Reserve(t.Context(), tooLarge)
	rig.Check(t, errors.Join(err, rig.Unless(answer.GetRejected().GetAdvisory(), "the standby's rejection is %v", answer)))
	n.Do(workload.Restart, own)
	n.paired()
	n.says("too-large", "export", "--to", "-", "--once", "--rejections", "--state", filepath.Join(t.TempDir(), "state"))
	n.says("too-large", "rejections", "--edge", own)
}
