package rpc

import (
	"testing"
	"time"
)

func TestAMessageThatComesAfterItsTimeoutIsNotServed(t *testing.T) {
	const served, late, malformed = "status 0", "status 4", "status 13"
	for timeout, want := range map[string]string{
		"1m": late, "1000u": late, "1000000n": late, "0S": late,
		"1H": served, "60M": served, "3600S": served, "3600000m": served, "99999999H": served,
		"": served, "m": malformed, "1": malformed, "-1m": malformed, "1x": malformed, "5s": malformed, "1.5S": malformed,
	} {
		for _, method := range []string{"/t/Quick", "/t/Slow", "/t/Echo"} {
			w := newFixture(t).wire()
			w.open(1, method, "grpc-timeout", timeout)
			if want != malformed { // That is refused before the message comes.
				w.settle()
				time.Sleep(2 * time.Millisecond)
			}
			_ = w.WriteData(1, true, hello)
			if how, echoed := w.outcome(); how != want || (len(echoed) > 0) != (want == served) {
				t.Errorf("with a timeout of %q, %s gives %q and ends with %s; want %s", timeout, method, echoed, how, want)
			}
		}
	}
}
