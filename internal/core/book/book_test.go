package book

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// twin drives a Book and two plain maps together.
type twin struct {
	*testing.T
	book *Book
	rand *rand.Rand
	ids  int
	now  unit.Time
	live map[Key]Entry
	dead map[Key]unit.Time
	name map[Key]string
	text map[Key]string

	// What a scan in progress must still visit, and what it must not visit again.
	owed, done map[Key]bool
}

func newTwin(t *testing.T, seed uint64, ids int) *twin {
	return &twin{T: t, book: New(), rand: rand.New(rand.NewPCG(seed, 1)), ids: ids,
		live: map[Key]Entry{}, dead: map[Key]unit.Time{}, name: map[Key]string{}, text: map[Key]string{}}
}

var owners = []string{"", "", "", "home-1", "home-2", strings.Repeat("o", call.MaxOwnerBytes)}

func (w *twin) left(k Key) {
	delete(w.owed, k)
	delete(w.done, k)
}

func (w *twin) change(k Key) {
	_, live := w.live[k]
	_, dead := w.dead[k]
	switch n := w.rand.IntN(10); {
	case n < 5:
		e := Entry{unit.Kbps(w.rand.Int64()), Route(w.rand.Uint32()), w.now + unit.Time(w.rand.IntN(9999)), w.rand.Uint64(), unit.Time(w.rand.Uint64() >> w.rand.IntN(80)), call.Revision(w.rand.Uint64() >> w.rand.IntN(80)), w.rand.Uint64() >> w.rand.IntN(128), call.Sequence(n % 3), Hold{Since: unit.Time(w.rand.IntN(2))}, n == 1, false, 0, 0, 0}
		if w.rand.IntN(2) == 0 {
			e.Rate %= 1 << 32
		}
		if w.rand.IntN(2) == 0 {
			e.Revision = call.FirstRevision(e.Began)
		}
		group, owner := strings.Repeat("g", max(0, w.rand.IntN(3*call.MaxGroupBytes)-2*call.MaxGroupBytes)), owners[w.rand.IntN(len(owners))]
		w.text[k] = string(AppendText(nil, &e, w.name[k], group, owner))
		w.book.Put(k, w.text[k], e)
		w.live[k] = e
		if dead {
			delete(w.dead, k)
			w.left(k)
		}
	case n < 9:
		until := w.now + unit.Time(w.ids/2+w.rand.IntN(20))
		w.book.End(k, until)
		renewed := until > w.dead[k]
		if w.dead[k] = max(w.dead[k], until); live || renewed {
			delete(w.live, k)
			w.left(k)
		}
	default:
		w.book.drop(k)
		if live {
			delete(w.live, k)
			w.left(k)
		}
	}
}

func (w *twin) step() {
	w.now++
	n := w.rand.IntN(w.ids)
	id := fmt.Sprint(n, strings.Repeat("x", call.MaxIDBytes))[:6+n%(call.MaxIDBytes-5)]
	k := KeyOf(id)
	w.name[k] = id
	w.book.Warm([]Key{k, {}, k})
	w.check(k)
	w.change(k)
	w.check(k)
}

func (w *twin) check(k Key) {
	want := Unknown
	if _, ok := w.live[k]; ok {
		want = Live
	} else if _, ok := w.dead[k]; ok {
		want = Dead
	}
	if e, state := w.book.Find(k); state != want || e != w.live[k] {
		w.Fatalf("Find(%q) = %v, %v; want %v, %v", w.name[k], e, state, w.live[k], want)
	}
	if want == Live && string(w.book.Text(k)) != w.text[k] {
		w.Fatalf("Text = %q; want %q", w.book.Text(k), w.text[k])
	}
	if w.book.Live() != len(w.live) || w.book.Dead() != len(w.dead) {
		w.Fatalf("%d live and %d dead; want %d and %d", w.book.Live(), w.book.Dead(), len(w.live), len(w.dead))
	}
}

func (w *twin) forget(most int) bool {
	before := len(w.dead)
	more := w.book.Forget(w.now, most)
	for k, until := range w.dead {
		if _, state := w.book.Find(k); state == Unknown {
			if until > w.now {
				w.Fatalf("%q forgotten at %d, before %d", w.name[k], w.now, until)
			}
			delete(w.dead, k)
			w.left(k)
		}
	}
	if before-len(w.dead) > most {
		w.Fatalf("forgot %d, more than %d", before-len(w.dead), most)
	}
	return more
}

