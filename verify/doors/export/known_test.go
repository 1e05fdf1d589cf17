package export_test

import (
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

func TestKnownIssueAFullAccountTakesASmallEventAheadOfALargeOne(t *testing.T) {
	s, b := newStory(t, network("e1")), newBroker(t)
	b.restartWith(`accounts {A {jetstream {max_file: 850}, users: [{user: billing, password: secret}]}}`)
	s.largeAndSmallEvents()
	x := s.follow(b.url())
	x.AwaitOutput("resource limits exceeded")
	streams := b.streams()
	x.Await(func() error {
		stream, err := streams.Stream(t.Context(), "HEADROOM_EVENTS")
		rig.Check(t, err)
		first, err := stream.GetMsg(t.Context(), stream.CachedInfo().State.FirstSeq)
		if err != nil {
			return err
		}
		return rig.Unless(strings.Contains(string(first.Data), "call-"), "the stream begins with %s", first.Data)
	})
}
