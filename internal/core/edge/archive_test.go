package edge_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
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

func TestOldVolumesGiveWay(t *testing.T) {
	const size = 2 << 20
	for name, displace := range map[string]func(*cluster){
		"to time":       func(c *cluster) { c.Run(call.KeptEventsFor) },
		"to newer ones": func(c *cluster) { c.sessions(12_000) },
		"to the log": func(c *cluster) {
			c.watchDisk(&disk.Space{Spare: 100 << 20, Claimed: 99 << 20})
			c.Run(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			for _, m := range c.Machines {
				if logs, bytes := volumesOn(m); bytes > size+len(logs)*disk.VolumeHead {
					t.Errorf("e%d has %d bytes of volumes", m.ID, bytes)
				}
			}
		})
	}
}
