package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// fleet is edges and steward machines that are started by hand, each with a program of its own.
type fleet struct {
	t               *testing.T
	dir, topology   string
	edges, machines []*host
	viewers         crowd
}

type host struct {
	name, dir, api string
	process        *background
	client         *client.Client // A steward machine has none.
	turns          atomic.Int64   // It counts the stops and the starts, so it is odd during a restart.
}

// tightSeats is how many viewers fit on a fleet's link "tight". Its link "wide" is never full.
const tightSeats = 10

func startFleet(t *testing.T, program string) *fleet { return startFleetOn(t, program, 3) }

func startFleetOn(t *testing.T, program string, machines int) *fleet {
	const edges = 4
	f := &fleet{t: t, dir: t.TempDir()}
	text := untrusted + "\nmax_ttl: 1h\nclasses: [{id: emergency}, {id: game}]\nlinks: [{id: wide, capacity: 100Gbps}, {id: tight, capacity: 100Mbps}]\nedges:\n"
	for i, n := range spareAddresses(t, edges+machines) {
		h, paths := &host{name: fmt.Sprint("n", i), api: "http://" + n.APIAddr}, ""
		if h.dir = filepath.Join(f.dir, "nodes", h.name); i < edges {
			f.edges, h.client, paths = append(f.edges, h), connect(t, h.api, client.Options{}), ", paths: {wide: [wide], tight: [tight]}"
		} else {
			f.machines = append(f.machines, h)
		}
		if i == edges {
			text += "stewards:\n"
		}
		text += fmt.Sprintf("  - {id: %s, region: r%d, peer: %q, api: %q%s}\n", h.name, i%3, n.PeerAddr, n.APIAddr, paths)
	}
	f.topology = text
	f.command(program, "init", "--topology", writeFile(t, text))
	f.start(program, f.all()...)
	f.awaitServing(f.all()...)
	return f
}

func (f *fleet) all() []*host { return slices.Concat(f.edges, f.machines) }

func (f *fleet) try(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), hung)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, append(args, "--dir", f.dir)...).CombinedOutput()
	return string(out), unless(err == nil, "%s %v: %v\n%s", program, args, err, out)
}

func (f *fleet) command(program string, args ...string) string {
	f.t.Helper()
	out, err := f.try(program, args...)
	check(f.t, err)
	return out
}

func (f *fleet) start(program string, hosts ...*host) {
	for _, h := range hosts {
		h.process = spawnWith(f.t, func(b *background) { b.Path = program }, "edge", "--dir", h.dir)
	}
}

// stop ignores the exit status, which is 4 for most nodes of a cluster that stops whole.
func (f *fleet) stop(hosts ...*host) {
	var all sync.WaitGroup
	for _, h := range hosts {
		all.Go(func() { _ = h.process.stop(syscall.SIGTERM) })
	}
	all.Wait()
}

// awaitServing waits as the manual tells an operator to.
func (f *fleet) awaitServing(hosts ...*host) {
	f.t.Helper()
	for _, h := range hosts {
		eventually(f.t, func() error {
			answer, err := http.Get(h.api + "/healthz")
			if err != nil {
				return err
			}
			return errors.Join(answer.Body.Close(), unless(answer.StatusCode == http.StatusOK, "%s answers %s", h.name, answer.Status))
		})
	}
}

// roll restarts nodes one at a time, and after each lets the tight link admit as many viewers as it holds.
func (f *fleet) roll(program string, hosts ...*host) {
	f.t.Helper()
	for _, h := range hosts {
		began := time.Now()
		h.turns.Add(1)
		check(f.t, h.process.stop(syscall.SIGTERM))
		f.start(program, h)
		f.awaitServing(h)
		h.turns.Add(1)
		f.t.Logf("%s restarted in %v", h.name, time.Since(began).Round(time.Millisecond))
		before := f.viewers.admits.Load()
		eventually(f.t, func() error {
			return unless(f.viewers.admits.Load() > before+tightSeats, "the tight link admits nobody")
		})
	}
}

func (f *fleet) startSessions(each int, ttl time.Duration) (sessions map[*client.Session]*host) {
	sessions = map[*client.Session]*host{}
	for _, h := range f.edges {
		for i := range each {
			s, err := h.client.StartSession(f.t.Context(), &v1.ReserveRequest{
				Id: fmt.Sprint("session-", i), Path: "wide", Kbps: viewerKbps, Ttl: durationpb.New(ttl), Wait: durationpb.New(time.Second),
			})
			check(f.t, err)
			sessions[s] = h
		}
	}
	return sessions
}

func (f *fleet) awaitRenewals(sessions map[*client.Session]*host) {
	f.t.Helper()
	expiries := map[*client.Session]time.Time{}
	for s := range sessions {
		expiries[s] = s.Reservation().ExpiresAt.AsTime()
	}
	for s, h := range sessions {
		eventually(f.t, func() error {
			return unless(s.Reservation().ExpiresAt.AsTime().After(expiries[s]), "a session at %s is not renewed: %v", h.name, s.Err())
		})
	}
}