func (w *twin) visited(k Key) {
	if w.done[k] {
		w.Fatalf("%q visited twice", w.name[k])
	}
	w.done[k] = true
	delete(w.owed, k)
	if w.rand.IntN(4) == 0 {
		w.change(k)
	}
}

// scan runs one whole scan, with changes between its calls.
func scan[V any](w *twin, present map[Key]V, slice func(cursor uint64, most int) uint64) {
	w.owed, w.done = map[Key]bool{}, map[Key]bool{}
	for k := range present {
		w.owed[k] = true
	}
	most := 1 + w.ids/40
	for cursor := slice(0, most); cursor != 0; cursor = slice(cursor, most) {
		for range 2 * most {
			w.step()
		}
		w.forget(most)
	}
	if len(w.owed) > 0 {
		w.Fatalf("a scan missed %d keys", len(w.owed))
	}
}

func (w *twin) scanLive(cursor uint64, most int) uint64 {
	return w.book.Scan(cursor, most, func(k Key, text []byte, e Entry) {
		if want, ok := w.live[k]; !ok || e != want {
			w.Fatalf("Scan gave %v for %q; want %v", e, text, want)
		}
		want := w.text[k]
		w.visited(k)
		if id, _, _ := Split(text, &e); string(text) != want || string(id) != w.name[k] {
			w.Fatalf("Scan gave text %q and id %q; want %q", text, id, want)
		}
	})
}

func (w *twin) scanOwners() {
	for _, owner := range []string{"home-1", "home-2", "home-3"} {
		want := map[Key]Entry{}
		for k, e := range w.live {
			if _, _, has := Split(w.text[k], &e); has == owner {
				want[k] = e
			}
		}
		visit := func(k Key, text []byte, e Entry) {
			if wanted, ok := want[k]; !ok || e != wanted || string(text) != w.text[k] {
				w.Fatalf("Search(%q) gave %q", owner, text)
			}
			delete(want, k)
		}
		for cursor := w.book.Search(Filter{Owner: owner}, 0, 7, visit); cursor != 0; {
			cursor = w.book.Search(Filter{Owner: owner}, cursor, 7, visit)
		}
		if len(want) > 0 {
			w.Fatalf("Search(%q) missed %d", owner, len(want))
		}
	}
}

func (w *twin) scanDead(cursor uint64, most int) uint64 {
	return w.book.ScanDead(cursor, most, func(k Key, until unit.Time) {
		if until != w.dead[k] {
			w.Fatalf("ScanDead gave %d for %q; want %d", until, w.name[k], w.dead[k])
		}
		w.visited(k)
	})
}

// expire ends what is due, through whatever bounds the releases and extensions have left behind.
func (w *twin) expire() {
	for next, ok := w.book.NextExpiry(); ok && next <= w.now; next, ok = w.book.NextExpiry() {
		w.book.Expire(w.now, func(k Key, e Entry) {
			if want, live := w.live[k]; !live || e != want || e.Expires > w.now {
				w.Fatalf("Expire gave %v at %d; the entry is %v", e, w.now, want)
			}
			w.book.drop(k)
			delete(w.live, k)
		})
	}
	next, _ := w.book.NextExpiry()
	for k, e := range w.live {
		if e.Expires < next || e.Expires <= w.now {
			w.Fatalf("%q expires at %d; it is %d, and the next expiry is said to be at %d", w.name[k], e.Expires, w.now, next)
		}
	}
}

func (w *twin) drain() {
	for last := unit.Time(0); len(w.live) > 0; {
		k, e, ok := w.book.Earliest()
		if !ok || e != w.live[k] || e.Expires < last {
			w.Fatalf("Earliest = %v, %v after %d; the entry is %v", e, ok, last, w.live[k])
		}
		last = e.Expires
		w.book.drop(k)
		delete(w.live, k)
	}
	w.now += unit.Time(w.ids + 20)
	for w.forget(1 + w.ids/10) {
		continue
	}
	if _, _, ok := w.book.Earliest(); ok || w.book.Dead() != 0 {
		w.Fatalf("%d live and %d dead are left", w.book.Live(), w.book.Dead())
	}
	if live, dead := w.book.RecordBytes(); live+dead+w.book.Memory() != 0 {
		w.Fatalf("an empty book counts %d and %d bytes of records, and %d of memory", live, dead, w.book.Memory())
	}
}

