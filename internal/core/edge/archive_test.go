package edge_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// An edge with this much memory keeps about 8,000 events there.
const littleMemory = 32 << 20

// sessions admits and releases so many reservations, and renews each once.
func (c *cluster) sessions(count int) {
	c.t.Helper()
	for range count / 100 {
		var admits, rest []call.Request
		for range 100 {
			r := c.reserve(pick(c, "tv", "alt"), 1, waiting, ownedBy(fmt.Sprint("home", c.ids%7)))
			admits, rest = append(admits, r), append(rest, call.Request{Op: call.Extend, ID: r.ID, TTL: 2 * hour}, call.Request{Op: call.Release, ID: r.ID})
		}
		c.askAll(0, admits...)
		c.askAll(0, rest...)
		c.Run(time.Second)
	}
}

// keenReader is a reader that keeps up, and so knows what one that lags must get.
type keenReader struct {
	*cluster
	cursor  call.EventCursor
	records []call.Event // These are all but the renewals.
}

func withoutRenewals(events []call.Event) []call.Event {
	return slices.DeleteFunc(events, func(v call.Event) bool { return v.Kind == call.Changed })
}

func (f *keenReader) watch(sessions int) {
	f.t.Helper()
	for range sessions / 500 {
		f.sessions(500)
		var events []call.Event
		events, f.cursor = f.events(f.cursor)
		f.records = append(f.records, withoutRenewals(events)...)
	}
}

// lag reads from a cursor to the present, and waits while volumes are being restored.
func (c *cluster) lag(after call.EventCursor) (all []call.Event) {
	c.t.Helper()
	for deadline := c.Now() + 2*time.Minute; ; {
		switch a := c.ask(0, call.Request{Op: call.ListEvents, After: after}); {
		case a.Outcome == call.Unavailable && c.Now() < deadline:
			c.Run(100 * tick)
		case a.Outcome != call.OK:
			c.t.Fatalf("the reader at %+v gets %+v", after, a)
		case len(a.Page.Events) == 0:
			return all
		default:
			all, after = append(all, a.Page.Events...), a.Page.After
		}
	}
}

func (f *keenReader) expectEveryRecord() {
	f.t.Helper()
	if got := withoutRenewals(f.lag(call.EventCursor{})); len(got) == 0 || !reflect.DeepEqual(got, f.records) {
		f.t.Fatalf("a reader that lags gets %d records of %d, or others", len(got), len(f.records))
	}
}

func volumesOn(m *world.Machine) (logs []disk.LogID, bytes int) {
	for _, id := range m.Disk.Logs() {
		if size := len(m.Disk.Synced(id)[0].Data); id.Kind == disk.Volume && size > 0 {
			logs, bytes = append(logs, id), bytes+size
		}
	}
	return logs, bytes
}

func TestRenewalsDisplaceNoOtherEvent(t *testing.T) {
	c := newCluster(t, network{})
	ended, renewed := c.must(0, c.reserve("tv", mbps)), c.must(0, c.reserve("tv", mbps))
	_, cursor := c.events(call.EventCursor{})
	c.must(0, rated(ended, 64))
	c.release(0, ended)
	c.mustAll(3*call.KeptEvents, func(i int) call.Request {
		return call.Request{Op: call.Extend, ID: renewed.ID, Until: renewed.Expires + unit.Time(1+i)}
	})
	c.reboot()
	events, _ := c.events(cursor)
	if len(events) > 2*call.KeptEvents || events[0].Reservation.Rate != 64 || events[1].Kind != call.Released || events[1].Reservation.Began != ended.Began {
		t.Errorf("the reader gets %d events, and first %+v", len(events), events[:2])
	}
	if logs, _ := volumesOn(c.Machines[0]); len(logs) > 2 {
		t.Errorf("the renewals take %d volumes", len(logs))
	}
}

