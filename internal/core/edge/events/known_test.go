package events

import "testing"

func TestKnownIssueEventsFromBeforeTheLast1024StartsAreNotKept(t *testing.T) {
	if page := readAfterRestarts(t, 1024); len(page.Events) != 1023 {
		t.Errorf("a reader gets %d of 1024 events", len(page.Events))
	}
}
