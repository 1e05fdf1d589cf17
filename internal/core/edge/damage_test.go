package edge_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/shelf"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// startSalvaged starts the first edge, whose log is damaged beyond its present frames.
func (c *cluster) startSalvaged() {
	m, open := c.Machines[0], c.Open
	sound := m.Disk.Synced(commitlog.ID)
	m.Disk.Corrupt(commitlog.ID)
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Logs[commitlog.ID] = disk.Contents{Damaged: true, Salvaged: sound}
		return open(b)
	}
	c.start(0)
	c.ready(0)
	if c.Open = open; c.node(0).Edge().Verdict != view.Broke {
		c.t.Errorf("a part of a log passed for all of it: %s", c.node(0).Edge().Start)
	}
}

func TestABreakTakesTheSoundPartOfADamagedLog(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("tv", mbps))
	c.Run(time.Second)
	release := hold[*wire.Ship](c)
	unbacked := c.must(0, c.reserve("tv", mbps))
	c.Machines[0].PowerOff()
	release()
	c.startSalvaged()
	c.get(0, unbacked.ID)
	c.reboot()
	c.get(0, unbacked.ID)
}

func TestASoundPartThatEndsInACloseIsStillABreak(t *testing.T) {
	c := newCluster(t, network{edges: 1})
	kept := c.must(0, c.reserve("tv", mbps))
	c.stopCleanly()
	c.Machines[0].PowerOff()
	c.startSalvaged()
	c.get(0, kept.ID)
}

func TestNoFlippedBitChangesWhatAVolumeSaysOfItself(t *testing.T) {
	if err := startCluster(t, network{edges: 1}, littleMemory, 1).misreadVolume(); err != nil {
		t.Fatal(err)
	}
}

// misreadVolume makes a volume, and looks for a bit whose flip changes its label unnoticed.
func (c *cluster) misreadVolume() error {
	c.sessions(1500)
	logs, _ := volumesOn(c.Machines[0])
	frames := c.Machines[0].Disk.Synced(logs[0])
	owner, want, _ := shelf.Stored(frames)
	for bit := range 8 * disk.VolumeHead {
		data := bytes.Clone(frames[0].Data)
		data[bit/8] ^= 1 << (bit % 8)
		if whose, got, ok := shelf.Stored([]disk.Frame{{Data: data}}); ok && (whose != owner || got != want) {
			return fmt.Errorf("bit %d turns %+v into %+v", bit, want, got)
		}
	}
	return nil
}

func TestAReaderWaitsOutAReadErrorOfAMinute(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{edges: 1}, littleMemory, 1)}
	f.watch(6000)
	f.reboot()
	m := f.Machines[0]
	logs, _ := volumesOn(m)
	m.Disk.SetUnreadable(logs[1], true)
	f.After(time.Minute, func() { m.Disk.SetUnreadable(logs[1], false) })
	f.expectEveryRecord()
}