func TestEveryRecordOutlastsCrashesAndLostDisks(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := keenReader{cluster: startCluster(t, network{}, littleMemory, seed)}
			m, backups := f.Machines[0], f.node(0).Plan().Nodes[0].Backups
			faults := []func(){
				f.reboot,
				func() { m.Kill(); f.start(0) },
				func() { f.wipe(0) },
				func() { f.stopCleanly(); f.wipe(0) },
				func() {
					for _, b := range backups {
						f.wipe(b)
						f.Run(40 * time.Second)
					}
					f.wipe(0)
				},
				func() {
					logs, _ := volumesOn(m)
					m.PowerOff()
					m.Disk.Corrupt(pick(f.cluster, logs...))
					f.start(0)
				},
				func() { // The tail is long enough to fill volumes, which go with it.
					f.Run(time.Second)
					f.loseDiskAfter(func() (none call.Reservation) { f.sessions(1500); return none })
				},
			}
			f.watch(3000)
			for _, i := range f.Rand.Perm(len(faults)) {
				f.watch(1500)
				faults[i]()
				f.ready(0)
				f.expectEveryRecord()
			}
		})
	}
}

func TestAVolumeShowsNothingOfALostTail(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	f.watch(3000)
	_, before := volumesOn(f.Machines[f.node(0).Plan().Nodes[0].Backups[0]])
	release := hold[*wire.Ship](f.cluster)
	f.sessions(3000)
	if _, after := volumesOn(f.Machines[f.node(0).Plan().Nodes[0].Backups[0]]); after <= before {
		t.Fatal("the backup has no volume of the tail")
	}
	f.Machines[0].PowerOff()
	release()
	f.wipe(0)
	f.watch(6000)
	f.expectEveryRecord()
}

func expectVolumesToGiveWay(t *testing.T, displace func(*cluster)) {
	t.Parallel()
	const size = 2 << 20
	net := network{edges: 3}.parse(t)
	net.CopySize = size
	c := foundCluster(t, net, littleMemory, 1)
	_, cursor := c.events(call.EventCursor{})
	c.sessions(12_000)
	c.expectOutcome(call.Request{Op: call.ListEvents, After: cursor}, call.OK)
	displace(c)
	c.expectOutcome(call.Request{Op: call.ListEvents, After: cursor}, call.OutOfRange)
	if events, breaks := c.follow(cursor); len(events) > 0 || breaks != 1 {
		t.Errorf("it reaches the present by %d listings and %d events", breaks, len(events))
	}
	if events, gaps := c.readPastGaps(call.Request{After: cursor}); len(gaps) != 1 || gaps[0].First != 1 || gaps[0].Last >= events[0].Sequence {
		t.Errorf("a reader is told %v, and goes on at %d", gaps, events[0].Sequence)
	}
	for _, m := range c.Machines {
		if logs, bytes := volumesOn(m); bytes > size+len(logs)*disk.VolumeHead {
			t.Errorf("e%d has %d bytes of volumes", m.ID, bytes)
		}
	}
}

// An expiry is an event and cannot be refused, so no disk holds all that a dead reader leaves unread.
func TestKnownIssueEventsThatOutgrowTheirRoomMakeWayUnread(t *testing.T) {
	expectVolumesToGiveWay(t, func(c *cluster) { c.sessions(60_000) })
}

func TestOldVolumesGiveWayToTheLog(t *testing.T) {
	expectVolumesToGiveWay(t, func(c *cluster) {
		for _, backup := range c.Machines[1:] {
			backup.Kill()
			logs, _ := volumesOn(backup)
			for _, log := range logs {
				backup.Disk.Corrupt(log)
			}
		}
		c.start(1)
		c.start(2)
		c.blockPieces(everyPiece)
		c.watchDisk(&disk.Space{Spare: 100 << 20, Claimed: 99 << 20})
		c.Run(5 * time.Second)
	})
}

func TestAReaderGetsTheVolumesThatGaveWayFromTheBackups(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: startCluster(t, network{edges: 3}, littleMemory, 1)}
	f.watch(12_000)
	f.watchDisk(&disk.Space{Spare: 100 << 20, Claimed: 100 << 20})
	f.Run(5 * time.Second)
	f.expectEveryRecord()
	if _, bytes := volumesOn(f.Machines[0]); bytes > 0 {
		t.Errorf("the full disk has %d bytes of volumes", bytes)
	}
}

