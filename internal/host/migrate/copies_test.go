package migrate

import (
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/backup"
	"headroom/internal/core/book"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestOnlyTheWholePartOfAnOldCopyIsConverted(t *testing.T) {
	end := make([]byte, 3*8)
	first := func(base, trim bool) disk.Frame {
		return disk.Frame{Base: base, Trim: trim, Data: slices.Concat([]byte{1}, end)}
	}
	second := func(whole byte) disk.Frame { return disk.Frame{Data: slices.Concat([]byte{2}, end, []byte{whole})} }
	base, trim, plain := first(true, false), first(false, true), first(false, false)
	for name, c := range map[string]struct {
		stored []disk.Frame
		whole  int
	}{
		"format 1 with no trim":            {[]disk.Frame{base, plain}, 0},
		"format 1 with its trim":           {[]disk.Frame{base, trim, plain}, 3},
		"format 1 with a refill cut short": {[]disk.Frame{base, trim, plain, base, plain}, 3},
		"format 2 that was never whole":    {[]disk.Frame{second(0), second(0)}, 0},
		"format 2 with a refill cut short": {[]disk.Frame{second(0), second(1), second(0)}, 2},
	} {
		var whole wholeness
		for _, f := range c.stored {
			check(t, whole.take(f))
		}
		if whole.frames != c.whole {
			t.Errorf("%s: %d frames are taken, not %d", name, whole.frames, c.whole)
		}
	}
}

// records lists what a converted copy says of its ids, whatever numbers it gives their routes.
type records struct {
	said   []string
	routes map[book.Route]record.RouteNote
}

func (r *records) say(what ...any) { r.said = append(r.said, fmt.Sprint(what...)) }

func (r *records) Put(k book.Key, text []byte, e book.Entry) error {
	return r.Event(k, text, e, book.Event{})
}
func (r *records) EndEvent(k book.Key, v book.Event) { r.say(k, v) }
func (r *records) End(k book.Key, until unit.Time)   { r.say(k, until) }

func (r *records) Event(_ book.Key, text []byte, e book.Entry, v book.Event) error {
	route := r.routes[e.Route]
	e.Route, route.Number = 0, 0
	r.say(text, e, route, v)
	return nil
}

func (r *records) Note(tag byte, body []byte) (err error) {
	if tag == record.NoteRoute {
		var route record.RouteNote
		err = codec.Unmarshal(body, &route)
		r.routes[route.Number] = route
	}
	return err
}

func TestACopyThatIsConvertedInShardsHasTheSameRecords(t *testing.T) {
	convert := func(archive string, shards uint64) []string {
		r := &records{routes: map[book.Route]record.RouteNote{}}
		dir := filepath.Join(unzip(t, archive), "e0")
		k := &killed{dir: dir, logs: filepath.Join(dir, "data", "log"), marks: map[disk.LogID][]byte{}}
		old := must(k.open())
		old.shardsFor = func(int) uint64 { return shards }
		check(t, old.Convert(k.machine()))
		for _, f := range k.start(t)[backup.Logs(2)[0]].Frames {
			_, header := protowire.ConsumeBytes(f.Data)
			check(t, book.New().Replay(f.Data[header:], r))
		}
		return slices.Sorted(slices.Values(r.said))
	}
	for _, release := range []string{"14e712e", "f8b4096", "cadb773", "36f29d99", "36f29d99-doubt"} {
		whole, sharded := convert(archives+release+".zip", 1), convert(archives+release+".zip", 5)
		if len(whole) == 0 || !slices.Equal(whole, sharded) {
			t.Errorf("%s: the copy's %d records are not the %d of its shards", release, len(whole), len(sharded))
		}
	}
}

// enlargeCopy adds so many reservations to a copy, on the first route that it names.
func enlargeCopy(t testing.TB, log string, reservations int) {
	const marker = "12345678"
	frames := must(readLog(log)).Frames
	last := frames[len(frames)-1].Data
	wrapping := last[:len(last)-len(unwrap(frames[len(frames)-1]).Data)]
	var own []disk.Frame
	for _, f := range frames {
		own = append(own, unwrap(f).Frame)
	}
	route, chain := slices.Min(slices.Collect(maps.Keys(must(replayEdge(own, &plan.Plan{})).routes))), must(findLog(log)).chain
	run, seq := chain[len(chain)-1].first.run, chain[len(chain)-1].last
	for n := 0; n < reservations; {
		var body []byte
		for len(body) < 1<<20 && n < reservations {
			data := slices.Clone(wrapping)
			for ; len(data) < 4000; n++ {
				data = fmt.Appendf(append(data, recordPut, 16), "session-%08d", n)
				data = le.AppendUint64(le.AppendUint64(append(data, 1, byte(route)), 1<<62), 0)
			}
			seq++
			head := le.AppendUint32(le.AppendUint64(le.AppendUint32(le.AppendUint32(nil, uint32(len(data))), run), seq), run)
			rest := slices.Concat(head, make([]byte, 16), data)
			body = append(le.AppendUint32(append(body, marker...), crc32.Checksum(rest, castagnoli)), rest...)
		}
		sum := func(b []byte) []byte { return le.AppendUint32(b, crc32.Checksum(b, castagnoli)) }
		header := sum(le.AppendUint32(append(sum(le.AppendUint32([]byte("headroom"), oldSegments)), marker...), uint32(segmentOverhead+len(body))))
		check(t, os.WriteFile(filepath.Join(log, fmt.Sprint(1e6+n, ".seg")), append(header, body...), 0o600))
	}
}

func TestConvertingACopyTakesFarLessMemoryThanItsEdgeNeeds(t *testing.T) {
	const reservations, edgeNeeds = 1_000_000, 180
	old := must(unpackKilled(t).open())
	enlargeCopy(t, old.logs[disk.LogID{Kind: backupKind, N: 1}], reservations)
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, most, done := liveBytes(), 0, make(chan error, 1)
	go func() { done <- old.Convert(Machine{Log: quiet}) }()
	for len(done) == 0 {
		most = max(most, liveBytes()-before)
		time.Sleep(10 * time.Millisecond)
	}
	check(t, <-done)
	if most > reservations*edgeNeeds/2 {
		t.Errorf("it took %d bytes for each reservation", most/reservations)
	}
}
