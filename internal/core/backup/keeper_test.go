package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestACopyIsCompleteOnlyOnceItsTrimIsSynced(t *testing.T) {
	w := newWorld(t, first)
	w.append(disk.Frame{Base: true})
	if w.run(2 * time.Second); w.shipper.Complete() || !w.shipper.NeedsTrim() {
		t.Fatal("a base alone counts as a whole copy")
	}
	w.hosts[first].stalled = true
	w.append(disk.Frame{Trim: true})
	if w.run(time.Second); w.shipper.Complete() {
		t.Fatal("a copy that a power loss would undo counts as complete")
	}
	w.hosts[first].stalled = false
	if w.run(time.Second); !w.shipper.Complete() {
		t.Fatal("a whole, synced copy does not count")
	}
}

func TestEachFrameIsSentAndSyncedAtOnce(t *testing.T) {
	w := backedUp(t, first)
	w.hosts[first].lazy = true
	for range 50 {
		due := w.end
		w.append(disk.Frame{})
		if w.step(); w.hosts[first].has() != w.end || w.hosts[first].durable() != due {
			t.Fatalf("frame %d has not arrived, or the one before is not synced", position(w.end))
		}
	}
}

func TestACloseNeverEndsAnIncompleteCopy(t *testing.T) {
	w := newWorld(t, first)
	w.run(time.Second)
	w.append(disk.Frame{Base: true})
	w.append(disk.Frame{})
	w.shipper.Finish()
	if w.run(time.Second); w.hosts[first].has() != (unit.Mark{}) {
		t.Errorf("the backup got frames up to %+v", w.hosts[first].has())
	}
}

func TestAWholeCopyStaysAndAbandonedRefillsTakeNoRoom(t *testing.T) {
	w := backedUp(t, first)
	whole, h := w.end, w.hosts[first]
	for range 20 {
		w.takeNumber()
		w.expectRestored(whole)
		w.begin(whole)
		w.append(disk.Frame{Base: true})
		w.append(disk.Frame{})
		if w.run(time.Second); h.has() != w.end {
			t.Fatalf("the refill has got to %+v of %+v", h.has(), w.end)
		}
	}
	if n := len(h.files[0].frames) + len(h.files[1].frames); n > 2*int(position(whole)) {
		t.Errorf("a log of %d frames takes %d at its backup", position(whole), n)
	}
	w.append(disk.Frame{Trim: true})
	if w.run(time.Second); h.durable() != w.end || !h.keeper.open(owner).back.empty() {
		t.Error("the new copy has not replaced the old one")
	}
}

func TestAWholeCopyStaysUntilTheNextIsSynced(t *testing.T) {
	w := backedUp(t, first)
	old, h := w.end, w.hosts[first]
	oldLog := h.keeper.open(owner).front.log
	h.stalled = true
	w.takeNumber()
	w.begin(w.end)
	w.restate(2)
	w.run(time.Second)
	w.takeNumber()
	w.expectRestored(w.end)
	w.begin(w.end)
	w.append(disk.Frame{Base: true})
	w.run(time.Second)
	if h.sync(oldLog); h.durable() != old {
		t.Errorf("a power loss would leave %+v, and not %+v", h.durable(), old)
	}
}

func TestASealShutsAnEarlierRunOutForGood(t *testing.T) {
	w := backedUp(t, first)
	sealed, earlier, h := w.end, w.shipper, w.hosts[first]
	w.takeNumber()
	w.run(time.Second)
	h.start()
	w.shipper = earlier
	w.append(disk.Frame{})
	w.restate(2)
	w.shipper.Finish()
	if w.run(5 * time.Second); h.has() != sealed || earlier.Secured() {
		t.Errorf("the copy that was sealed at %+v ends at %+v", sealed, h.has())
	}
}

func TestACopyThatIsBeingErasedIsNotSaidToBeWhole(t *testing.T) {
	w := newWorld(t, first)
	k := w.hosts[first].keeper
	one, two := unit.Mark{Incarnation: 1, Run: 1}.At(1), unit.Mark{Incarnation: 1, Run: 1}.At(2)
	k.Receive(w.now, owner, &wire.Ship{Parts: []wire.Part{{End: one, Frame: disk.Frame{Base: true, Trim: true}}, {End: two}}})
	k.Saved(Logs(owner)[0], 1)
	k.SetPlan(planWith())
	if k.Receive(w.now, owner, &wire.Discard{Has: one}); len(k.Former()) == 0 {
		t.Fatal("a copy went on a word about an earlier one")
	}
	k.Receive(w.now, owner, &wire.Discard{Has: two})
	k.SetPlan(planWith(first))
	for range 2 {
		k.Receive(w.now, owner, &wire.Ship{Confirm: true})
		if r := w.flights[len(w.flights)-1].message.(*wire.Receipt); r.SyncedWhole {
			t.Errorf("its receipt is %+v", r)
		}
		k.Saved(Logs(owner)[0], 1)
	}
}

