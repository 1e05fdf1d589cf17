package rx

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"

	v1 "headroom/api/headroomv1"
)

// fromReleasedNotebook repeats the calls after which each release wrote its file in testdata, and starts a gateway on that file.
// One call is live, and the other has ended while its edge was dead. Never write one again.
func fromReleasedNotebook(t *testing.T, story func(w *world, p peer)) {
	for _, release := range []string{"6ead4b46", "207a44ba"} {
		t.Run(release, func(t *testing.T) { fromNotebookOf(t, release, story) })
	}
}

func fromNotebookOf(t *testing.T, release string, story func(w *world, p peer)) {
	path := filepath.Join(t.TempDir(), "notebook")
	inWorld(t, 1, func(w *world) {
		earlier := w.gateway(func(*Config) {})
		p := earlier.connect(proxy)
		p.gets(diam.Success, p.AAR(theCall, home))
		p.gets(diam.Success, p.AAR("ended", home))
		w.edge.become(dead)
		earlier.stop()
		written, err := os.ReadFile("testdata/notebook-" + release)
		w.check(err)
		w.check(os.WriteFile(path, written, 0o600))
		story(w, w.gateway(func(c *Config) { c.Notebook = path }).connect(proxy))
	})
}

func TestACallInTheNotebookOfAReleaseIsAbortedOnceItsDeadEdgesQuotaIsFreed(t *testing.T) {
	fromReleasedNotebook(t, func(w *world, p peer) {
		w.pass(forfeitTime)
		p.hearsNothing()
		w.losses.Store(&v1.GetLossesResponse{ForfeitedEdges: []string{"0"}})
		w.pass(forfeitTime)
		p.hearsAbort()
	})
}

func TestAReleaseThatIsOwedInTheNotebookOfAReleaseIsMade(t *testing.T) {
	fromReleasedNotebook(t, func(w *world, _ peer) {
		w.edge.become(well)
		w.pass(longestBackoff + retryDebts)
		w.holds(1, 1)
	})
}
