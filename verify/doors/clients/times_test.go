package clients

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

var timedCalls = flag.Int("times", 0, "time so many renewals and changes of channel through each client, for docs/figures.md")

// TestTimes is a benchmark, which is here for the installed clients. It fails only for a wrong answer.
func TestTimes(t *testing.T) {
	if *timedCalls == 0 {
		t.Skip("give -times")
	}
	c := rig.StartCluster(t, strings.NewReplacer("100Mbps", "100Gbps", "60s", "1h").Replace(network))
	edge, channels := c.Client("north"), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 500)
	channel := func() string { return fmt.Sprint("channel-", channels.Uint64()) }
	for _, others := range []int{0, 15_000} {
		for i := range others {
			_, err := edge.Reserve(t.Context(), &v1.ReserveRequest{Id: fmt.Sprint(i), Path: "iptv", Kbps: 8000, Group: channel(), Ttl: durationpb.New(time.Hour)})
			rig.Check(t, err)
		}
		for _, l := range languages {
			b := startBox(t, l, settings{Addresses: []string{c.API("north")}, ID: l.name, TTLMs: 90_000})
			timeIn(b, fmt.Sprint(l.name, " beside ", others, ": renewal"), func() time.Duration {
				began := time.Now()
				if answer := b.call("ensure", `{"id":"plain","sequence":"1","path":"iptv","kbps":8000,"group":"channel-0","ttl":"90s","wait":"0.2s"}`); !strings.Contains(answer, "admitted") {
					t.Fatal(answer)
				}
				return time.Since(began)
			})
			timeIn(b, fmt.Sprint(l.name, " beside ", others, ": change"), func() time.Duration {
				next := channel()
				b.tune(next, 8000)
				stopped := b.expect("trying")
				return b.expect(next + "@8000").time().Sub(stopped.time())
			})
			b.pullThePlug()
		}
	}
}

func timeIn(b *box, name string, call func() time.Duration) {
	cpu := func() float64 {
		process, err := procfs.NewProc(b.process.Pid)
		rig.Check(b.t, err)
		stat, err := process.Stat()
		rig.Check(b.t, err)
		return stat.CPUTime()
	}
	call()
	before, times := cpu(), make([]time.Duration, *timedCalls)
	for i := range times {
		times[i] = call()
	}
	slices.Sort(times)
	fmt.Printf("%s p50 %d p99 %d cpu %.0f us\n", name, times[len(times)/2].Microseconds(), times[len(times)*99/100].Microseconds(), (cpu()-before)*1e6/float64(len(times)))
}