func TestAgreesWithMaps(t *testing.T) {
	for seed, ids := range []int{3, 40, 700, 5000, 30000} {
		w := newTwin(t, uint64(seed), ids)
		for range 2 {
			for range 2 * ids {
				w.step()
			}
			for range 2 {
				scan(w, w.live, w.scanLive)
				scan(w, w.dead, w.scanDead)
				w.scanOwners()
				w.expire()
			}
			w.drain()
		}
	}
}

func TestExpireVisitsAllThatIsDueAndNoMore(t *testing.T) {
	b, random := New(), rand.New(rand.NewPCG(1, 1))
	for _, i := range random.Perm(5000) {
		b.Put(Key{uint64(i)}, uuid, Entry{Expires: unit.Time(i)})
	}
	for by := unit.Time(-1); by < 5000; by += unit.Time(1 + random.IntN(300)) {
		for next, ok := b.NextExpiry(); ok && next <= by; next, ok = b.NextExpiry() {
			b.Expire(by, func(k Key, _ Entry) { b.drop(k) })
		}
		if _, first, _ := b.Earliest(); b.Live() != 4999-int(by) || b.Live() > 0 && first.Expires != by+1 {
			t.Fatalf("by %d: %d are left, from %d on", by, b.Live(), first.Expires)
		}
	}
}

func TestPutBytesAgreesWithPut(t *testing.T) {
	b := New()
	for n := range call.MaxIDBytes {
		id := strings.Repeat("x", n+1)
		b.PutBytes(keyOfBytes(nil, []byte(id)), []byte(id), Entry{Terms: uint64(n)})
		if e, state := b.Find(KeyOf(id)); state != Live || e.Terms != uint64(n) {
			t.Fatalf("Find(%q) = %v, %v", id, e, state)
		}
	}
	b.Scan(0, math.MaxInt, func(k Key, id []byte, _ Entry) {
		if KeyOf(string(id)) != k {
			t.Errorf("%q is stored under another key", id)
		}
	})
}

func TestCrowdOfTombstones(t *testing.T) {
	const made, kept = 3 * crowd, 2 * crowd
	b := New()
	for i := range uint64(made) {
		b.End(Key{i}, unit.Time(i+kept))
		b.Forget(unit.Time(i), 2)
	}
	visits := 0
	b.ScanDead(0, math.MaxInt, func(k Key, until unit.Time) {
		if _, state := b.Find(k); state != Dead || until != unit.Time(k[0]+kept) || until < made {
			t.Fatalf("key %d is in state %d until %d", k[0], state, until)
		}
		visits++
	})
	if visits != kept || b.Dead() != kept {
		t.Fatalf("%d were visited and %d counted; want %d", visits, b.Dead(), kept)
	}
	if b.Forget(made+kept, math.MaxInt) || b.Dead() != 0 {
		t.Fatalf("%d are left", b.Dead())
	}
}

func TestSlowScanSkipsNewAndForgottenTombstones(t *testing.T) {
	const kept = 6 * rowSize
	b, now := New(), unit.Time(0)
	turn := func() {
		now++
		b.End(Key{uint64(now)}, now+kept)
		b.Forget(now, 2)
	}
	for now < 3*kept+100 {
		turn()
	}
	began, next := now, now
	visit := func(k Key, _ unit.Time) {
		if unit.Time(k[0]) != next {
			t.Fatalf("visited %d; want %d", k[0], next)
		}
		next--
	}
	for cursor := b.ScanDead(0, 1, visit); cursor != 0; cursor = b.ScanDead(cursor, 1, visit) {
		turn()
	}
	if visits := began - next; visits != kept/2 {
		t.Fatalf("%d of %d were visited; want half", visits, kept)
	}
}

func TestKeysNeverChange(t *testing.T) {
	// The published XXH3 128-bit hash of no input.
	if got, want := KeyOf(""), (Key{0x99aa06d3014798d8, 0x6001c324468d497f}); got != want {
		t.Fatalf("KeyOf = %x; want %x", got, want)
	}
}

