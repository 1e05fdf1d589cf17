package known

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
	"headroom/verify/loopdisk"
)

const sharedLink = `
max_ttl: 4h
trust_disk: true
links: [{id: core, capacity: 1Gbps}]
edges: [{id: e0, region: r0, paths: &p {p: [core]}}, {id: e1, region: r1, paths: *p}, {id: e2, region: r2, paths: *p}]
`

const sharedLinkKbps = 1_000_000

func folderOfE0(c *rig.Cluster) string { return filepath.Join(c.Dir, "nodes", "e0") }

// moveE0 stops e0, and moves its data to a disk of its own, whose image is in the folder below.
func moveE0(t *testing.T, c *rig.Cluster, below string) loopdisk.Disk {
	t.Helper()
	c.Do(workload.Stop, "e0")
	data, aside := nodedir.DataDir(folderOfE0(c)), filepath.Join(t.TempDir(), "data")
	rig.Check(t, os.Rename(data, aside))
	rig.Check(t, os.Mkdir(data, 0o700))
	disk := loopdisk.Mount(t, "ext4", data, below)
	_, err := rig.Run("sh", "-ec", `cp -a "$0/." "$1"; sync -f "$1"`, aside, data)
	rig.Check(t, err)
	return disk
}

// fill opens sessions until the edge has admitted none for some seconds, and returns how many.
func (e *edge) fill() (sessions int) {
	for last := time.Now(); time.Since(last) < 3*time.Second && sessions <= sharedLinkKbps/sessionKbps; time.Sleep(10 * time.Millisecond) {
		if _, err := e.reserve(); err == nil {
			sessions, last = sessions+1, time.Now()
		}
	}
	return sessions
}

// A cut-off edge admits from its slack, and its disk is then put back in place. With no cut, its backups show what it has forgotten.
func TestKnownIssueATrustedDiskThatGoesBackInACutOverbooks(t *testing.T) {
	if t.Parallel(); loopdisk.RanApart(t) {
		return
	}
	rig.KnownIssue(t, func(t *testing.T, cut bool) error {
		c := rig.StartCluster(t, sharedLink)
		disk := moveE0(t, c, t.TempDir())
		c.Do(workload.Restart, "e0")
		e0, e1 := callerOf(t, c, "e0", time.Hour), callerOf(t, c, "e1", time.Hour)
		released := e0.open(10)
		if time.Sleep(2 * time.Second); cut {
			c.Do(workload.Cut, "e0")
		}
		for _, id := range released { // A cut-off edge cannot give back what this frees.
			rig.Check(t, e0.client.Release(t.Context(), id))
		}
		putBack := disk.Snapshot()
		ids := e0.open(10)
		time.Sleep(2 * time.Second)
		c.Do(workload.PowerOff, "e0")
		putBack()
		c.Do(workload.Heal, "e0")
		c.Do(workload.Restart, "e0")
		awaitReady(t, c, "e0")
		denied := e0.reads(codes.NotFound, ids) // Each should be live, or give data_loss and keep its bandwidth.
		booked := sessionKbps * (len(ids) + e1.fill() + e0.fill())
		return rig.Unless(denied == 0 && booked <= sharedLinkKbps, "%d of %d admits give not_found, and %d of %d kbps are booked", denied, len(ids), booked, sharedLinkKbps)
	})
}

// The drive under the edge's file system takes 12 s over a sync, but saves everything. All other nodes run and have the edge's log.
func TestKnownIssueAStopOutlastsItsEightSecondsOnASlowDisk(t *testing.T) {
	if t.Parallel(); loopdisk.RanApart(t) {
		return
	}
	rig.KnownIssue(t, func(t *testing.T, slow bool) error {
		c := rig.StartCluster(t, sharedLink)
		drive := loopdisk.Mount(t, "ext4", t.TempDir(), t.TempDir())
		moveE0(t, c, drive.Dir)
		process := rig.Start(t, rig.Binary, "edge", "--dir", folderOfE0(c))
		callerOf(t, c, "e0", time.Hour).open(20)
		if time.Sleep(2 * time.Second); slow {
			drive.Stall(12 * time.Second)
		}
		began := time.Now()
		exit := process.Stop(syscall.SIGTERM)
		took := time.Since(began)
		if !slow {
			rig.Check(t, exit)
		}
		return rig.Unless(took < 9*time.Second, "the stop took %v, and ended with %v", took, exit)
	})
}
