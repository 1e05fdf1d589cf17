package clients

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/verify/doors/rig"
)

// The only node comes back in a new boot, so nothing has measured the blackout, and each box's old reservation keeps
// its room on a link that they fill. The boxes come back with clocks that are behind.
func TestBoxesPlayAtOnceAfterARealBlackout(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	const inBoot = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
	rig.Installed(t, "unshare")
	if out, err := rig.Run("unshare", "--mount", "sh", "-c", inBoot, rig.WriteFile(t, "boot_id", ""), "true"); err != nil {
		t.Skipf("this user cannot make a mount namespace: %s", out)
	}
	dir, address := t.TempDir(), rig.FreeAddress(t)
	topology := fmt.Sprintf("trust_disk: true\nmax_ttl: 1h\nlinks: [{id: core, capacity: 25Mbps}]\nedges: [{id: north, paths: {iptv: [core]}, peer: %q, api: %q}]", rig.FreeAddress(t), address)
	_, err := rig.Run(rig.Binary, "init", "--dir", dir, "--topology", rig.WriteFile(t, "network.yaml", topology))
	rig.Check(t, err)
	boot := func(id string) *rig.Process {
		return rig.Start(t, "unshare", "--mount", "sh", "-c", inBoot, rig.WriteFile(t, "boot_id", id+"\n"), rig.Binary, "edge", "--dir", filepath.Join(dir, "nodes", "north"))
	}
	for _, l := range languages {
		l.command(t)
	}

	first, edge := boot("first"), rig.Connect(t, "http://"+address, client.Options{Patience: rig.Hung})
	for _, l := range languages {
		ahead := uint64(time.Now().Add(time.Hour).UnixMilli())
		_, err := edge.Ensure(t.Context(), &v1.EnsureRequest{Id: l.name, Sequence: ahead, Path: "iptv", Kbps: 8000, Ttl: durationpb.New(ttl)})
		rig.Check(t, err)
	}
	_ = first.Stop(syscall.SIGKILL) // A killed one has failed.
	time.Sleep(ttl)
	boot("second")
	overdue := func(id string) error {
		_, err := edge.Admission.Get(t.Context(), &v1.GetRequest{Id: id})
		return rig.Unless(reason.Of(err) == reason.Overdue, "%s gives %v", id, err)
	}
	rig.Eventually(t, func() error { return overdue(languages[0].name) })
	inEachLanguage(t, func(t *testing.T, l language) {
		rig.Check(t, overdue(l.name))
		b := startBox(t, l, settings{Addresses: []string{"http://" + address}, ID: l.name, TTLMs: ttl.Milliseconds()})
		b.tune(l.name, 8000)
		b.expect("trying", l.name+"@8000")
		held, err := edge.Get(t.Context(), l.name)
		rig.Check(t, rig.Unless(held.GetGroup() == l.name, "the edge holds %v: %v", held, err))
	})
}