func TestCollidingKeys(t *testing.T) {
	b := New()
	key := func(i uint64) Key { return Key{i << 32, i} } // all with one tag
	for i := range uint64(4000) {
		b.Put(key(i), "", Entry{Terms: i})
	}
	for i := range uint64(4000) {
		if e, state := b.Find(key(i)); state != Live || e.Terms != i {
			t.Fatalf("key %d: %v, %v", i, e, state)
		}
	}
	if n := len(b.index.directory); n > 1024 {
		t.Fatalf("the directory grew to %d entries", n)
	}
}

func TestFarTombstoneHoldsUpNoOther(t *testing.T) {
	b := New()
	b.End(Key{}, math.MaxInt64)
	for i := range uint64(10 * rowSize) {
		b.End(Key{1, i}, 1)
	}
	if b.Forget(1, math.MaxInt) || b.Dead() != 1 {
		t.Fatalf("%d tombstones are left; want 1", b.Dead())
	}
}

func TestARenewedTombstoneHoldsUpNoOther(t *testing.T) {
	b := New()
	for i := range uint64(rowSize) {
		b.End(Key{i}, 1)
	}
	b.End(Key{0}, 2)
	if b.Forget(1, math.MaxInt); b.Dead() != 1 {
		t.Fatalf("%d tombstones are left; want 1", b.Dead())
	}
}

func TestAnyCursorIsHarmless(t *testing.T) {
	b := New()
	b.Put(Key{1}, "a", Entry{})
	b.End(Key{2}, 1)
	for _, cursor := range []uint64{5, 1 << 32, math.MaxUint64} {
		visits := 0
		next := b.Scan(cursor, 9, func(Key, []byte, Entry) { visits++ })
		next += b.ScanDead(cursor, 9, func(Key, unit.Time) { visits++ })
		if next != 0 || visits != 2 {
			t.Fatalf("cursor %d: %d visits, next %d", cursor, visits, next)
		}
	}
}

const uuid = "123e4567-e89b-12d3-a456-426614174000"

// turnover admits one reservation and releases the one that is live places older.
func turnover(b *Book, i, live, dead uint64) {
	b.Put(Key{i}, uuid, Entry{Expires: unit.Time(i + i*7919%live)})
	if i >= live {
		b.End(Key{i - live}, unit.Time(i+dead))
	}
	b.Forget(unit.Time(i), 2)
}

func TestSteadyTurnoverReusesMemory(t *testing.T) {
	b, i := New(), uint64(0)
	round := func() {
		for range 50_000 {
			turnover(b, i, 10_000, 10_000)
			i++
		}
	}
	round()
	if n := testing.AllocsPerRun(3, round); n > 0 {
		t.Fatalf("%v allocations in 50,000 reservations", n)
	}
}

func TestTextsOfAnotherLengthReuseMemory(t *testing.T) {
	const live = 20_000
	b, first := New(), 0
	for length := call.MaxIDBytes; length > 0; length -= textStep {
		for i := range uint64(live) {
			b.Put(Key{i}, strings.Repeat("x", length), Entry{})
		}
		for i := range uint64(live) {
			b.drop(Key{i})
		}
		if first = cmp.Or(first, len(b.texts.pages)); len(b.texts.pages) > first {
			t.Fatalf("ids of %d bytes took the store from %d pages to %d", length, first, len(b.texts.pages))
		}
	}
}

func TestMemoryIsNotUnderstated(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, b := heap(), New()
	for i := range uint64(400_000) {
		if b.Put(Key{i}, uuid+"o", Entry{OwnerLen: 1}); i%2 == 0 {
			b.End(Key{i}, 1)
		}
	}
	if taken := heap() - before; b.Memory() < taken || b.Memory() > taken*5/4 {
		t.Fatalf("the book counts %d bytes, and takes %d", b.Memory(), taken)
	}
}

