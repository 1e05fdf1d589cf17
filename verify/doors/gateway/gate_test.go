package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func nginxExample(t *testing.T) string {
	t.Helper()
	example, err := os.ReadFile("../../../examples/nginx-gate.conf")
	rig.Check(t, err)
	return string(example)
}

// nginxConfig has nginx write only under /srv/hls, with more for its main and http blocks.
func nginxConfig(inMain, inHTTP string) string {
	config := inMain + "daemon off; pid /srv/hls/pid; error_log stderr; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path /srv/hls/tmp;\n"
	}
	return config + inHTTP + "}"
}

// startOrigin serves two renditions of a film with the manual's configuration, and returns its URL.
func startOrigin(t *testing.T, ffmpeg, gateway string, ttl time.Duration) string {
	t.Helper()
	nginx, work, address := rig.Installed(t, "nginx"), t.TempDir(), rig.FreeAddress(t)
	rig.Check(t, os.Mkdir(filepath.Join(work, "hd"), 0o700))
	rig.Check(t, os.Symlink("hd", filepath.Join(work, "sd")))
	_, err := rig.Run(ffmpeg, append(strings.Fields("-nostdin -f lavfi -i testsrc=d=300:s=64x48:r=10 -c:v mpeg2video -g 5 -f hls -hls_time 1 -hls_playlist_type vod"), work+"/hd/film.m3u8")...)
	rig.Check(t, err)
	config := strings.NewReplacer("/etc/nginx", work, "/srv/hls", work, "127.0.0.1:7000", gateway, "8080", address, "30s", ttl.String()).Replace(nginxConfig("master_process off;", nginxExample(t)))
	rig.Start(t, nginx, "-e", "stderr", "-c", rig.WriteFile(t, "nginx.conf", config)).AwaitListening(address)
	return "http://" + address
}

func eventsOf(t *testing.T, edge *client.Client, id string, kind v1.Kind) (events []*v1.Event) {
	t.Helper()
	page, err := edge.ListEvents(t.Context(), "")
	rig.Check(t, err)
	for _, e := range page.Events {
		if e.Kind == kind && strings.Contains(e.Reservation.Id, id) {
			events = append(events, e)
		}
	}
	return events
}

func holds(t *testing.T, edge *client.Client, want uint32) error {
	var kbps uint32
	for r, err := range edge.List(t.Context()) {
		rig.Check(t, err)
		kbps += r.Kbps
	}
	return rig.Unless(kbps == want, "the edge holds %d kbps, and not %d", kbps, want)
}

func TestFFmpegPlaysThroughNginxOnlyWhatFitsTheLink(t *testing.T) {
	t.Parallel()
	const ttl = 8 * time.Second
	ffmpeg, c := rig.Installed(t, "ffmpeg"), rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	origin := startOrigin(t, ffmpeg, g.Address, ttl)
	play := func(session, rendition string) *rig.Process {
		return rig.Start(t, ffmpeg, "-nostdin", "-re", "-i", fmt.Sprintf("%s/%s/%s/film.m3u8", origin, session, rendition), "-f", "null", "-")
	}

	ann := play("ann", "hd")
	ann.AwaitOutput("frame=")
	refused := play("bob", "hd")
	rig.Check(t, rig.Unless(refused.Wait() != nil, "a second stream of 8 Mbps played on a link of 11"))
	rig.Check(t, has(refused.Output(), "403 Forbidden"))
	bob := play("bob", "sd")
	bob.AwaitOutput("frame=")
	rig.Check(t, holds(t, edge, 10_000))

	// Ann pauses until her reservation has expired, and comes back through a gateway that has never seen her.
	ann.Signal(syscall.SIGSTOP)
	bob.Await(func() error { return holds(t, edge, 2000) })
	bob.Signal(syscall.SIGSTOP)
	_ = g.Stop(syscall.SIGKILL)
	c.StartGatewayAt(g.Address)
	bob.Signal(syscall.SIGCONT)
	ann.Signal(syscall.SIGCONT)
	ann.Await(func() error {
		admits, changes := eventsOf(t, edge, "ann", v1.Kind_KIND_ADMITTED), eventsOf(t, edge, "ann", v1.Kind_KIND_CHANGED)
		return rig.Unless(len(admits) == 2 && len(changes) > 0 && changes[len(changes)-1].Sequence > admits[1].Sequence, "her second reservation has not been renewed")
	})
	rig.Check(t, holds(t, edge, 10_000))
	rig.Check(t, rig.Unless(!strings.Contains(ann.Output()+bob.Output(), "403 Forbidden"), "a viewer who was admitted missed a segment"))

	_, _ = ann.Stop(syscall.SIGKILL), bob.Stop(syscall.SIGKILL)
	rig.Eventually(t, func() error { return holds(t, edge, 0) })
	admits, renewals := eventsOf(t, edge, "bob", v1.Kind_KIND_ADMITTED), eventsOf(t, edge, "bob", v1.Kind_KIND_CHANGED)
	last := renewals[len(renewals)-1]
	played, left := last.At.AsTime().Sub(admits[0].At.AsTime()), last.Reservation.ExpiresAt.AsTime().Sub(last.At.AsTime())
	// The second gateway extends once early, since it does not know the edge's time.
	if most := int(played/(ttl/2)) + 2; len(admits) != 1 || len(renewals) > most || left > ttl {
		t.Errorf("%s of play took %d admits and %d extensions, and left the link held for %s", played, len(admits), len(renewals), left)
	}
}