// capacityAfter counts the reservations that a small disk takes, once so many sessions have left their events on it.
func capacityAfter(t *testing.T, sessions int) (reservations, eventBytes int) {
	c := newCluster(t, network{edges: 1})
	first := c.node(0).Plan()
	c.Open = func(b world.Boot) (world.Process, error) {
		config := b.Config(first)
		config.Space = func() disk.Space {
			_, volumes := volumesOn(c.Machines[0])
			return disk.Space{Spare: 12<<20 - c.logBytes() - volumes}
		}
		return node.Open(config, b.Env, b.Logs, b.Now)
	}
	c.reboot()
	for range sessions / 10_000 {
		c.floodEvents(10_000, 100, waiting)
		c.Run(2 * call.DeadTime)
	}
	for !c.node(0).Edge().DiskStalled {
		reservations += len(c.batch())
		c.Run(100 * tick)
	}
	_, eventBytes = volumesOn(c.Machines[0])
	return reservations, eventBytes
}

func TestOlderEventsGoBeforeAReservationIsRefused(t *testing.T) {
	t.Parallel()
	want, _ := capacityAfter(t, 0)
	if got, eventBytes := capacityAfter(t, 100_000); got < want*95/100 || eventBytes > shelf.MaxBytes {
		t.Errorf("the edge refuses at %d reservations and not %d, beside %d bytes of older events", got, want, eventBytes)
	}
}

// skip lets a long time pass with every machine paused, and then a minute with all running.
func (c *cluster) skip(d time.Duration) {
	for _, m := range c.Machines {
		m.Pause()
		c.After(d, m.Resume)
	}
	c.Run(d + time.Minute)
}

// withoutBackups returns a network less the first edge's backups, and those.
func (c *cluster) withoutBackups(n network) (*topology.Topology, []unit.NodeID) {
	old, smaller := c.node(0).Plan(), n.parse(c.t)
	former := old.Nodes[0].Backups
	smaller.Edges = slices.DeleteFunc(smaller.Edges, func(e topology.Edge) bool {
		return e.ID == old.Nodes[former[0]].Name || e.ID == old.Nodes[former[1]].Name
	})
	return smaller, former
}

func TestFormerBackupsKeepTheEventsOfAnEdgeThatIsAway(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: startCluster(t, network{edges: 5}, littleMemory, 1)}
	f.watch(15_000)
	f.Run(time.Second)
	smaller, former := f.withoutBackups(network{edges: 5})
	f.cutOff[0] = true
	f.Run(5 * time.Second)
	f.applyTopology(smaller)
	f.skip(call.KeptEventsFor)
	f.Machines[0].PowerOff()
	f.cutOff[0] = false
	f.wipe(0)
	f.expectEveryRecord()

	f.Run(time.Minute)
	f.skip(call.KeptEventsFor)
	for _, id := range former {
		if logs, _ := volumesOn(f.Machines[id]); len(logs) > 0 {
			t.Errorf("e%d still has %d volumes, long after other backups took its place", id, len(logs))
		}
	}
}

func TestNoEventGoesForItsAgeAlone(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: startCluster(t, network{edges: 3}, littleMemory, 1)}
	f.watch(6000)
	f.Run(call.KeptEventsFor + time.Minute)
	f.wipe(0)
	f.expectEveryRecord()
}

func TestAPassingReadErrorCostsNoVolume(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{edges: 1}, littleMemory, 1)}
	f.watch(6000)
	f.reboot()
	m := f.Machines[0]
	logs, _ := volumesOn(m)
	for _, log := range logs {
		m.Disk.SetUnreadable(log, true)
		f.After(2*time.Second, func() { m.Disk.SetUnreadable(log, false) })
	}
	f.expectEveryRecord()
}

func TestAVolumeThatNeverReadsIsFetchedAgain(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	f.watch(6000)
	f.reboot()
	logs, _ := volumesOn(f.Machines[0])
	f.Machines[0].Disk.SetUnreadable(logs[0], true)
	f.expectEveryRecord()
}