// The disk syncs only when it is asked to, and takes up to 100 ms for that.
func TestAStreamThatFillsItsKeeperWaitsOnlyForTheDisk(t *testing.T) {
	w := backedUp(t, first)
	h := w.hosts[first]
	w.shipper.SetRoom(8 * maxUnsaved)
	w.size, h.lazy = maxUnsaved/8, true
	for range 40 {
		w.append(disk.Frame{})
	}
	for range 10 {
		h.stalled = true
		w.run(100*time.Millisecond - step)
		h.stalled = false
		w.step()
	}
	if h.has() != w.end {
		t.Errorf("after a second the copy ends at %d of %d", position(h.has()), position(w.end))
	}
}

func TestAFailedDiskHoldsLittleForAllItsCopiesTogether(t *testing.T) {
	const owners, self, shipment = 5, unit.NodeID(5), 128 << 10
	p := &plan.Plan{Stewards: make([]plan.Steward, 1), Nodes: make([]plan.Node, owners+1)}
	for id := range owners {
		p.Nodes[id].Backups = []unit.NodeID{self}
	}
	failed := &host{world: &world{}} // It is never told to sync.
	k, err := NewKeeper(self, p, failed, nil)
	if err != nil {
		t.Fatal(err)
	}
	var end unit.Mark
	data := make([]byte, shipment)
	for pos := range unit.Position(100) {
		next := unit.Mark{Incarnation: 1, Run: 1}.At(pos + 1)
		for id := range unit.NodeID(owners) {
			k.Receive(1, id, &wire.Ship{Prev: end, Parts: []wire.Part{{End: next, Frame: disk.Frame{Data: data}}}})
		}
		end = next
	}
	if held := len(failed.files[0].frames) * shipment; held < 16<<20 || held > 25<<20 {
		t.Errorf("%d bytes wait for the disk", held)
	}
}

func TestAnUnreadableCopyIsWaitedForUntilItIsReadOrReplaced(t *testing.T) {
	for name, mend := range map[string]func(*world, *file){
		"read": func(_ *world, f *file) { f.unreadable = false },
		"replaced": func(w *world, _ *file) {
			w.refill()
			w.takeNumber()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := backedUp(t, first)
			h := w.hosts[first]
			f := h.file(h.keeper.open(owner).front.log)
			f.unreadable = true
			h.start()
			w.takeNumber()
			w.expectAwaited(first)
			mend(w, f)
			w.expectRestored(w.end)
		})
	}
}

// refill ends a start, and sends the backups its whole log.
func (w *world) refill() {
	w.begin(w.end)
	w.restate(2)
	w.run(time.Second)
}

func TestBackupsThatCanReadNeitherLogAreRefilledOneAtATime(t *testing.T) {
	w := backedUp(t, first, second)
	w.takeNumber()
	w.refill()
	had := w.end
	for _, id := range w.shipper.Backups() {
		h := w.hosts[id]
		h.files[0].unreadable, h.files[1].unreadable = true, true
		h.start()
	}
	w.dark[second] = true
	if w.serve(7 * time.Second); w.hosts[first].durable() != had {
		t.Fatal("a copy was risked while the other backup was dark")
	}
	w.dark[second], w.hosts[first].stalled = false, true
	if w.serve(7 * time.Second); w.hosts[second].durable() != had {
		t.Fatal("both copies were risked at once")
	}
	w.hosts[first].stalled = false
	w.serve(7 * time.Second)
	w.run(time.Second)
	w.takeNumber()
	w.expectRestored(w.end)
}

// fullShipment is a whole log that leaves a shipment no room for the frames that follow it.
func fullShipment(end unit.Mark) []wire.Part {
	return []wire.Part{{End: end, Frame: disk.Frame{Base: true, Trim: true, Data: make([]byte, leastWindow)}}}
}

func TestOnlyAShipmentThatEndsTheLogShowsItsHead(t *testing.T) {
	w := backedUp(t, first)
	w.size = leastWindow / 8
	for range 100 {
		w.append(disk.Frame{})
	}
	to := w.shipper.targets[0]
	for to.backlog = (backlog{behind: true}); to.next <= position(w.end); {
		head := headShownBy(&wire.Ship{Parts: w.shipper.gather(to)})
		if ends := to.next > position(w.end); ends && head != w.end || !ends && head != (unit.Mark{}) {
			t.Fatalf("the shipment before frame %d shows the head %+v of %+v", to.next, head, w.end)
		}
	}
}

