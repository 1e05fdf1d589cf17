package upgrade

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/host/migrate"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/wal"
	"headroom/internal/lab/sim/world"
)

// Each archive has the folders of three edges, less their certificates, as the release of that
// commit left them. The last was stopped cleanly, and the others were killed. Their topology had been
// changed once, and e0 had compacted its log. Before and after that, each took every kind of call, on
// ids that begin "early-" and "late-". e1 holds 6 of the 10 Gbps of the link core. listed.json is what
// they listed last.
//
// 36f29d99 has trusted disks. In its two other archives no disk is trusted, and all three edges were
// stopped cleanly or all were killed. They also have the cluster's folder, the last events and the boot marks.
//
// Never write one again: a later release gets a file of its own.
var releases = []string{"7ac18fb", "791aa89", "14e712e", "cadb773", "36f29d99", "36f29d99-stopped", "36f29d99-killed"}

func forEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

type listed struct {
	ID, Path, Class string
	Group, Owner    string
	Tenant          string
	Links           []string
	Kbps            unit.Kbps
	ExpiresAt       time.Time
	Revision        call.Revision `json:",string"`
}

type listedEvent struct {
	At          time.Time
	Reservation listed
}

type bootMark = map[disk.LogID][]byte

type cluster struct {
	*world.World
	t       *testing.T
	folders []*nodedir.Node
	listed  map[string][]listed
	events  map[string][]listedEvent
	said    strings.Builder // The conversions have logged this.
	memory  int64           // Zero means plenty.
	marks   []bootMark      // The archive has these,
	resumes bool            // and a process finds its machine's while this is set.
	answer  *call.Answer
	ticket  call.Ticket
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unpack(t *testing.T, release string) *cluster {
	t.Helper()
	files, err := zip.OpenReader(filepath.Join("testdata", release+".zip"))
	check(t, err)
	defer files.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, files))
	var last struct {
		Killed time.Time
		Edges  map[string][]listed
		Events map[string][]listedEvent
	}
	text, err := os.ReadFile(filepath.Join(dir, "listed.json"))
	check(t, err)
	check(t, json.Unmarshal(text, &last))

	c := &cluster{t: t, listed: last.Edges, events: last.Events}
	quick := world.Span{Min: time.Millisecond}
	c.World = world.New(world.Config{
		Sync: quick, BackupSync: quick,
		Open: func(b world.Boot) (world.Process, error) {
			config := b.Config(c.folders[b.Self].Plan)
			if config.Memory = c.memory; c.resumes {
				config.Boot.Marks = c.marks[b.Self]
			}
			return node.Open(config, b.Env, b.Logs, b.Now)
		},
		Answered: func(_ *world.Machine, _ call.Ticket, a *call.Answer) { c.answer = new(*a) },
	})
	c.Net.Hop = quick
	for i := range len(last.Edges) {
		folder, err := nodedir.OpenNode(filepath.Join(dir, fmt.Sprint("e", i)))
		check(t, err)
		c.folders, c.marks = append(c.folders, folder), append(c.marks, readMark(folder.Dir+".mark"))
		m := c.Add()
		m.Clock.Step = unit.TimeOf(last.Killed.Add(time.Second)).Sub(world.Origin)
		m.Disk.Install(c.convert(folder))
	}
	return c
}

// convert does to a folder what a start does, and returns its logs. Unpacking it does not count as a copy.
func (c *cluster) convert(folder *nodedir.Node) map[disk.LogID]disk.Contents {
	t, dir := c.t, nodedir.LogDir(folder.Dir)
	t.Helper()
	old, err := migrate.Open(dir, folder.ID, folder.Plan)
	check(t, err)
	if old != nil {
		check(t, old.Convert(migrate.Machine{
			Marks: readMark(folder.Dir + ".mark"), Remember: func(disk.LogID, []byte) error { return nil },
			Log: slog.New(slog.NewTextHandler(&c.said, nil)),
		}))
	}
	store, logs, err := wal.Open(wal.Config{Dir: dir})
	check(t, err)
	check(t, store.Close())
	for id, contents := range logs {
		if contents.Damaged {
			t.Fatalf("%s: %s is damaged", folder.Name(), world.LogName(id))
		}
		if id.Kind == disk.Volume { // Opening reads only its head.
			contents.Frames[0].Data, err = os.ReadFile(filepath.Join(dir, "events", fmt.Sprint(id.N, ".volume")))
			check(t, err)
		}
	}
	return logs
}