func TestAReaderWaitsForVolumesThatWereStillToComeAtACrash(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	f.watch(12_000)
	m := f.Machines[0]
	f.Run(time.Second)
	usual, fetched := f.Net.Blocked, 0
	f.Net.Blocked = func(_, _ unit.NodeID, message wire.Message) bool {
		ask, asks := message.(*wire.AskPiece)
		if asks && ask.From == 0 {
			fetched++
		}
		return asks && fetched > 3
	}
	f.wipe(0)
	f.Run(time.Second)
	m.Kill()
	f.Net.Blocked = usual
	f.start(0)
	f.expectEveryRecord()
}

// stop stops a node cleanly, and returns what it says of its folder.
func (c *cluster) stop(id unit.NodeID) error {
	c.t.Helper()
	m, n := c.Machines[id], c.node(id)
	m.Stop(func() {})
	c.within(10*time.Second, "it stops", func() bool { return !m.Up() })
	return n.Unbacked()
}

// swapDisks gives the first edge's backups new disks in turn, and then the edge. Each stop is clean, and says that its folder may go.
func (c *cluster) swapDisks(rest time.Duration) {
	c.t.Helper()
	for _, id := range append(slices.Clone(c.node(0).Plan().Nodes[0].Backups), 0) {
		if err := c.stop(id); err != nil {
			c.t.Fatal(err)
		}
		c.Machines[id].Disk.Wipe()
		c.start(id)
		c.ready(id)
		c.Run(rest)
	}
}

// blockPieces loses the pieces of volumes that it is asked to, until it is released.
func (c *cluster) blockPieces(lost func(*wire.Piece) bool) (release func()) {
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		piece, is := m.(*wire.Piece)
		return is && lost(piece) || usual(from, to, m)
	}
	return func() { c.Net.Blocked = usual }
}

func everyPiece(*wire.Piece) bool { return true }

func TestEveryRecordOutlastsNewDisksInTurn(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	f.watch(30_000)
	f.Net.Hop = world.Span{Min: 40 * tick} // The volumes take longer to copy than the disks do to change.
	f.swapDisks(0)
	f.expectEveryRecord()
}

func TestAStopKeepsTheFolderThatAloneHasOlderEvents(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	release := f.blockPieces(everyPiece)
	f.watch(6000)
	if err := f.stop(0); !errors.Is(err, node.ErrUnbacked) {
		t.Errorf("no backup has a volume, and the edge's stop says %v", err)
	}
	release()
	f.start(0)
	f.ready(0)
	f.Run(time.Second)

	release = f.blockPieces(everyPiece)
	f.wipe(0)
	backup := f.node(0).Plan().Nodes[0].Backups[0]
	f.Run(time.Second)
	if err := f.stop(backup); !errors.Is(err, node.ErrUnbacked) {
		t.Errorf("its edge has no volume, and the backup's stop says %v", err)
	}
	release()
	f.start(backup)
	f.expectEveryRecord()
}

func TestBackupsFetchAtOnceFromAnEdgeThatHasRestarted(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{}, littleMemory, 1)}
	release := f.blockPieces(everyPiece)
	f.watch(12_000)
	f.Machines[0].Kill()
	release()
	f.start(0)
	f.wipe(0)
	f.expectEveryRecord()
}

// floodEvents admits and releases so many reservations, a batch at a time and with no rest.
func (c *cluster) floodEvents(count, together int, edits ...func(*call.Request)) {
	c.t.Helper()
	for range count / together {
		var batch []call.Request
		for range together {
			r := c.reserve("tv", 1, edits...)
			r.ID = fmt.Sprintf("%036d", c.ids)
			batch = append(batch, r, call.Request{Op: call.Release, ID: r.ID, Tenant: r.Tenant})
		}
		if answers := c.askAll(0, batch...); slices.ContainsFunc(answers, func(a call.Answer) bool { return a.Outcome != call.OK }) {
			c.t.Fatalf("a request of the flood is refused; the first gets %+v", answers[0])
		}
	}
}

