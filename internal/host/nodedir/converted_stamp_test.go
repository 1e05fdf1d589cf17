package nodedir

import (
	"encoding/json"
	"errors"
	"testing"

	"headroom/internal/core/disk"
)

func TestOnlyAStampThatIsWrittenStopsEarlierReleases(t *testing.T) {
	s := crashedSite(t)
	d := s.start("before the upgrade", disk.Own)
	if d.SetConverted(true); d.StopsEarlierReleases() {
		t.Error("the old stamp is said to stop them")
	}
	check(errors.Join(d.Stamp(s.run), d.Close()))
	if err := load(s.path(stampFile), json.Unmarshal, new(stamp)); !d.StopsEarlierReleases() || !errors.Is(err, errFormat) {
		t.Errorf("the stamp is said to stop them: %v; an earlier release finds: %v", d.StopsEarlierReleases(), err)
	}

	d = must(must(OpenNode(s.dir)).openData(func() machine { return s.machine }))
	defer d.Close()
	if !d.StopsEarlierReleases() || d.Binding.Origin != disk.Own {
		t.Errorf("to a start that has written none, the stamp stops them: %v; it finds %+v", d.StopsEarlierReleases(), d.Binding)
	}
}
