// Package export_test runs 'headroom export' between a real cluster and a real NATS server.
package export_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func network(edges ...string) string {
	text := "max_ttl: 1h\ntrust_disk: true\nlinks: [{id: core, capacity: 10Gbps}]\nedges:\n"
	for _, edge := range edges {
		text += fmt.Sprintf("  - {id: %s, paths: {out: [core]}}\n", edge)
	}
	return text
}

// story has a cluster, and knows which events its callers have made.
type story struct {
	*rig.Cluster
	t     *testing.T
	state string
	made  history
	ids   int
}

// history has each edge's events in order, as a type and a reservation's id.
type history map[string][]string

func (h history) add(t *testing.T, cloudEvent []byte) {
	var e struct{ Edge, Type, Subject string }
	rig.Check(t, json.Unmarshal(cloudEvent, &e))
	h[e.Edge] = append(h[e.Edge], strings.TrimPrefix(e.Type, "headroom.reservation.")+" "+e.Subject)
}

func newStory(t *testing.T, topology string) *story {
	t.Parallel()
	return &story{Cluster: rig.StartCluster(t, topology), t: t, state: filepath.Join(t.TempDir(), "state.json"), made: history{}}
}

// sessions admits and releases some reservations at each of some edges.
func (s *story) sessions(edges ...string) {
	s.t.Helper()
	for _, edge := range edges {
		c := s.Client(edge)
		for range 20 {
			s.ids++
			r := &v1.ReserveRequest{Id: fmt.Sprint("call-", s.ids), Path: "out", Kbps: 64, Ttl: durationpb.New(10 * time.Minute)}
			rig.Eventually(s.t, func() error { _, err := c.Reserve(s.t.Context(), r); return err })
			rig.Check(s.t, c.Release(s.t.Context(), r.Id))
			s.made[edge] = append(s.made[edge], "admitted "+r.Id, "released "+r.Id)
		}
	}
}

func (s *story) args(to string, more ...string) []string {
	return append([]string{"export", "--dir", s.Dir, "--state", s.state, "--to", to}, more...)
}

func (s *story) follow(to string) *rig.Process { return rig.Start(s.t, rig.Binary, s.args(to)...) }