// readMark returns the values in a boot mark's file, if there is one. Package bootmark would take it for another boot's.
func readMark(path string) bootMark {
	const head = 13
	file, _ := os.ReadFile(path)
	_, rest, _ := bytes.Cut(file, []byte("\n"))
	marks := bootMark{}
	for len(rest) > 0 {
		end := head + binary.LittleEndian.Uint32(rest[4:])
		marks[disk.LogID{Kind: disk.Kind(rest[8]), N: binary.LittleEndian.Uint32(rest[9:])}], rest = rest[head:end], rest[end:]
	}
	return marks
}

// restart ends every process in the given way, if there is one, and starts it again.
func (c *cluster) restart(end func(*world.Machine)) {
	c.t.Helper()
	for _, m := range c.Machines {
		end(m)
		check(c.t, m.Start())
	}
	c.Run(5 * time.Second)
}

func (c *cluster) node(id unit.NodeID) *node.Node {
	n, _ := c.Machines[id].Process.(*node.Node)
	return n
}

// ask repeats a request for as long as quota is on its way.
func (c *cluster) ask(id unit.NodeID, r call.Request) call.Answer {
	c.t.Helper()
	for range 20 {
		c.ticket, c.answer = c.ticket+1, nil
		c.Machines[id].Do(func() {
			r.Made = c.node(id).Edge().Clock.Now
			c.node(id).Submit(c.ticket, &r)
		})
		if c.Run(100 * time.Millisecond); c.answer == nil {
			c.t.Fatalf("e%d does not answer %+v", id, r)
		}
		if c.answer.Outcome != call.Rejected || c.answer.Reason != call.QuotaOnItsWay {
			break
		}
	}
	return *c.answer
}

func (c *cluster) expect(id unit.NodeID, r call.Request, want call.Outcome) {
	c.t.Helper()
	if got := c.ask(id, r); got.Outcome != want {
		c.t.Errorf("e%d answers %+v with %+v; want outcome %d", id, r, got, want)
	}
}

func reserve(id, path string, rate unit.Kbps) call.Request {
	return call.Request{Op: call.Reserve, ID: id, Path: path, Rate: rate, TTL: time.Hour}
}

