package intake

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The edge stays busy for two looks, as when the thread that syncs gets the core only from a nap.
func TestTheRestOfASliceWaitsForAnswersOnceTheEdgeIsBusy(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	l, err := Listen(inner, 1, partyAmong(0), nil, slog.New(slog.DiscardHandler))
	check(err)
	defer l.Close()
	looks := 0
	l.strangers.Busy = func() bool { looks--; return looks >= 0 }
	client, err := net.Dial("tcp", inner.Addr().String())
	check(err)
	defer client.Close()
	c, err := l.Accept()
	check(err)
	defer c.Close()
	_, err = client.Write([]byte("abc"))
	check(err)
	servedWhileBusy := func(busyFor int) bool {
		looks = busyFor
		_, err := c.Read(make([]byte, 1))
		check(err)
		return looks >= 0
	}

	servedWhileBusy(0)
	if servedWhileBusy(2) {
		t.Error("a slice that was read in a calm went on while the edge was busy")
	}
	if !servedWhileBusy(2) {
		t.Error("a slice waited for a second turn")
	}
}

func TestAStalledDiskLeavesConnectionsThreeQuartersOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slices, work = 10_000, 300 * time.Microsecond
		var n naps
		start := time.Now()
		for range slices {
			began := time.Now()
			n.takeWhile(func() bool { return true })
			if held := time.Since(began); held > longestNaps {
				t.Fatalf("one turn was held for %v", held)
			}
			time.Sleep(work)
		}
		napped := time.Since(start) - slices*work
		if share := slices * work / 3; napped < share || napped > share+longestNaps+nap {
			t.Errorf("%v of naps beside %v of work", napped, slices*work)
		}
	})
}
