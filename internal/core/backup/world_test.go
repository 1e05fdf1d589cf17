package backup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The nodes of a world.
const (
	owner unit.NodeID = iota
	first
	second
	third
	home
)

const step = 10 * time.Millisecond

// world is one edge, three nodes that may back it up, and its home.
type world struct {
	t       *testing.T
	rng     *rand.Rand // If it is set, messages are lost, repeated and reordered.
	now     unit.Mono
	plan    *plan.Plan
	flights []flight
	dark    map[unit.NodeID]bool
	hosts   map[unit.NodeID]*host

	books *ledger.Ledger
	group wire.Group

	shipper *Shipper // It is nil while the edge has no run.
	search  *Search
	end     unit.Mark
	logged  List
	events  olderEvents
	size    int // of each frame
}

// olderEvents stands for the edge's shelf.
type olderEvents struct{ lacking, awaited []unit.NodeID }

func (e *olderEvents) HasAll(backup unit.NodeID) bool { return !slices.Contains(e.lacking, backup) }

func (e *olderEvents) Succeeds(backup, _ unit.NodeID) bool { return e.HasAll(backup) }

func (e *olderEvents) HasItsFill(backup unit.NodeID) bool { return e.HasAll(backup) }

func (e *olderEvents) Awaited() []unit.NodeID { return e.awaited }

type flight struct {
	at       unit.Mono
	from, to unit.NodeID
	message  wire.Message
}

// host is a node's way out, and its disk.
type host struct {
	env.Env
	world   *world
	id      unit.NodeID
	keeper  *Keeper
	files   [2]file
	stalled bool // The disk syncs nothing.
	lazy    bool // It syncs only when it is asked to.
	reads   []func()
	largest int // No read has given more frames.
}

type file struct {
	frames     []disk.Frame
	synced     int
	unreadable bool
	sound      int // If it is set, the frame after so many is corrupt.
}

func planWith(backups ...unit.NodeID) *plan.Plan {
	p := &plan.Plan{Stewards: make([]plan.Steward, 1), Nodes: make([]plan.Node, home+1)}
	p.Nodes[owner].Backups = backups
	return p
}

// newWorld returns a world whose edge has begun its first run, and has written nothing.
func newWorld(t *testing.T, backups ...unit.NodeID) *world {
	t.Helper()
	w := &world{t: t, now: 1, plan: planWith(backups...), dark: map[unit.NodeID]bool{}, hosts: map[unit.NodeID]*host{}, books: ledger.New(), size: 16}
	for id := range home + 1 {
		w.hosts[id] = &host{world: w, id: id}
		w.hosts[id].start()
	}
	w.takeNumber()
	w.begin(unit.Mark{})
	return w
}

// backedUp is newWorld with a whole log, which the backups have synced.
func backedUp(t *testing.T, backups ...unit.NodeID) *world {
	t.Helper()
	w := newWorld(t, backups...)
	w.restate(3)
	if w.run(2 * time.Second); !w.shipper.Complete() {
		t.Fatal("the backups have no whole copies")
	}
	return w
}

func (w *world) setPlan(p *plan.Plan) {
	w.plan = p
	for _, h := range w.hosts {
		h.keeper.SetPlan(p)
	}
	if w.shipper != nil {
		w.shipper.SetPlan(p)
	} else {
		w.search.SetPlan(p)
	}
}

// takeNumber ends the edge's run, and begins a start.
func (w *world) takeNumber() {
	seen := w.books.Newest(owner)
	w.books.Apply(ledger.Op{TakeNumber: &ledger.Numbering{Node: owner, Run: seen.ID + 1, Seen: seen.Number}})
	w.shipper, w.search = nil, NewSearch(w.now, w.hosts[owner], w.plan, &wire.Register{Newest: w.books.Newest(owner), Backups: w.listed()})
}

func (w *world) listed() []wire.Listing { return w.books.Register(owner).List.Backups }

func (w *world) listing(node unit.NodeID) (l wire.Listing, listed bool) {
	for _, l := range w.listed() {
		if l.Node == node {
			return l, true
		}
	}
	return l, false
}

