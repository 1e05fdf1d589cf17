package nodedir

import (
	"encoding/json"
	"errors"
	"testing"

	"headroom/internal/core/disk"
)

func TestOnlyAStampThatIsWrittenStopsEarlierReleases(t *testing.T) {
	for _, cutoff := range []Cutoff{Converted, Mended} {
		s := crashedSite(t)
		d := s.start("before the upgrade", disk.Own)
		if d.SetCutoff(cutoff); d.Cutoff() != NoCutoff {
			t.Error("the old stamp is said to stop them")
		}
		check(errors.Join(d.Stamp(s.run), d.Close()))
		if err := load(s.path(stampFile), json.Unmarshal, new(stamp)); d.Cutoff() != cutoff || !errors.Is(err, errFormat) {
			t.Errorf("the stamp has cutoff %d; an earlier release finds: %v", d.Cutoff(), err)
		}

		d = must(must(OpenNode(s.dir)).openData(func() machine { return s.machine }))
		if d.Cutoff() != cutoff || d.Binding.Origin != disk.Own {
			t.Errorf("to a start that has written none, the stamp has cutoff %d; it finds %+v", d.Cutoff(), d.Binding)
		}
		check(d.Close())
	}
}