// present stocks the first edge with quota, and returns the cursor after its events.
func (c *cluster) present() call.EventCursor {
	c.must(0, c.reserve("tv", mbps))
	return c.ask(0, call.Request{Op: call.List}).Page.After
}

func TestBackupsKeepUpWithAFlood(t *testing.T) {
	const count = 400_000
	c := newCluster(t, network{edges: 3})
	cursor := c.present()
	c.Net.Hop, c.Sync = world.Span{Min: 8 * tick}, world.Span{Min: 3 * tick} // It makes about 300,000 events a second.
	c.floodEvents(count, 500)
	c.Run(150 * tick)
	c.Machines[0].PowerOff()
	c.wipe(0)
	if got := c.lag(cursor); len(got) != 2*count {
		t.Errorf("the reader gets %d events", len(got))
	}
}

// slowShelf is a disk that takes long over each volume, one at a time.
type slowShelf struct {
	env.Env
	c      *cluster
	freeAt *time.Duration
}

func (d slowShelf) Write(log disk.LogID, f disk.Frame) {
	if log.Kind != disk.Volume {
		d.Env.Write(log, f)
		return
	}
	m, process := d.c.Machines[0], d.c.Machines[0].Process
	*d.freeAt = max(*d.freeAt, d.c.Now()) + 300*tick
	d.c.After(*d.freeAt-d.c.Now(), func() {
		if m.Process == process {
			m.Do(func() { d.Env.Write(log, f) })
		}
	})
}

func TestCallersCannotOutrunASlowDisk(t *testing.T) {
	const count = 250_000
	c := newCluster(t, network{edges: 1})
	open := c.Open
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Env = slowShelf{b.Env, c, new(time.Duration)}
		return open(b)
	}
	c.reboot()
	cursor := c.present()
	c.floodEvents(count, 25_000)
	c.reboot()
	if got := c.lag(cursor); len(got) != 2*count {
		t.Errorf("the reader gets %d events", len(got))
	}
}

func TestAStartThatFailsToReadTheVolumesWritesOverNone(t *testing.T) {
	f := keenReader{cluster: startCluster(t, network{edges: 1}, littleMemory, 1)}
	f.watch(6000)
	logs, _ := volumesOn(f.Machines[0])
	open := f.Open
	f.Open = func(b world.Boot) (world.Process, error) {
		for _, log := range logs {
			b.Logs[log] = disk.Contents{Damaged: true, Unread: true}
		}
		return open(b)
	}
	f.reboot()
	f.watch(3000)
	f.expectEveryRecord()
}

func TestNoEndIsLostWhenEveryReservationExpiresAtOnce(t *testing.T) {
	const count = 3 * call.KeptEvents
	c := newCluster(t, network{edges: 1})
	c.admitMany(count, func(r *call.Request, n int) { r.ID, r.Rate, r.TTL = fmt.Sprintf("%0100d", n), 1, time.Minute })
	cursor := c.ask(0, call.Request{Op: call.List}).Page.After
	c.Sync = world.Span{Min: 5 * tick}
	c.Machines[0].Pause()
	c.Run(2 * time.Minute)
	c.Machines[0].Resume()
	c.Run(10 * time.Second)
	if ends := c.lag(cursor); len(ends) != count {
		t.Errorf("the reader gets %d ends", len(ends))
	}
}

// volumeDropper is a disk that never finishes the write of a volume.
type volumeDropper struct{ env.Env }

func (d volumeDropper) Write(log disk.LogID, f disk.Frame) {
	if log.Kind != disk.Volume {
		d.Env.Write(log, f)
	}
}

func TestExpiryGoesOnWhileNoVolumeIsSaved(t *testing.T) {
	c := startCluster(t, network{edges: 1}, littleMemory, 1)
	open := c.Open
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Env = volumeDropper{b.Env}
		return open(b)
	}
	c.reboot()
	for range 4 {
		c.admitMany(5000, func(r *call.Request, _ int) { r.TTL = time.Second })
		c.within(3*time.Second, "their capacity is freed", func() bool { return c.share(0, mainLink).Used == 0 })
	}
}