// begin ends a start with a break from a log.
func (w *world) begin(from unit.Mark) {
	run := w.books.Newest(owner)
	w.end = unit.Mark{Incarnation: unit.IncarnationID(2 * run.Number), Number: run.Number, Run: run.ID}.At(position(from))
	w.logged, w.search = w.search.List(), nil
	w.resume()
}

// resume starts a process that goes on with the run.
func (w *world) resume() {
	w.shipper = NewShipper(w.hosts[owner], owner, w.plan, &w.events, func() (wire.Group, unit.NodeID) { return w.group, home })
	w.shipper.Begin(w.end, w.logged)
}

func (w *world) dataAt(end unit.Mark) []byte {
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(end.Run)), uint64(position(end)))
	return bytes.Repeat(data, w.size/len(data))
}

func (w *world) append(f disk.Frame) {
	w.end = w.end.Plus(1)
	f.Data = w.dataAt(w.end)
	w.shipper.Append(wire.Part{End: w.end, Frame: f})
}

func (w *world) restate(frames int) {
	for i := range frames {
		w.append(disk.Frame{Base: i == 0, Trim: i == frames-1})
	}
}

func (w *world) run(d time.Duration) {
	for range d / step {
		w.step()
	}
}

func (w *world) step() {
	w.now = w.now.Add(step)
	if w.shipper == nil {
		w.search.Flush(w.now)
	} else if w.shipper.Flush(w.now); w.shipper.Changed() && !w.hosts[owner].stalled {
		w.logged = w.shipper.List()
		w.shipper.Logged(position(w.end) + 1)
		w.append(disk.Frame{})
	}
	for id := range home {
		w.hosts[id].step()
	}
	for {
		i := slices.IndexFunc(w.flights, func(f flight) bool { return f.at <= w.now })
		if i < 0 {
			return
		}
		f := w.flights[i]
		w.flights = slices.Delete(w.flights, i, i+1)
		w.deliver(f)
	}
}

func (w *world) deliver(f flight) {
	switch {
	case w.dark[f.from] || w.dark[f.to]:
	case f.to == home:
		m := f.message.(*wire.ListBackups)
		w.books.Apply(ledger.Op{List: &ledger.Listing{Node: owner, Run: m.Run, List: m.List}})
		r := w.books.Register(owner)
		w.hosts[home].Send(owner, &wire.BackupsListed{Group: w.group, Run: r.ListedBy, Change: r.List.Change})
	case f.to != owner:
		w.hosts[f.to].keeper.Receive(w.now, owner, f.message)
	case w.shipper != nil:
		w.shipper.Receive(w.now, f.from, f.message)
	default:
		w.search.Receive(w.now, f.from, f.message)
	}
}

// choose gives a start some time to choose a log, and checks the frames that it fetches.
func (w *world) choose(own unit.Mark, patience time.Duration) (c Copy, done bool) {
	w.t.Helper()
	for until := w.now.Add(patience); !done && w.now < until; w.step() {
		c, done = w.search.Choose(lineage.Lineage{own})
	}
	if len(c.Frames) > 0 && (!c.Frames[0].Base || !slices.ContainsFunc(c.Frames, func(f disk.Frame) bool { return f.Trim })) {
		w.t.Fatalf("the copy that ends at %+v is not whole", c.End)
	}
	at := c.End
	for _, f := range slices.Backward(c.Frames) {
		if !bytes.Equal(f.Data, w.dataAt(at)) {
			w.t.Fatalf("the copy that ends at %+v lacks frame %d", c.End, position(at))
		}
		at = at.Plus(-1)
	}
	return c, done
}

func (w *world) expectRestored(want unit.Mark) {
	w.t.Helper()
	if c, done := w.choose(unit.Mark{}, time.Minute); !done || c.End != want || len(c.Frames) == 0 {
		w.t.Fatalf("restored %+v in %d frames, want %+v; done = %v, awaited %v", c.End, len(c.Frames), want, done, w.search.Awaited())
	}
}

func (w *world) expectAwaited(nodes ...unit.NodeID) {
	w.t.Helper()
	if _, done := w.choose(unit.Mark{}, time.Minute); done || !slices.Equal(slices.Sorted(slices.Values(w.search.Awaited())), nodes) {
		w.t.Fatalf("done = %v, awaited %v; want a wait for %v", done, w.search.Awaited(), nodes)
	}
}