func TestAnUnreadableCopyOutlastsARefillThatHasNotCaughtUp(t *testing.T) {
	w := backedUp(t, first)
	h, early := w.hosts[first], w.end
	w.append(disk.Frame{})
	w.run(2 * time.Second)
	f := h.file(h.keeper.open(owner).front.log)
	f.unreadable = true
	h.start()
	h.keeper.Receive(0, owner, &wire.Ship{Number: early.Number, Prev: w.end})
	h.keeper.Receive(0, owner, &wire.Ship{Number: early.Number, Gap: true, Parts: fullShipment(early)})
	h.sync(h.keeper.open(owner).front.log)
	w.takeNumber()
	f.unreadable = false
	w.expectRestored(w.end)
}

func TestAnUnreadableCopyOutlastsTheRefillsOfARestartedEdge(t *testing.T) {
	w := backedUp(t, first)
	h, early := w.hosts[first], w.end
	w.append(disk.Frame{})
	w.run(2 * time.Second)
	f := h.file(h.keeper.open(owner).front.log)
	f.unreadable = true
	h.start()
	for range 2 {
		h.keeper.Receive(0, owner, &wire.Ship{Number: early.Number, Gap: true, Parts: fullShipment(early)})
		h.sync(h.keeper.open(owner).front.log)
	}
	w.takeNumber()
	f.unreadable = false
	w.expectRestored(w.end)
}

func TestARefillThatIsMeantForAnotherMachineGoesOverNoUnreadableCopy(t *testing.T) {
	w := backedUp(t, first)
	h := w.hosts[first]
	unread := map[disk.LogID]disk.Contents{}
	for _, log := range Logs(owner) {
		unread[log] = disk.Contents{Damaged: true, Unread: true}
	}
	for _, overwrite := range []bool{false, true} {
		k, err := NewKeeper(first, h.keeper.plan, h.keeper.env, unread)
		if err != nil {
			t.Fatal(err)
		}
		base := wire.Part{End: w.end, Frame: disk.Frame{Base: true, Data: w.dataAt(w.end)}}
		k.Receive(0, owner, &wire.Ship{Number: w.end.Number, Gap: true, Parts: []wire.Part{base}, Overwrite: overwrite})
		if written := k.open(owner).unsavedBytes() > 0; written != overwrite {
			t.Errorf("the edge allows it (%t), and a log is written over (%t)", overwrite, written)
		}
	}
}

func TestARefillGoesOverTheLesserOfTwoWholeCopies(t *testing.T) {
	for name, caughtUp := range map[string]bool{"behind": false, "caught up, but not synced": true} {
		t.Run(name, func(t *testing.T) {
			w := backedUp(t, first)
			h, early := w.hosts[first], w.end
			w.append(disk.Frame{})
			w.run(2 * time.Second)
			best := h.keeper.open(owner).front.log
			ship := func(gap bool, end unit.Mark, f disk.Frame) {
				f.Data = w.dataAt(end)
				h.keeper.Receive(0, owner, &wire.Ship{Number: early.Number, Prev: h.keeper.open(owner).front.end, Gap: gap, Parts: []wire.Part{{End: end, Frame: f}}})
			}
			ship(true, early, disk.Frame{Base: true, Trim: true})
			if h.sync(h.keeper.open(owner).front.log); caughtUp {
				ship(false, w.end, disk.Frame{})
			}
			ship(true, w.end, disk.Frame{Base: true})
			if h.sync(best); h.durable() != w.end {
				t.Errorf("a power loss would leave %+v, and not %+v", h.durable(), w.end)
			}
		})
	}
}

func TestARefillInSmallFramesDoesNotStopForALazySync(t *testing.T) {
	h := newWorld(t, first).hosts[first]
	c := h.keeper.open(owner)
	c.front.unsavedBytes = maxUnsaved/2 - 2 // The first frame's header takes it past that.
	for pos := range unit.Position(2) {
		h.keeper.take(c, &wire.Ship{Parts: []wire.Part{{End: unit.Mark{}.At(1 + pos), Frame: disk.Frame{Data: []byte{1}}}}})
	}
	if !h.file(c.front.log).frames[1].Prompt {
		t.Error("half of the room is full, and no sync is asked for")
	}
}
