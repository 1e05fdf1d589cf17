package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// renewOften lengthens the log, and makes no event that a volume keeps.
func (c *cluster) renewOften(r call.Reservation, times int) {
	c.mustAll(times, func(i int) call.Request {
		return call.Request{Op: call.Extend, ID: r.ID, Until: r.Expires + unit.Time(1+i)}
	})
}

func TestAFullLogDropsNoEventThatAVolumeLacks(t *testing.T) {
	t.Parallel()
	net := network{edges: 3}.parse(t)
	net.CopySize = 600 << 10
	f := keenReader{cluster: foundCluster(t, net, 0, 1)}
	standing := f.must(0, f.reserve("tv", mbps))
	f.watch(500)
	f.renewOften(standing, 12_000)
	f.reboot()
	f.expectEveryRecord()
}

func (f *keenReader) compactOnAFullDisk(space *disk.Space) {
	f.watchDisk(space)
	standing := f.must(0, f.reserve("tv", mbps))
	f.watch(500)
	space.Claimed = space.Spare
	f.renewOften(standing, 12_000)
}

func TestEventsThatAFullDiskHadNoRoomForAreSavedOnceItHas(t *testing.T) {
	t.Parallel()
	f, space := keenReader{cluster: newCluster(t, network{})}, &disk.Space{Spare: 100 << 20}
	f.compactOnAFullDisk(space)
	space.Claimed = 0
	f.Run(2 * time.Second)
	f.reboot()
	f.expectEveryRecord()
}

func TestVolumesThatGaveWayReturnAsSoonAsThereIsRoom(t *testing.T) {
	t.Parallel()
	f, space := keenReader{cluster: newCluster(t, network{edges: 3})}, &disk.Space{Spare: 100 << 20}
	f.watchDisk(space)
	f.watch(45_000)
	space.Claimed = space.Spare
	f.Run(3 * time.Second)
	space.Claimed = 0
	f.expectEveryRecord()
}

func (f *keenReader) restartOnAFullDisk(end func()) {
	space := &disk.Space{Spare: 100 << 20}
	f.compactOnAFullDisk(space)
	end()
	space.Claimed = 0
	f.start(0)
	f.ready(0)
}

func TestEventsThatAFullDiskHadNoRoomForOutlastARestart(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{true, false} {
		f := keenReader{cluster: newCluster(t, network{})}
		f.restartOnAFullDisk(func() {
			if killed {
				f.Run(time.Second)
				f.Machines[0].Kill()
			} else if err := f.stop(0); err != nil {
				t.Error(err)
			}
		})
		f.expectEveryRecord()
	}
}

func TestEventsInMemoryWhoseVolumesGaveWayAreSavedOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	f, space := keenReader{cluster: newCluster(t, network{})}, &disk.Space{Spare: 100 << 20}
	f.watchDisk(space)
	f.blockPieces(everyPiece)
	f.watch(7000)
	space.Claimed = space.Spare
	f.Run(3 * time.Second)
	space.Claimed = 0
	f.Run(3 * time.Second)
	if logs, _ := volumesOn(f.Machines[0]); len(logs) == 0 {
		t.Error("no volume has the events")
	}
	f.reboot()
	f.expectEveryRecord()
}