func BenchmarkTurnover(b *testing.B) {
	for _, size := range [][2]uint64{{15_000, 7_500}, {1_500_000, 7_500}, {15_000, 10_000_000}} {
		b.Run(fmt.Sprintf("live=%d,dead=%d", size[0], size[1]), func(b *testing.B) {
			book, i := New(), uint64(0)
			for ; i < 2*(size[0]+size[1]); i++ {
				turnover(book, i, size[0], size[1])
			}
			runtime.GC()
			var m runtime.MemStats
			runtime.ReadMemStats(&m)
			for b.Loop() {
				turnover(book, i, size[0], size[1])
				i++
			}
			b.ReportMetric(float64(m.HeapAlloc)/float64(size[0]+size[1]), "B/entry")
		})
	}
}

// BenchmarkWarm releases random reservations and admits new ones, 32 operations at a time.
func BenchmarkWarm(b *testing.B) {
	const live = 1_500_000
	for _, warm := range []bool{false, true} {
		b.Run(fmt.Sprint(warm), func(b *testing.B) {
			book, random := New(), rand.New(rand.NewPCG(1, 1))
			held := make([]Key, live)
			for i := range held {
				held[i] = Key{random.Uint64()}
				book.Put(held[i], uuid, Entry{Expires: unit.Time(random.Uint32())})
			}
			random.Shuffle(live, func(i, j int) { held[i], held[j] = held[j], held[i] })
			var keys [32]Key
			for n := 0; b.Loop(); {
				for i := 0; i < len(keys); i, n = i+2, n+1 {
					keys[i], keys[i+1] = held[n%live], Key{random.Uint64()}
					held[n%live] = keys[i+1]
				}
				if warm {
					book.Warm(keys[:])
				}
				for i := 0; i < len(keys); i += 2 {
					book.End(keys[i], 0)
					book.Put(keys[i+1], uuid, Entry{Expires: unit.Time(random.Uint32())})
				}
			}
		})
	}
}

// BenchmarkGrowth admits and releases until there are four million tombstones, and reports the slowest stretch.
func BenchmarkGrowth(b *testing.B) {
	const total, stretch, lot = 4_000_000, 50_000, 10
	var slowest time.Duration
	for b.Loop() {
		book, began := New(), time.Now()
		var keys [lot]Key
		for n := lot; n <= total; n += lot {
			for i := range keys {
				keys[i] = Key{uint64(n+i) * 0xd1342543de82ef95, uint64(n * i)}
			}
			book.Warm(keys[:])
			for _, k := range keys {
				book.Put(k, uuid, Entry{})
				book.End(k, 1)
			}
			if n%stretch == 0 {
				slowest, began = max(slowest, time.Since(began)), time.Now()
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*total), "ns/id")
	b.ReportMetric(float64(slowest)/stretch, "worst-ns/id")
}

// BenchmarkMassExpiry ends 1.5 million reservations that are all due, as an edge does.
func BenchmarkMassExpiry(b *testing.B) {
	const live = 1_500_000
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		b.StopTimer()
		book := New()
		for range live {
			book.Put(Key{random.Uint64()}, uuid, Entry{Expires: unit.Time(random.Uint32())})
		}
		b.StartTimer()
		for book.Live() > 0 {
			book.Expire(math.MaxUint32, func(k Key, _ Entry) { book.End(k, 1) })
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*live), "ns/id")
}

// BenchmarkReplay reads a log that states each of 1.5 million reservations four times, twice out of order.
func BenchmarkReplay(b *testing.B) {
	const live = 1_500_000
	var log []byte
	for i := range 4 * live {
		n := i % live
		if i/live%2 == 1 {
			n = n * 7919 % live
		}
		log = AppendPut(log, fmt.Sprintf("%036d", n), Entry{Rate: 8000, Expires: unit.Time(i)})
	}
	for b.Loop() {
		book := New()
		if err := book.Replay(log, plainReader{book}); err != nil || book.Live() != live {
			b.Fatal(book.Live(), err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*4*live), "ns/record")
}

type plainReader struct{ *Book }

func (r plainReader) Put(k Key, id []byte, e Entry) error {
	r.PutBytes(k, id, e)
	return nil
}

func (plainReader) Event(Key, []byte, Entry, Event) error { return nil }

func (plainReader) EndEvent(Key, Event) {}

func (plainReader) Note(byte, []byte) error { return nil }

// drop removes k if it is live, and leaves no tombstone.
func (b *Book) drop(k Key) {
	if _, state := b.Find(k); state == Live {
		b.End(k, 0)
		b.Unend(k)
	}
}