// expectListed compares an edge's reservations with those that it last listed.
func (c *cluster) expectListed(id unit.NodeID, inDoubt bool) {
	c.t.Helper()
	var got, want []string
	for r, more := (call.Request{Op: call.List, Limit: call.MaxPageSize, AllTenants: true}), true; more; more = r.Cursor != 0 {
		a := c.ask(id, r)
		if a.Outcome != call.OK || a.Page.Incomplete != inDoubt {
			c.t.Fatalf("e%d answers a listing with %+v", id, a)
		}
		for _, live := range a.Page.Reservations {
			live.Unconfirmed = live.Unconfirmed && !inDoubt // That depends on the room beside its fence.
			live.Began = 0                                  // No listing shows it.
			got = append(got, fmt.Sprintf("%+v", live))
		}
		r.Cursor = a.Page.Next
	}
	for _, l := range c.listed[c.folders[id].Name()] {
		var ids []unit.LinkID
		for _, name := range l.Links {
			if link, ok := placement.LinkNamed(c.node(id).Plan(), name); ok && l.Path == "" {
				ids = append(ids, link)
			}
		}
		want = append(want, fmt.Sprintf("%+v", call.Reservation{
			ID: l.ID, Path: l.Path, Class: l.Class, Group: l.Group, Owner: l.Owner, Tenant: unit.TenantNamed(l.Tenant), Links: l.Links, LinkIDs: ids, Rate: l.Kbps,
			Expires: unit.TimeOf(l.ExpiresAt), Revision: cmp.Or(l.Revision, call.Unrevised),
		}))
	}
	slices.Sort(got)
	if slices.Sort(want); len(want) == 0 || !slices.Equal(got, want) {
		c.t.Errorf("e%d lists\n%s\nwant\n%s", id, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

// expectEvents wants an edge's events to end with those that it last listed, if the archive has them.
func (c *cluster) expectEvents(id unit.NodeID) {
	c.t.Helper()
	var got, want []string
	for r, more := (call.Request{Op: call.ListEvents, Limit: call.MaxPageSize, AllTenants: true}), true; more; {
		page := c.ask(id, r).Page
		for _, e := range page.Events {
			got = append(got, fmt.Sprintln(e.At, e.Reservation.ID, e.Reservation.Rate, e.Reservation.Owner))
		}
		r.After, more = page.After, len(page.Events) > 0
	}
	for _, e := range c.events[c.folders[id].Name()] {
		want = append(want, fmt.Sprintln(unit.TimeOf(e.At), e.Reservation.ID, e.Reservation.Kbps, e.Reservation.Owner))
	}
	if c.memory != 0 {
		renewed := func(event string) bool { return strings.Contains(event, " early-r0 ") } // Volumes leave renewals out.
		got, want = slices.DeleteFunc(got, renewed), slices.DeleteFunc(want, renewed)
	}
	if got = got[max(0, len(got)-len(want)):]; !slices.Equal(got, want) {
		c.t.Errorf("the last %d events of e%d differ from the %d that it listed: %.300s", len(got), id, len(want), fmt.Sprint(got))
	}
}

func TestReleasedFoldersOpenWhole(t *testing.T) { forEachRelease(t, openWhole) }

func openWhole(t *testing.T, release string) {
	c := unpack(t, release)
	stopAndReboot := func(m *world.Machine) {
		m.Stop(nil)
		c.Run(5 * time.Second)
		m.PowerOff()
	}
	// The later starts read the old frames and new ones together.
	for _, end := range []func(*world.Machine){(*world.Machine).PowerOff, (*world.Machine).Kill, stopAndReboot} {
		c.restart(end)
		for _, m := range c.Machines {
			c.expectListed(m.ID, false)
			for _, when := range []string{"early-", "late-"} {
				for _, ended := range []string{"released", "unknown", "expired"} {
					c.expect(m.ID, reserve(when+ended, "p", 1000), call.Ended)
				}
				c.expect(m.ID, reserve(when+"modified", "p", 1000), call.OK) // its first terms
				c.expect(m.ID, reserve(when+"modified", "q", 2500), call.Exists)
			}
			c.expectBooks(m.ID)
		}
	}
	for _, m := range c.Machines {
		c.expectEvents(m.ID)
	}
	c.expect(2, reserve("over", "p", 4*unit.Gbps), call.Rejected)
	c.expect(1, call.Request{Op: call.Release, ID: "big"}, call.OK)
	c.Run(2 * time.Second)
	c.expect(2, reserve("moved", "p", 6*unit.Gbps), call.OK)
	c.expect(0, reserve("on the added link", "n", 1000), call.OK)
}

// expectBooks shows that no replica was replaced, and no ledger begun afresh.
func (c *cluster) expectBooks(id unit.NodeID) {
	c.t.Helper()
	n := c.node(id)
	if n.Plan().Version != 2 || len(n.Hosted()) != len(n.Plan().Stewards) {
		c.t.Errorf("e%d has plan %d, and replicas of %v", id, n.Plan().Version, n.Hosted())
	}
	for _, s := range n.Hosted() {
		v, _ := n.Steward(s, false)
		if !v.HasLeader || len(v.Voters) != len(c.Machines) || v.Plan != 2 {
			c.t.Errorf("e%d has this replica: %+v", id, v)
		}
		for _, link := range v.Links {
			if link.Fenced > 0 {
				c.t.Errorf("e%d has a fence on link %d", id, link.Link)
			}
		}
	}
}

func TestReleasedBackupsRestoreAWipedEdge(t *testing.T) {
	forEachRelease(t, func(t *testing.T, release string) {
		for id := range unit.NodeID(3) {
			c := unpack(t, release)
			c.Machines[id].Disk.Wipe()
			c.restart((*world.Machine).PowerOff)
			closed := release == "36f29d99-stopped" || release == "36f29d99" && id == 2
			c.expectListed(id, !closed)
			c.expectEvents(id)
		}
	})
}