func TestRequestsThatRaceAtTwoGatesShareOneReservation(t *testing.T) {
	t.Parallel()
	for _, ttl := range []string{"50s", "10m"} { // Only the shorter is admitted in one call.
		t.Run(ttl, func(t *testing.T) { raceAtTwoGates(t, ttl) })
	}
}

func raceAtTwoGates(t *testing.T, ttl string) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	gates, edge := []*rig.Gateway{c.StartGateway(), c.StartGateway()}, c.Client("e1")
	id := strings.Repeat("v", 128)
	ask := func(terms, want string) {
		t.Helper()
		var all sync.WaitGroup
		for i := range 16 {
			all.Go(func() {
				if err := has(fetch(http.DefaultClient, gates[i%2].URL+"/gate?ttl="+ttl+"&id="+id+terms, "", api.SubscriberHeader, "10.1.0.7"), want); err != nil {
					t.Errorf("%s: %v", terms, err)
				}
			})
		}
		all.Wait()
	}
	for range 3 {
		ask("&path=iptv&kbps=2000", "204 e1")
		rig.Check(t, holds(t, edge, 2000))
		ask("&path=iptv&kbps=8000", "204 e1")
		rig.Check(t, holds(t, edge, 8000))
		ask("&path=iptv&kbps=2000", "204 e1")
		ask("&path=iptv&kbps=900000", `403 e1 rejected on link "thin"`)
		rig.Check(t, holds(t, edge, 8000))
		for r, err := range edge.ListOwner(t.Context(), "10.1.0.7") {
			rig.Check(t, err)
			rig.Check(t, edge.Release(t.Context(), r.Id))
		}
	}
	ask("&path=iptv&kbps=900000", "403 e1")
	ask("&path=nowhere&kbps=1", "400 e1")
	ask("x&path=iptv&kbps=1", "400 e1")
	rig.Check(t, holds(t, edge, 0))
	c.Do(workload.Kill, "e1")
	ask("&path=iptv&kbps=1", "403 e1")
}

func TestAViewerNeitherUsesNorChangesAnotherOwnersReservation(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func(subscriber, query string, want ...string) {
		t.Helper()
		if err := has(fetch(http.DefaultClient, g.URL+"/gate?ttl=10m&"+query, "", api.SubscriberHeader, subscriber), want...); err != nil {
			t.Errorf("%s asks for %s: %v", subscriber, query, err)
		}
	}
	_, err := edge.Reserve(t.Context(), reserveOf("sos"))
	rig.Check(t, err)
	ask("10.1.0.7", "id=tv&path=iptv&kbps=8000", "204")
	for _, query := range []string{"id=tv&path=iptv&kbps=8000", "id=tv&path=iptv&kbps=1", "id=tv&path=p&kbps=8000", "id=sos&path=p&kbps=1"} {
		ask("10.1.0.8", query, "403", "another owner")
	}
	rig.Check(t, holds(t, edge, 8064))
	ask("::ffff:10.1.0.7", "id=tv&path=iptv&kbps=8000", "204")
}

func TestAViewerStaysBookedForThePieceThatItWasLastAllowed(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	gates, edge, asked := []*rig.Gateway{c.StartGateway(), c.StartGateway()}, c.Client("e1"), 0
	ask := func(query string) error {
		asked++
		return has(fetch(http.DefaultClient, gates[asked%2].URL+"/gate?"+query, "", api.SubscriberHeader, "10.1.0.7"), "204")
	}
	for _, kbps := range []string{"8000", "2000", "2000", "4000", "8000", "2000"} {
		rig.Check(t, ask("id=tv&ttl=10m&path=iptv&kbps="+kbps))
		rig.Check(t, holds(t, edge, 8000))
	}
	for _, path := range []string{"p", "iptv", "p"} {
		rig.Check(t, ask("id=tv&ttl=10m&kbps=64&path="+path))
		rig.Check(t, holds(t, edge, 8064))
	}
}

func TestARateFallsToTheHighestThatHalfATTLHasAskedFor(t *testing.T) {
	t.Parallel()
	const ttl = 8 * time.Second
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func(kbps int) {
		rig.Check(t, has(fetch(http.DefaultClient, fmt.Sprintf("%s/gate?id=tv&path=iptv&ttl=%s&kbps=%d", g.URL, ttl, kbps), "", api.SubscriberHeader, "10.1.0.7"), "204"))
	}
	ask(8000)
	ask(4000)
	rig.Eventually(t, func() error { ask(2000); return holds(t, edge, 2000) })
	last := eventsOf(t, edge, "tv", v1.Kind_KIND_ADMITTED)[0]
	for _, e := range eventsOf(t, edge, "tv", v1.Kind_KIND_CHANGED) {
		if was, is := last.Reservation, e.Reservation; is.Id == was.Id && is.Kbps != was.Kbps {
			if stood := e.At.AsTime().Sub(last.At.AsTime()); is.Kbps != was.Kbps/2 || stood < ttl/2 {
				t.Errorf("%d kbps stood for %s, and fell to %d", was.Kbps, stood, is.Kbps)
			}
			last = e
		}
	}
}
