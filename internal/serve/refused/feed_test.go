package refused

import (
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

var network = &plan.Plan{
	Classes: []plan.Class{{Name: "call"}, {Name: "tv"}},
	Links:   []plan.Link{{Name: "access"}, {Name: "east"}, {Name: "west"}},
	Nodes:   []plan.Node{{Paths: []plan.Path{{Name: "up", Links: []unit.LinkID{0, 1}, Protect: []unit.LinkID{0, 2}}}}},
}

type bench struct {
	*Feed
	now time.Time
}

func newBench(places int) *bench {
	now := time.Unix(1e9, 0)
	return &bench{NewFeed(places, now), now}
}

func (b *bench) reject(id string, reason call.Reason, link string) *Refusal {
	tenant, id, isTenants := strings.Cut(id, ":")
	if !isTenants {
		tenant, id = "", tenant
	}
	asked := call.Reservation{ID: id, Tenant: unit.Tenant(tenant), Path: "up", Rate: 8000}
	return b.Add(b.now, network, 0, call.Reserve, &call.Answer{Outcome: call.Rejected, Reason: reason, Link: link, Reservation: asked})
}

func (b *bench) expect(t *testing.T, after uint64, want string) {
	t.Helper()
	page := b.Read(b.now, after, 0)
	var ids []string
	for _, r := range page.Refusals {
		ids = append(ids, fmt.Sprintf("%s%s/%d", r.Tenant, r.ID, r.Reason))
	}
	if got := fmt.Sprintf("missed %d, %v, next %d of %d", page.Missed, ids, page.Next, page.Latest); got != want {
		t.Errorf("after %d: %s; want %s", after, got, want)
	}
}

func TestAnIDCountsOnceWhileItIsRetried(t *testing.T) {
	b := newBench(8)
	for range 100 {
		b.reject("a", call.LinkFull, "east")
		b.reject("a", call.RejectedBefore, "access")
		b.reject("isp:a", call.LinkDown, "east")
		b.now = b.now.Add(Memory - time.Second)
	}
	b.expect(t, 0, "missed 0, [a/1 ispa/6], next 2 of 2")
	b.now = b.now.Add(time.Second)
	b.reject("a", call.LinkFull, "east")
	b.expect(t, 2, "missed 0, [a/1], next 3 of 3")
}

func TestAReasonThatPassesGivesWayToTheTrueOne(t *testing.T) {
	b := newBench(8)
	b.reject("a", call.QuotaOnItsWay, "access")
	b.reject("b", call.QuotaOnItsWay, "access")
	b.reject("c", call.LinkFull, "east")
	b.expect(t, 0, "missed 0, [], next 0 of 3")
	b.reject("a", call.LinkFull, "east")
	b.expect(t, 0, "missed 0, [a/1], next 1 of 3")
	b.now = b.now.Add(Ripening)
	if b.reject("b", call.LinkFull, "east") == nil || b.reject("b", call.LinkFull, "east") != nil {
		t.Error("a true reason that comes late must be counted, once")
	}
	b.expect(t, 1, "missed 0, [b/2 c/1], next 3 of 3") // A reader may have had b already.
}

func TestAFullFeedSaysHowManyAreMissing(t *testing.T) {
	b := newBench(3)
	for i := range 10 {
		b.reject(strconv.Itoa(i), call.LinkFull, "east")
	}
	b.reject("0", call.LinkFull, "east")
	b.expect(t, 2, "missed 5, [7/1 8/1 9/1], next 10 of 10")
	b.expect(t, 99, "missed 0, [], next 10 of 10")
}

func TestARefusalHasTheLinksThatWereTried(t *testing.T) {
	b := newBench(8)
	for short, want := range map[string][]string{"access": {"access", "east"}, "east": {"access", "east"}, "west": {"access", "west"}} {
		if r := b.reject(short, call.LinkFull, short); !slices.Equal(r.Links, want) || r.Class != "tv" {
			t.Errorf("short of %s: %+v", short, r)
		}
	}
}

func TestAStormTakesBoundedMemory(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, b := heap(), newBench(32768)
	for i := range 1<<20 - 1 {
		b.reject("subscriber-session-"+strconv.Itoa(i), call.LinkFull, "east")
	}
	grown := heap() - before
	if t.Logf("it takes %.1f MiB", float64(grown)/(1<<20)); grown > 20<<20 {
		t.Error("that is over 20 MiB")
	}
	runtime.KeepAlive(b)
}

func BenchmarkAdd(b *testing.B) {
	for name, ids := range map[string]int{"new": 1 << 20, "retried": 1 << 14} {

		names := make([]string, ids)
		for i := range names {
			names[i] = "subscriber-session-" + strconv.Itoa(i)
		}
		b.Run(name, func(b *testing.B) {
			f, a := newBench(32768), new(call.Answer)
			*a = call.Answer{Outcome: call.Rejected, Reason: call.LinkFull, Link: "east", Reservation: call.Reservation{Path: "up"}}
			for i := 0; b.Loop(); i++ {
				a.Reservation.ID = names[i%ids]
				f.Add(f.now, network, 0, call.Reserve, a)
			}
		})
	}
}

func TestARefusalIsNotHeldBackUntilLaterOnesAreLost(t *testing.T) {
	b := newBench(8)
	b.reject("a", call.QuotaOnItsWay, "access")
	b.reject("b", call.LinkFull, "east")
	b.expect(t, 0, "missed 0, [], next 0 of 2")
	b.reject("c", call.LinkFull, "east")
	b.reject("d", call.LinkFull, "east")
	b.reject("e", call.LinkFull, "east")
	b.reject("a", call.LinkFull, "east") // A reader may have had it already.
	b.expect(t, 0, "missed 0, [a/2 b/1 c/1 d/1 e/1], next 5 of 5")
}

func TestAnIDThatIsRejectedAgainAfterTenMinutesGetsAnEvent(t *testing.T) {
	for _, busy := range []bool{false, true} {
		b := newBench(8)
		b.reject("a", call.LinkFull, "east")
		if b.now = b.now.Add(Memory / 2); busy {
			b.reject("b", call.LinkFull, "east")
		}
		b.now = b.now.Add(Memory/2 + time.Minute)
		if b.reject("a", call.LinkFull, "east") == nil {
			t.Errorf("it is %t that another id was rejected meanwhile, and the event is missing", busy)
		}
	}
}
