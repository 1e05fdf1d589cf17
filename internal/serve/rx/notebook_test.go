package rx

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"

	v1 "headroom/api/headroomv1"
)

// acrossRestarts tells a story once with clean stops, and once with crashes that leave half an entry.
func acrossRestarts(t *testing.T, story func(w *world, p peer, restart func() peer)) {
	for _, crashes := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "new", "notebook")
		inWorld(t, 1, func(w *world) {
			w.Log("it crashes:", crashes)
			start := func() *gateway { return w.gateway(func(c *Config) { c.Notebook = path }) }
			g := start()
			story(w, g.connect(proxy), func() peer {
				written, _ := os.ReadFile(path)
				if g.stop(); crashes {
					w.check(os.WriteFile(path, append(written, 40, 1), 0o600))
				}
				g = start()
				return g.connect(proxy)
			})
		})
	}
}

func TestARestartedGatewayAbortsADeadEdgesCallsOnceItsQuotaIsFreed(t *testing.T) {
	acrossRestarts(t, func(w *world, p peer, restart func() peer) {
		p.gets(diam.Success, p.AAR(theCall, home))
		w.edge.become(dead)
		for range 2 {
			w.pass(forfeitTime)
			p.hearsNothing()
			p = restart()
		}
		w.losses.Store(&v1.GetLossesResponse{ForfeitedEdges: []string{"0"}})
		w.pass(forfeitTime)
		p.hearsAbort()
		w.pass(writeTime)
		p = restart()
		w.pass(retryDebts)
		p.hearsAbort()
	})
}

func TestARestartedGatewayStillOwesItsReleases(t *testing.T) {
	acrossRestarts(t, func(w *world, p peer, restart func() peer) {
		p.gets(diam.Success, p.AAR(theCall, home))
		w.edge.become(mute)
		stray := p.Send(p.AAR("refused", home))
		w.holds(2, 2)
		w.edge.become(dead)
		p.awaits(diam.UnableToComply, stray)
		p.gets(diam.UnableToComply, p.STR(theCall))
		restart()
		w.edge.become(well)
		w.pass(longestBackoff + retryDebts)
		w.holds(0, 0)
	})
}

func TestARestartedGatewayNoticesWhatAnEdgeHasLost(t *testing.T) {
	acrossRestarts(t, func(w *world, p peer, restart func() peer) {
		p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
		p.gets(diam.Success, p.AAR("ended", home))
		restore := w.edge.backUp()
		p.gets(diam.Success, p.AAR(theCall, media(1, 500, 500)))
		p.gets(diam.Success, p.STR("ended"))
		w.edge.become(dead)
		w.pass(writeTime)
		p = restart()
		restore()
		w.pass(longestBackoff)
		p.hearsAbort()
		w.holds(80, 80)
	})
}

func TestARestartedGatewayKnowsAStrangersReleaseOfItsOwnCall(t *testing.T) {
	acrossRestarts(t, func(w *world, p peer, restart func() peer) {
		p.gets(diam.Success, p.AAR(theCall, home))
		w.pass(writeTime)
		p = restart()
		w.edge.happen(v1.Kind_KIND_RELEASED, upID)
		w.edge.happen(v1.Kind_KIND_RELEASED, downID)
		p.hearsAbort()
	})
}

func TestARestartedGatewayEndsNothingOnWhatItKnewBefore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notebook")
	inWorld(t, 1, func(w *world) {
		kept := func(c *Config) { c.Notebook = path }
		first, other := w.gateway(brief, kept), w.gateway().connect(proxy)
		first.call().gets(diam.Success, proxy.AAR("ended", home))
		first.stop()
		other.gets(diam.Success, proxy.AAR(theCall, media(1, 40, 40)))
		other.gets(diam.Success, proxy.STR("ended"))
		w.pass(remembered)
		p := w.gateway(kept).connect(proxy)
		w.pass(3 * retryDebts)
		p.hearsNothing()
		w.holds(40, 40)
	})
}

func TestAGatewayThatCannotWriteItsNotebookStillServes(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(func(c *Config) { c.Notebook = filepath.Join(os.DevNull, "notebook") }).call()
		w.edge.become(dead)
		p.gets(diam.UnableToComply, p.STR(theCall))
		w.edge.become(well)
		w.pass(retryDebts)
		w.holds(0, 0)
	})
}

func TestACallThatEndedJustBeforeACrashGetsNoAbort(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notebook")
	inWorld(t, 1, func(w *world) {
		kept := func(c *Config) { c.Notebook = path }
		g := w.gateway(kept)
		p := g.call()
		w.pass(writeTime)
		p.gets(diam.Success, p.STR(theCall))
		written, err := os.ReadFile(path)
		w.check(err)
		g.stop()
		w.check(os.WriteFile(path, written, 0o600))
		p = w.gateway(kept).connect(proxy)
		w.pass(retryDebts)
		p.hearsNothing()
	})
}

func TestARestartedGatewayAbortsARetiredEdgesCalls(t *testing.T) {
	for _, directory := range []string{"changes before the stop", "changes during the stop", "is older"} {
		path := filepath.Join(t.TempDir(), "notebook")
		inWorld(t, 1, func(w *world) {
			w.Log("the directory", directory)
			kept := func(c *Config) { c.Notebook = path }
			w.keepFirst(1)
			g := w.gateway(kept)
			g.call().Close()
			if directory != "changes before the stop" {
				g.stop()
			}
			w.keepFirst(0)
			w.pass(0)
			if g.stop(); directory == "is older" {
				w.edition = 0
			}
			p := w.gateway(kept).connect(proxy)
			if w.pass(retryDebts); directory != "is older" {
				p.hearsAbort()
			}
			p.hearsNothing()
		})
	}
}