func (s *story) once(to string, more ...string) (out []byte, told string, _ error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(s.t.Context(), rig.Binary, s.args(to, append(more, "--once")...)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	return out, stderr.String(), rig.Unless(err == nil, "%v: %s", err, &stderr)
}

// broker is a NATS server that can be killed and started again.
type broker struct {
	*rig.Process
	t                    *testing.T
	address, dir, stream string
}

func newBroker(t *testing.T) *broker {
	b := &broker{t: t, address: rig.FreeAddress(t), dir: t.TempDir(), stream: "HEADROOM_EVENTS"}
	b.start()
	return b
}

func (b *broker) start() {
	host, port, _ := net.SplitHostPort(b.address)
	b.Process = rig.Start(b.t, rig.Installed(b.t, "nats-server"), "--jetstream", "--addr", host, "--port", port, "--store_dir", b.dir, "--user", "billing", "--pass", "secret")
	b.AwaitOutput("Server is ready")
}

func (b *broker) url() string { return "nats://billing:secret@" + b.address }

// has returns an error unless the stream holds just some events, each once.
func (b *broker) has(want history) error {
	conn, err := nats.Connect(b.url(), nats.Timeout(rig.Hung))
	rig.Check(b.t, err)
	defer conn.Close()
	js, err := jetstream.New(conn, jetstream.WithDefaultTimeout(rig.Hung))
	rig.Check(b.t, err)
	stream, err := js.Stream(b.t.Context(), b.stream)
	if err != nil {
		return err
	}
	got := history{}
	state := stream.CachedInfo().State
	for i := range state.Msgs {
		m, err := stream.GetMsg(b.t.Context(), state.FirstSeq+i) // A full account uses up a sequence for each refusal.
		rig.Check(b.t, err)
		got.add(b.t, m.Data)
	}
	return rig.Unless(reflect.DeepEqual(got, want), "the stream has\n%v\nand the callers have made\n%v", got, want)
}

func (s *story) await(x *rig.Process, b *broker) {
	s.t.Helper()
	x.Await(func() error { return b.has(s.made) })
}

func TestJetStreamGetsEachEventOnceThroughKillsOfEverything(t *testing.T) {
	s, b := newStory(t, network("e1", "e2", "e3")), newBroker(t)
	s.sessions("e1", "e2", "e3")
	x := s.follow(b.url())
	s.await(x, b)

	s.sessions("e1", "e2")
	_ = x.Stop(syscall.SIGKILL)
	s.sessions("e3")
	x = s.follow(b.url())
	s.await(x, b)

	b.Signal(syscall.SIGSTOP) // What is sent to it from now on is lost with it.
	s.sessions("e1", "e2", "e3")
	_ = b.Stop(syscall.SIGKILL)
	x.AwaitOutput("held up")
	b.start()
	s.await(x, b)

	s.Do(workload.Kill, "e1")
	s.sessions("e2")
	s.await(x, b)
	s.Do(workload.Restart, "e1")
	s.Do(workload.Pause, "e2")
	s.sessions("e1", "e3")
	s.await(x, b)
	s.Do(workload.Resume, "e2")

	s.Do(workload.Kill, "e3")
	s.Do(workload.Wipe, "e3")
	s.Do(workload.Restart, "e3")
	s.made["e3"] = append(s.made["e3"], "headroom.events.undone ")
	s.sessions("e3")
	s.await(x, b)
	x.AwaitOutput("may have lost the tail")
	rig.Check(t, x.Stop(syscall.SIGTERM))
	rig.Check(t, rig.Unless(!strings.Contains(x.Output(), "secret"), "the export shows the password"))

	s.state += ".lost" // So all is sent again, and the stream drops it.
	_, told, err := s.once(b.url())
	rig.Check(t, err)
	rig.Check(t, rig.Unless(strings.Count(told, "may have lost the tail") == 1, "the export says %s", told))
	rig.Check(t, b.has(s.made))
}

func TestTheExportFollowsEdgesAsTheyComeAndGo(t *testing.T) {
	s, b := newStory(t, network("e1", "e2", "e3")), newBroker(t)
	x := s.follow(b.url())
	grow := func() {
		s.Headroom("apply", "--yes", rig.WriteFile(t, "network.yaml", network("e1", "e2", "e3", "e4")))
		rig.Eventually(t, func() error { return rig.Unless(len(s.Edges()) == 4, "e4 is not running") })
		s.sessions("e4")
		s.await(x, b)
	}
	grow()
	s.Headroom("retire", "e4")
	x.AwaitOutput("edge=e4 last_sequence=40")
	rig.Eventually(t, func() error { return rig.Unless(len(s.Edges()) == 3, "e4 is running") })
	grow() // This is another edge, whose events must not pass for repeats.
}

func TestOnceWritesLinesOnlyWithACredentialThatSeesEveryTenant(t *testing.T) {
	s := newStory(t, "tenants: [{id: isp-b}]\n"+network("e1"))
	credential := func(name string, flags ...string) string {
		path := filepath.Join(t.TempDir(), name)
		s.Headroom(append([]string{"token", "add", name, "--out", path}, flags...)...)
		return "--credential=" + path
	}
	s.sessions("e1")
	for _, flags := range [][]string{{"--credential", filepath.Join(s.Dir, "client.json")}, {credential("b", "--role", "reserve", "--tenant", "isp-b")}} {
		if out, told, err := s.once("-", flags...); err == nil || len(out) > 0 || !strings.Contains(told, "only one tenant") {
			t.Errorf("with %v the export gives %q and %v", flags, out, err)
		}
	}
	reader, got := credential("billing", "--role", "export"), history{}
	for range 2 {
		s.sessions("e1")
		out, _, err := s.once("-", reader)
		rig.Check(t, err)
		for line := range bytes.Lines(out) {
			got.add(t, line)
		}
	}
	rig.Check(t, rig.Unless(reflect.DeepEqual(got, s.made), "the lines have %v", got))
}

func TestRetireWaitsForAnExportThatIsAwayEvenIfTheEdgeRestarts(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3", "e4", "e5"))
	got := history{}
	s.catchUp(got)
	s.sessions("e4")
	s.Do(workload.Restart, "e4")
	s.sessions("e4")
	s.retireAfterExport(got)

	s.sessions("e5")
	s.Headroom("retire", "e5", abandoning(t, s.state))
}

func TestAStreamThatRefusesEventsForAWhileGetsEachOnce(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	conn, err := nats.Connect(b.url(), nats.Timeout(rig.Hung))
	rig.Check(t, err)
	defer conn.Close()
	js, err := jetstream.New(conn, jetstream.WithDefaultTimeout(rig.Hung))
	rig.Check(t, err)
	limit := func(events int64) {
		_, err := js.CreateOrUpdateStream(t.Context(), jetstream.StreamConfig{Name: "HEADROOM_EVENTS", Subjects: []string{"headroom.events"}, MaxMsgs: events, Discard: jetstream.DiscardNew})
		rig.Check(t, err)
	}
	limit(25)
	s.sessions("e1")
	x := s.follow(b.url())
	x.AwaitOutput("maximum messages exceeded")
	rig.Check(t, x.Stop(syscall.SIGTERM))
	limit(100)
	s.await(s.follow(b.url()), b)
}

func TestAnExportStopsWhenToldThoughItsPipeIsFull(t *testing.T) {
	s := newStory(t, network("e1"))
	s.sessions(slices.Repeat([]string{"e1"}, 5)...) // Their lines fill a pipe twice.
	cmd := exec.CommandContext(t.Context(), rig.Binary, s.args("-")...)
	pipe, err := cmd.StdoutPipe()
	rig.Check(t, errors.Join(err, cmd.Start()))
	defer time.AfterFunc(rig.Hung, func() { _ = cmd.Process.Kill() }).Stop()
	_, err = pipe.Read(make([]byte, 1))
	rig.Check(t, errors.Join(err, cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()))
	out, _, err := s.once("-")
	rig.Check(t, errors.Join(err, rig.Unless(bytes.Count(out, []byte("\n")) == len(s.made["e1"]), "the next run gives %s", out)))
}

// catchUp runs the story's export once, and adds its lines to a history.
func (s *story) catchUp(got history) {
	s.t.Helper()
	out, _, err := s.once("-")
	rig.Check(s.t, err)
	for line := range bytes.Lines(out) {
		got.add(s.t, line)
	}
}

// retireAfterExport wants the retirement of e4 to wait for the next run of the story's export, which then has every event.
func (s *story) retireAfterExport(got history, flags ...string) {
	s.t.Helper()
	retire := rig.Start(s.t, rig.Binary, append([]string{"retire", "e4", "--dir", s.Dir}, flags...)...)
	retire.AwaitOutput(s.state)
	s.catchUp(got)
	rig.Check(s.t, retire.Wait())
	rig.Check(s.t, rig.Unless(reflect.DeepEqual(got, s.made), "the lines have %v", got))
}

func abandoning(t *testing.T, state string) string {
	host, err := os.Hostname()
	rig.Check(t, err)
	return "--abandon-export=" + host + ":" + state
}

func TestRetireWaitsForAnExportThatHasNotRunSinceTheEdgeWasAdded(t *testing.T) {
	s, got := newStory(t, network("e1", "e2", "e3")), history{}
	s.catchUp(got)
	s.Headroom("apply", "--yes", rig.WriteFile(t, "network.yaml", network("e1", "e2", "e3", "e4")))
	rig.Eventually(t, func() error { return rig.Unless(len(s.Edges()) == 4, "e4 is not running") })
	s.sessions("e4")
	s.retireAfterExport(got)
}

func TestACopyOfAStateFileDoesNotSpeakForTheOriginal(t *testing.T) {
	s, got := newStory(t, network("e1", "e2", "e3", "e4")), history{}
	s.catchUp(got)
	s.sessions("e4")
	state, err := os.ReadFile(s.state)
	rig.Check(t, err)
	s.Headroom("export", "--once", "--to", "-", "--state", rig.WriteFile(t, "copy.json", string(state)))
	s.retireAfterExport(got)
}

func TestAbandoningATrialLeavesRetireWaitingForTheOtherExports(t *testing.T) {
	s, got, trial := newStory(t, network("e1", "e2", "e3", "e4")), history{}, rig.WriteFile(t, "trial.json", "")
	s.catchUp(got)
	s.Headroom("export", "--once", "--to", "-", "--state", trial)
	s.sessions("e4")
	s.retireAfterExport(got, abandoning(t, trial))
}

func TestACloneWithTheSameHostAndPathDoesNotSpeakForTheOriginal(t *testing.T) {
	s, got := newStory(t, network("e1", "e2", "e3", "e4")), history{}
	runAndCopy := func() (putBack func()) {
		s.catchUp(got)
		state, err := os.ReadFile(s.state)
		rig.Check(t, err)
		return func() { rig.Check(t, os.WriteFile(s.state, state, 0o600)) }
	}
	becomeClone, becomeOriginal := runAndCopy(), runAndCopy()
	s.sessions("e4")
	becomeClone()
	s.catchUp(history{})
	becomeOriginal()
	s.retireAfterExport(got)
}

func TestACloneOfARunningExportDoesNotSpeakForTheOriginal(t *testing.T) {
	s, b := newStory(t, network("e1", "e2", "e3", "e4")), newBroker(t)
	credential := filepath.Join(t.TempDir(), "billing.json")
	words := strings.Fields(s.Headroom("token", "add", "billing", "--role", "export", "--out", credential))
	edge := rig.Connect(t, s.API("e4"), client.Options{Token: words[len(words)-1], Patience: rig.Hung})
	s.sessions("e4")
	x := rig.Start(t, rig.Binary, s.args(b.url(), "--credential", credential)...)
	var memory struct {
		Name string
		Told map[string][]string
	}
	x.Await(func() error {
		state, _ := os.ReadFile(s.state) // It may have yet to be made.
		return errors.Join(json.Unmarshal(state, &memory), rig.Unless(len(memory.Told["e4"]) > 0, "it has not reported"))
	})
	clone := &v1.ReportExportRequest{Name: memory.Name, Run: memory.Told["e4"][0], Attempt: 1000}
	_, err := edge.Status.ReportExport(t.Context(), clone)
	rig.Check(t, err)
	retire := rig.Start(t, rig.Binary, "retire", "e4", "--dir", s.Dir)
	x.AwaitOutput("waits for both names")
	retire.AwaitOutput(s.state)
	page, err := edge.ListEvents(t.Context(), "")
	rig.Check(t, errors.Join(err, rig.Unless(retire.Running(), "the edge was retired without the clone")))
	clone.Cursor = page.Next
	rig.Eventually(t, func() error {
		clone.Attempt++
		_, _ = edge.Status.ReportExport(t.Context(), clone) // The edge stops once it is retired.
		return rig.Unless(!retire.Running(), "retire still waits")
	})
	rig.Check(t, retire.Wait())
}
