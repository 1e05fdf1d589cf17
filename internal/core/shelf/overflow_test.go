package shelf

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestABackupWithRoomForOnlyTheNewestEventsIsBehindWhileItsEdgeHasOlder(t *testing.T) {
	n := newTrio(8 * volumeBytes)
	n.shelves[backup].c.Plan.CopyBytes /= 2
	n.give(edge, 1, 9)
	n.give(backup, 5, 9)
	s := n.shelves[edge]
	s.SetLogged(65)
	for _, want := range []bool{false, true} {
		if n.run(65 * time.Second); s.HasAll(backup) != want {
			t.Errorf("the backup has 4 of %d volumes, and is caught up: %t", len(s.Own()), !want)
		}
		s.c.Plan.CopyBytes /= 2
	}
}

// overflowing returns nodes that all had 64 volumes, until the edge's disk just now left room for only some.
func overflowing(t *testing.T, kept int) *trio {
	n := newTrio(0)
	for node := range n.shelves {
		n.give(unit.NodeID(node), 1, 65)
	}
	s, _ := n.limitEdge(100 << 20)
	s.SetLogged(65)
	n.run(time.Second)
	s.c.LogWants = func() int { return 100<<20 - kept*volumeBytes }
	if s.tidy(); len(s.Own()) != kept {
		t.Fatalf("the edge has %d volumes", len(s.Own()))
	}
	return n
}

func (t *trio) replaceDisk(node unit.NodeID) {
	t.shelves[node] = Open(t.shelves[node].c, nil, t.shelves[node].now)
	t.shelves[edge].Retry(node)
}

func TestANewBackupIsBehindWhileItLacksWhatItsEdgeHasNoRoomFor(t *testing.T) {
	for _, kept := range []int{0, 32} {
		n := overflowing(t, kept)
		if n.run(65 * time.Second); !n.shelves[edge].HasAll(backup) {
			t.Errorf("with %d volumes on the edge, a backup that has all is behind", kept)
		}
		n.replaceDisk(backup)
		n.give(backup, uint64(65-kept), 65)
		if n.run(65 * time.Second); n.shelves[edge].HasAll(backup) {
			t.Errorf("a backup with %d of 64 volumes is caught up", kept)
		}
	}
}

func TestTheBackupOfAnEdgeWithRoomForOnlySomeEventsKeepsItsFolder(t *testing.T) {
	for _, after := range []time.Duration{0, time.Minute} {
		n := overflowing(t, 32)
		n.run(after)
		n.shelves[backup].Leave()
		for range 10 {
			n.run(200 * time.Millisecond)
			if _, found := n.shelves[backup].OnlyCopy(); !found {
				t.Fatalf("a stop after %v lets the folder go", after)
			}
		}
	}
}

func TestAFormerBackupIsNeededWhileItAloneHasRecentEvents(t *testing.T) {
	n := overflowing(t, 32)
	s := n.shelves[edge]
	expect := func(when string, needed bool) {
		if n.run(65 * time.Second); slices.Contains(s.Awaited(), former) != needed {
			t.Errorf("%s, the edge awaits %v", when, s.Awaited())
		}
	}
	expect("while the backup has all", false)
	n.replaceDisk(backup)
	expect("after the backup's new disk", true)
	s.file(place{label{Volume: wire.Volume{First: 65, Next: 66, Rest: 66, At: unit.Time(65).Add(call.KeptEventsFor)}}, 65})
	expect("once the events are old", false)
}

func TestTwoNodesThatStopTogetherDoNotRelyOnEachOther(t *testing.T) {
	for _, stopping := range [][]unit.NodeID{{edge}, {backup}, {backup, edge}} {
		n := newTrio(0)
		n.give(edge, 1, 9)
		n.give(backup, 1, 9)
		n.shelves[edge].SetLogged(9)
		n.run(time.Second)
		for _, node := range stopping {
			n.shelves[node].Leave()
			n.run(time.Second)
		}
		kept := slices.ContainsFunc(stopping, func(node unit.NodeID) bool {
			_, found := n.shelves[node].OnlyCopy()
			return found
		})
		if kept != (len(stopping) == 2) {
			t.Errorf("after a stop of %v, a folder is kept: %t", stopping, kept)
		}
	}
}
