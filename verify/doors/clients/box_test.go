package clients

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

// settings are a box's one argument.
type settings struct {
	Addresses  []string `json:"addresses"`
	Credential string   `json:"credential"`
	Subscriber string   `json:"subscriber"`
	ID         string   `json:"id"`
	TTLMs      int64    `json:"ttlMs"`
}

// report is a line that a box has printed: its session's status, or else the answer to a plain call.
type report struct {
	At            float64 // in milliseconds since 1970
	Playing       string  // the group
	Kbps          uint32
	Advice, Error string
	Trying        bool
	Answer        json.RawMessage
}

func (r report) time() time.Time { return time.UnixMicro(int64(r.At * 1000)) }

// String is such as "news@8000", "news? REASON_LINK_FULL" on advice, "trying", "trying ID_ENDED" or "stopped".
func (r report) String() string {
	switch {
	case r.Advice != "":
		return r.Playing + "? " + r.Advice
	case r.Playing != "":
		return fmt.Sprintf("%s@%d", r.Playing, r.Kbps)
	case r.Trying:
		return strings.TrimSpace("trying " + r.Error)
	}
	return strings.TrimSpace("stopped " + r.Error)
}

// box is a process that uses one of the clients.
type box struct {
	t       *testing.T
	id      string
	process *os.Process
	orders  io.Writer
	answers chan report
	unread  chan report
	ended   chan struct{}

	mu      sync.Mutex
	reports []report
}

func startBox(t *testing.T, l language, s settings) *box {
	t.Helper()
	argument, _ := json.Marshal(s)
	command := l.command(t)
	cmd := exec.Command(command[0], append(slices.Clone(command[1:]), string(argument))...)
	cmd.Stderr = t.Output()
	orders, err := cmd.StdinPipe()
	rig.Check(t, err)
	output, err := cmd.StdoutPipe()
	rig.Check(t, cmp.Or(err, cmd.Start()))
	b := &box{t: t, id: s.ID, process: cmd.Process, orders: orders, answers: make(chan report, 1), unread: make(chan report, 1000), ended: make(chan struct{})}
	go func() {
		defer close(b.ended)
		for lines := json.NewDecoder(output); ; {
			var r report
			if lines.Decode(&r) != nil {
				break
			}
			if r.Answer != nil {
				b.answers <- r
			} else {
				b.note(r)
			}
		}
		_ = cmd.Wait() // It is killed.
		b.note(report{At: float64(time.Now().UnixMicro()) / 1000})
	}()
	t.Cleanup(b.pullThePlug)
	return b
}

func (b *box) note(r report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reports = append(b.reports, r)
	b.unread <- r
}

func (b *box) history() []report {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.reports)
}

func (b *box) pullThePlug() {
	_ = b.process.Signal(syscall.SIGKILL) // It may have ended.
	<-b.ended
}

func (b *box) order(do, request string) {
	b.t.Helper()
	_, err := fmt.Fprintf(b.orders, `{"do":%q,"request":%s}`+"\n", do, request)
	rig.Check(b.t, err)
}

func (b *box) tune(channel string, kbps int) {
	b.t.Helper()
	b.order("tune", fmt.Sprintf(`{"path":"iptv","group":%q,"kbps":%d}`, channel, kbps))
}

// call returns the answer of a plain call, or of "off", with no spaces. An error is {"failed":"REASON"}.
func (b *box) call(method, request string) string {
	b.t.Helper()
	b.order(method, request)
	select {
	case r := <-b.answers:
		return strings.ReplaceAll(string(r.Answer), " ", "")
	case <-b.ended:
	case <-time.After(rig.Hung):
	}
	b.t.Fatalf("%s has no answer", method)
	return ""
}

// await returns the next report.
func (b *box) await() report {
	b.t.Helper()
	select {
	case r := <-b.unread:
		return r
	case <-time.After(rig.Hung):
		b.t.Fatalf("it has reported no more than %q", b.history())
		return report{}
	}
}

// expect fails unless the next reports are just these. Each may list several, with a "|" between them. It returns the last.
func (b *box) expect(want ...string) (r report) {
	b.t.Helper()
	for _, next := range want {
		if r = b.await(); !slices.Contains(strings.Split(next, "|"), r.String()) {
			b.t.Fatalf("in %q, it reported %q in place of %q", b.history(), r, next)
		}
	}
	return r
}

// expectNothing waits, and fails if there is a report that has not been expected.
func (b *box) expectNothing(d time.Duration) {
	b.t.Helper()
	time.Sleep(d)
	if len(b.unread) > 0 {
		b.t.Fatalf("in %q, the last %d were not expected", b.history(), len(b.unread))
	}
}