func (f *fleet) expectHeld(sessions map[*client.Session]*host) {
	f.t.Helper()
	for s, h := range sessions {
		if found, err := h.client.Get(f.t.Context(), s.Reservation().Id); err != nil || s.Err() != nil || found.Unconfirmed {
			f.t.Fatalf("a session at %s says %v, and reads as %v: %v", h.name, s.Err(), found, err)
		}
	}
	for _, h := range f.edges {
		if state, err := h.client.Status.GetEdge(f.t.Context(), &v1.GetEdgeRequest{}); err != nil || len(state.Fences) > 0 {
			f.t.Errorf("%s has the fences %v: %v", h.name, state.GetFences(), err)
		}
	}
}

// probe wants every first try on the wide link admitted, unless it overlaps the edge's own restart.
func (f *fleet) probe(ctx context.Context, h *host) {
	once := rpc.NewClient[v1.ReserveRequest, v1.ReserveResponse](&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, h.api+v1.AdmissionService_Reserve_FullMethodName)
	for i := 0; ctx.Err() == nil; i++ {
		turns := h.turns.Load()
		answer, err := once.CallUnary(f.t.Context(), rpc.NewRequest(&v1.ReserveRequest{
			Id: fmt.Sprint("probe-", i), Path: "wide", Kbps: 1000, Ttl: durationpb.New(time.Second), Wait: durationpb.New(time.Second),
		}))
		restarting := turns%2 == 1 || h.turns.Load() != turns
		if refused := err != nil || answer.Msg.GetAdmitted() == nil; refused && !restarting && ctx.Err() == nil {
			f.t.Errorf("%s refused while it was not restarting: %v, %v", h.name, answer, err)
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// crowd counts the viewers on the tight link, each from its admit until just before its release.
type crowd struct {
	held, admits atomic.Int64
	filled       atomic.Bool
}

// contend has an edge want half of the tight link, and give a seat up now and then, so that quota keeps moving.
func (f *fleet) contend(ctx context.Context, h *host) {
	c := &f.viewers
	var ids []string
	for i := 0; ctx.Err() == nil; i++ {
		id := fmt.Sprint("viewer-", i)
		if _, err := h.client.Reserve(ctx, &v1.ReserveRequest{Id: id, Path: "tight", Kbps: viewerKbps, Ttl: durationpb.New(time.Hour)}); err == nil {
			ids = append(ids, id)
			c.admits.Add(1)
			switch held := c.held.Add(1); {
			case held > tightSeats:
				f.t.Errorf("%s overbooked the link", h.name)
			case held == tightSeats:
				c.filled.Store(true)
			}
		}
		if len(ids) > tightSeats/2 || len(ids) > 0 && i%8 == 0 {
			c.held.Add(-1)
			if err := h.client.Release(ctx, ids[0]); err != nil && ctx.Err() == nil {
				f.t.Error(err)
			}
			ids = ids[1:]
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// withTenant returns the fleet's topology with a tenant, a limit for owners, and the first edge's subscribers.
func (f *fleet) withTenant() string {
	return strings.Replace(f.topology, "{id: n0,", "{id: n0, subscribers: [10.1.0.0/16],", 1) +
		"tenants: [{id: isp-b, classes: [game], edge_limit: 30Mbps}]\nowner_limit: 20Mbps\n"
}

func (f *fleet) refuses(says, program string, args ...string) {
	f.t.Helper()
	if out, err := f.try(program, args...); err == nil || !strings.Contains(out, says) {
		f.t.Errorf("%v does not fail with %q: %s", args, says, out)
	}
}

// callBothWays admits a call's two directions in an atomic batch, or finds them admitted. That needs no new format.
func (f *fleet) callBothWays(h *host) {
	f.t.Helper()
	batch := &v1.BatchRequest{Atomic: true}
	for _, id := range []string{"call-down", "call-up"} {
		batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
			Id: id, Path: "wide", Kbps: 64, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(time.Second),
		}}})
	}
	answer, err := h.client.Admission.Batch(f.t.Context(), batch)
	if check(f.t, err); answer.Results[0].GetAdmitted() == nil || answer.Results[1].GetAdmitted() == nil {
		f.t.Errorf("the batch is answered %v", answer)
	}
}

// letTenantIn gives a tenant a reservation with the id of another's session. The function that it returns checks what the tenant can see and do.
func (f *fleet) letTenantIn() (expectConfined func()) {
	f.t.Helper()
	credential := filepath.Join(f.t.TempDir(), "isp-b.json")
	f.command(binary, "apply", writeFile(f.t, f.withTenant()), "--yes")
	f.command(binary, "token", "add", "portal", "--role", "reserve", "--tenant", "isp-b", "--out", credential)
	as := func(words string) []string {
		return append(strings.Fields(words), "--api", f.edges[0].api, "--subscriber", "10.1.2.3", "--credential", credential)
	}
	const reserve = "reserve --path wide --ttl 1h --rate 15Mbps "
	eventually(f.t, func() error { return errorOf(f.try(binary, as(reserve+"--owner home session-0")...)) })
	return func() {
		f.t.Helper()
		f.refuses("may not use class", binary, as(reserve+"--class emergency")...)
		f.refuses("limit", binary, as(reserve+"--owner home")...)
		f.command(binary, as("release session-1")...)
		if out := f.command(binary, as("list")...); strings.Count(out, "session-") != 1 || !strings.Contains(out, "home") {
			f.t.Errorf("the tenant lists:\n%s", out)
		}
	}
}

func errorOf(_ string, err error) error { return err }

// buildLastRelease builds the one whose formats are frozen.
func buildLastRelease(t *testing.T) string {
	commit, err := os.ReadFile("../schema/released/commit")
	check(t, err)
	return buildRelease(t, strings.TrimSpace(string(commit)))
}

func TestALoadedClusterRollsForwardAndBack(t *testing.T) {
	t.Parallel()
	base := buildLastRelease(t)
	f := startFleet(t, base)

	sessions := f.startSessions(100, 15*time.Second)
	expectConfined := f.letTenantIn()
	var load sync.WaitGroup
	ctx, unload := context.WithCancel(t.Context())
	defer load.Wait()
	defer unload()
	for _, h := range f.edges {
		load.Go(func() { f.probe(ctx, h) })
		load.Go(func() { f.contend(ctx, h) })
	}

	half := slices.Concat(f.machines[:2], f.edges[:2])
	f.roll(binary, half...)
	f.awaitRenewals(sessions)
	f.command(binary, "token", "add", "by-the-newest", "--role", "read")
	f.command(base, "token", "add", "by-the-base", "--role", "read")
	f.refuses("some nodes still run", binary, "finish-upgrade")
	expectConfined()
	f.callBothWays(f.edges[0])
	f.command(base, "status", "n0", "--edge", "n3")
	f.command(binary, "status", "n3", "--edge", "n0")
	f.roll(base, half...)
	f.command(base, "get", "call-up", "--edge", "n0")
	expectConfined()
	f.roll(binary, f.all()...)
	laptop := f.copyForOperator()
	if out := f.command(binary, "finish-upgrade"); !strings.Contains(out, fmt.Sprint("version is ", plan.SupportedFeatures)) {
		t.Errorf("finish-upgrade says: %s", out)
	}
	f.refuses(fmt.Sprint("the cluster runs at feature version ", plan.SupportedFeatures), base, "token", "revoke", "by-the-base")
	laptop.refuses("release", base, "apply", writeFile(t, f.topology), "--yes")
	laptop.refuses("release", base, "token", "revoke", "by-the-base")
	f.expectNoWayBack(base, syscall.SIGTERM)
	f.roll(binary, f.machines[0], f.edges[0])
	expectConfined()
	f.awaitRenewals(sessions)

	unload()
	load.Wait()
	f.expectNoWayBack(base, syscall.SIGKILL)
	f.expectHeld(sessions)
	if !f.viewers.filled.Load() {
		t.Error("the tight link was never full")
	}
	if out := f.command(binary, "token", "list"); strings.Count(out, "by-the-") != 2 {
		t.Errorf("the tokens are:\n%s", out)
	}
}

// expectNoWayBack has an older program refuse an edge's folder without touching its logs, and then starts the edge again.
func (f *fleet) expectNoWayBack(older string, end syscall.Signal) {
	f.t.Helper()
	h := f.edges[0]
	h.turns.Add(1)
	_ = h.process.stop(end)
	before := f.logsOf(h)
	f.start(older, h)
	if h.process.exit() == nil {
		f.t.Error("the older program ran after the upgrade was finished")
	}
	if !maps.Equal(f.logsOf(h), before) {
		f.t.Errorf("the older program changed the logs of an edge that was %v", end)
	}
	check(f.t, logHas(h.process.log, "written by another version of headroom"))
	f.start(binary, h)
	f.awaitServing(h)
	h.turns.Add(1)
}

// logsOf returns the files of a node's logs by their paths.
func (f *fleet) logsOf(h *host) map[string]string {
	files := map[string]string{}
	check(f.t, filepath.WalkDir(nodedir.LogDir(h.dir), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

// copyForOperator returns the fleet as another operator has it, whose copy of the plan stays as it is now.
func (f *fleet) copyForOperator() *fleet {
	other := &fleet{t: f.t, dir: f.t.TempDir()}
	files, err := os.ReadDir(f.dir)
	check(f.t, err)
	for _, file := range slices.DeleteFunc(files, fs.DirEntry.IsDir) {
		content, err := os.ReadFile(filepath.Join(f.dir, file.Name()))
		check(f.t, errors.Join(err, os.WriteFile(filepath.Join(other.dir, file.Name()), content, 0o600)))
	}
	return other
}