func (h *host) Note(string, ...any) {}

func (h *host) Send(to unit.NodeID, m wire.Message) {
	w, m := h.world, wire.Kept(m)
	if w.rng == nil {
		w.flights = append(w.flights, flight{w.now, h.id, to, m})
		return
	}
	for range []int{0, 1, 1, 1, 1, 1, 1, 2}[w.rng.IntN(8)] {
		delay := []time.Duration{0, 0, 0, 0, step, 5 * step, 30 * step, 4 * time.Second}[w.rng.IntN(8)]
		w.flights = append(w.flights, flight{w.now.Add(delay), h.id, to, m})
	}
}

func (h *host) file(log disk.LogID) *file {
	logs := Logs(unit.NodeID(log.N))
	return &h.files[slices.Index(logs[:], log)]
}

func (h *host) Write(log disk.LogID, f disk.Frame) {
	h.file(log).frames = append(h.file(log).frames, f.Kept())
	if f.Trim {
		h.file(log).sound = 0
	}
}

func (h *host) Read(log disk.LogID) { h.ReadWindow(log, disk.Everything) }

func (h *host) ReadWindow(log disk.LogID, w disk.Window) {
	c := h.file(log).contents()
	c.Frames = w.Of(c.Frames)
	h.largest = max(h.largest, len(c.Frames))
	h.reads = append(h.reads, func() { h.keeper.Loaded(h.world.now, log, c) })
}

func (f *file) contents() disk.Contents {
	if f.unreadable {
		return disk.Contents{Damaged: true, Unread: true}
	}
	if f.sound > 0 {
		return disk.Contents{Damaged: true, Salvaged: trimmed(f.frames[:f.sound])}
	}
	return disk.Contents{Frames: trimmed(f.frames)}
}

// trimmed drops what comes before the last base that a trim has completed.
func trimmed(frames []disk.Frame) []disk.Frame {
	base, from := 0, 0
	for i, f := range frames {
		if f.Base {
			base = i
		}
		if f.Trim {
			from = base
		}
	}
	return slices.Clip(frames[from:])
}

// start is a start after a power loss.
func (h *host) start() {
	logs := map[disk.LogID]disk.Contents{}
	for _, log := range Logs(owner) {
		if f := h.file(log); len(f.frames) > 0 {
			f.frames = slices.Clip(f.frames[:f.synced])
			logs[log] = f.contents()
		}
	}
	var err error
	if h.keeper, err = NewKeeper(h.id, h.world.plan, h, logs); err != nil {
		h.world.t.Fatal(err)
	}
	h.reads = nil
}

func (h *host) step() {
	for _, log := range Logs(owner) {
		f := h.file(log)
		prompt := slices.ContainsFunc(f.frames[f.synced:], func(f disk.Frame) bool { return f.Prompt })
		slow := h.world.rng != nil && h.world.rng.IntN(20) > 0
		if !h.stalled && !slow && (prompt || !h.lazy) {
			h.sync(log)
		}
	}
	reads := h.reads
	h.reads = nil
	for _, deliver := range reads {
		deliver()
	}
	h.keeper.Flush(h.world.now)
}

func (h *host) sync(log disk.LogID) {
	f := h.file(log)
	if n := len(f.frames) - f.synced; n > 0 {
		f.unreadable = f.unreadable && len(trimmed(f.frames)) > n
		f.frames = trimmed(f.frames)
		f.synced = len(f.frames)
		h.keeper.Saved(log, n)
	}
}

// durable is the end of the best whole copy that would outlast a power loss.
func (h *host) durable() (best unit.Mark) {
	for _, f := range h.files {
		if last, _ := lastHeader(disk.Contents{Frames: f.frames[:f.synced]}); last.Whole && last.End.Compare(best) > 0 {
			best = last.End
		}
	}
	return best
}

// has is the end of the last frame that the backup has been sent.
func (h *host) has() unit.Mark { return h.keeper.open(owner).front.end }

func position(m unit.Mark) unit.Position { return m.In(m.Run) }
