package world

import (
	"bytes"
	"cmp"
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/invariant"
)

// Health is how a disk treats writes.
type Health uint8

// The states of a disk.
const (
	Healthy Health = iota
	Stalled        // takes writes and syncs none, so a crash may keep some
	Full           // takes no writes, so a crash keeps none of them
)

// Disk is a machine's data folder.
type Disk struct {
	machine *Machine
	logs    []*log  // sorted by id
	commit  *commit // It is nil unless the journal is making one.
	health  Health
	origin  disk.Origin
	binding bool // The process has asked for the disk to be bound, and the stamp is not yet saved.
	// PutBack is an operator's word that the disk is old. It stands until the disk is bound again.
	PutBack     bool
	declaration disk.Finding // It names that word, from the first start that finds it.
}

// log is one log. Its frames are never modified in place, so images can share them.
type log struct {
	id      disk.LogID
	saved   []disk.Frame
	pending []disk.Frame
	lent    [][]byte // the data of pending, in the writer's own memory
	taken   int      // how many of pending have reached the disk's cache
	syncing bool
	prompt  bool // a lazy log has a frame that must be synced at once
	round   int  // counts the lazy syncs that a prompt one has replaced
	damaged bool
	unread  bool // reads of it fail, until a trim has replaced what they failed on
	retired bool // replaced at a crash, so that a sync still in flight does nothing
}

func (l *log) last() (f disk.Frame) {
	if n := len(l.pending); n > 0 {
		return l.pending[n-1]
	}
	if n := len(l.saved); n > 0 {
		return l.saved[n-1]
	}
	return f
}

func compareIDs(a, b disk.LogID) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.N, b.N))
}

func (d *Disk) find(id disk.LogID) (int, bool) {
	return slices.BinarySearchFunc(d.logs, id, func(l *log, id disk.LogID) int { return compareIDs(l.id, id) })
}

func (d *Disk) open(id disk.LogID) *log {
	i, found := d.find(id)
	if !found {
		d.logs = slices.Insert(d.logs, i, &log{id: id})
	}
	return d.logs[i]
}

func (d *Disk) write(id disk.LogID, f disk.Frame) {
	l := d.open(id)
	if d.machine.world.Forgetful {
		f = disk.Frame{Prompt: f.Prompt}
	}
	l.lent, f = append(l.lent, f.Data), f.Kept()
	if a := d.machine.world.Auditor; a != nil {
		a.Wrote(d.machine, id, l.last(), f)
	}
	l.pending = append(l.pending, f)
	if f.Prompt && !l.prompt && l.syncing { // The lazy sync that is pending comes too late.
		l.syncing, l.round = false, l.round+1
	}
	l.prompt = l.prompt || f.Prompt
	d.startSync(l)
}

func (d *Disk) startSync(l *log) {
	if d.machine.world.Journal {
		d.startCommit()
		return
	}
	if d.health != Full {
		l.taken = len(l.pending)
	}
	if l.syncing || len(l.pending) == 0 || d.health != Healthy {
		return
	}
	w := d.machine.world
	l.syncing = true
	takes, frames := w.Sync, len(l.pending)
	if l.id.Kind.Lazy() {
		if frames = lazySync(l.round); !l.prompt {
			takes = w.BackupSync
		}
	}
	w.queue.push(w.now+takes.Draw(w.Rand), event{syncEvent, d.machine, input{log: l, count: frames}})
}

// lazySync is the count of a sync that covers whatever has been written when it ends.
func lazySync(round int) int { return -1 - round }

func (d *Disk) finishSync(l *log, frames int) {
	if lazy := l.id.Kind.Lazy(); lazy && frames != lazySync(l.round) {
		return
	} else if lazy {
		frames = len(l.pending)
	}
	l.syncing = false
	if l.retired || d.health != Healthy {
		return
	}
	d.persist(l, frames)
	l.prompt = false
	d.startSync(l)
	d.machine.give(&input{log: l, count: frames})
}

func (d *Disk) persist(l *log, frames int) {
	w, held := d.machine.world, l.saved
	for i, data := range l.lent[:frames] {
		invariant.Check(bytes.Equal(data, l.pending[i].Data), "no frame changes before it is saved")
	}
	l.lent = slices.Delete(l.lent, 0, frames)
	if !w.Forgetful {
		l.saved = appendFrames(l.saved, l.pending[:frames])
	}
	if w.Auditor != nil && frames > 0 {
		w.Auditor.Synced(d.machine, l.id, held, l.pending[:frames])
	}
	l.unread = l.unread && !slices.ContainsFunc(l.pending[:frames], func(f disk.Frame) bool { return f.Trim })
	l.pending = slices.Delete(l.pending, 0, frames)
	l.taken -= frames
	l.damaged = l.damaged && frames == 0
}

// appendFrames adds frames to a log, and drops what each Trim among them lets go.
func appendFrames(to, frames []disk.Frame) []disk.Frame {
	for _, f := range frames {
		to = append(to, f)
		for i := len(to) - 1; f.Trim && i > 0; i-- {
			if to[i].Base {
				to = slices.Clone(to[i:])
				break
			}
		}
	}
	return to
}

func (d *Disk) read(id disk.LogID) disk.Contents {
	l := d.open(id)
	if l.unread {
		return failedRead
	}
	return disk.Contents{Frames: appendFrames(slices.Clone(l.saved), l.pending)}
}

// crash keeps, of each log's unsynced frames that reached the cache, as many as keep says.
func (d *Disk) crash(keep Keep) {
	d.binding, d.commit = false, nil
	for i, l := range d.logs {
		d.persist(l, keep(l.id, l.taken))
		l.retired = true
		d.logs[i] = &log{id: l.id, saved: l.saved, damaged: l.damaged, unread: l.unread}
	}
}

// contents is what a starting process finds. Damage is reported until the log has saved a frame again.
func (d *Disk) contents() map[disk.LogID]disk.Contents {
	logs := make(map[disk.LogID]disk.Contents, len(d.logs))
	for _, l := range d.logs {
		if l.unread && len(l.saved) > 0 && l.id.Kind.Lazy() {
			logs[l.id] = failedRead
		} else if l.damaged || len(l.saved) > 0 {
			logs[l.id] = disk.Contents{Frames: slices.Clone(l.saved), Damaged: l.damaged}
		}
	}
	return logs
}

// Binding is what a start would find out about the disk.
func (d *Disk) Binding() disk.Binding {
	if d.PutBack {
		d.declaration = cmp.Or(d.declaration, disk.Finding(1+d.machine.world.Steps))
		return disk.Binding{Origin: disk.PutBack, Why: "an operator has declared that the disk was put back", Declaration: d.declaration}
	}
	why := map[disk.Origin]string{disk.Touched: "the folder was written over in place", disk.Foreign: "the folder is a copy"}
	return disk.Binding{Origin: d.origin, Why: why[d.origin]}
}

// startBinding saves the stamp, which takes a sync of its own. The process is not told.
func (d *Disk) startBinding() {
	if w := d.machine.world; d.binding && d.health == Healthy {
		w.After(w.Sync.Draw(w.Rand), func() {
			if d.binding && d.health == Healthy {
				w.Logf("%v has bound its disk", d.machine)
				d.origin, d.binding, d.PutBack, d.declaration = disk.Own, false, false, 0
				if p, waits := d.machine.Process.(interface{ BindingSaved() }); waits {
					d.machine.Do(p.BindingSaved)
				}
			}
		})
	}
}

// Health is how the disk treats writes now.
func (d *Disk) Health() Health { return d.health }

// SetHealth breaks or mends the disk.
func (d *Disk) SetHealth(h Health) {
	d.health = h
	d.startBinding()
	for _, l := range d.logs {
		d.startSync(l)
	}
}

var failedRead = disk.Contents{Damaged: true, Unread: true}

// SetUnreadable makes the reads of a log fail, or succeed again. Of a start's reads, only those of copies fail.
func (d *Disk) SetUnreadable(id disk.LogID, fails bool) { d.open(id).unread = fails }

// Unreadable reports whether the reads of a log fail.
func (d *Disk) Unreadable(id disk.LogID) bool {
	i, found := d.find(id)
	return found && d.logs[i].unread
}

// Logs lists the logs that have synced frames.
func (d *Disk) Logs() []disk.LogID {
	var ids []disk.LogID
	for _, l := range d.logs {
		if len(l.saved) > 0 {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// Synced returns the synced frames of a log, which the caller must not modify.
func (d *Disk) Synced(id disk.LogID) []disk.Frame {
	if i, found := d.find(id); found {
		return d.logs[i].saved
	}
	return nil
}

// Unsynced counts the frames of a log that a crash might lose.
func (d *Disk) Unsynced(id disk.LogID) int {
	if i, found := d.find(id); found {
		return len(d.logs[i].pending)
	}
	return 0
}

// Corrupt makes a log unreadable. The machine must be down.
func (d *Disk) Corrupt(id disk.LogID) {
	l := d.open(id)
	l.saved, l.damaged = nil, true
}

// ZeroTail has the drive drop up to so many of a log's last syncs, second copies included, which looks as if they
// had never been written. It stops at the last compaction, and returns how many it took. The machine must be down.
func (d *Disk) ZeroTail(id disk.LogID, frames int) (taken int) {
	l := d.open(id)
	for ; taken < frames && len(l.saved) > 0 && !l.saved[len(l.saved)-1].Trim; taken++ {
		l.saved = slices.Clip(l.saved[:len(l.saved)-1])
	}
	return taken
}

// Wipe empties the disk. The machine must be down.
func (d *Disk) Wipe() { *d = Disk{machine: d.machine} }

// Image is the synced contents of a disk at one instant.
type Image struct {
	logs    []log
	origin  disk.Origin
	putBack bool // That word is a file in the folder.
}

// Founder reports whether the folder had never been started. A copy of such a folder is how
// every node is installed, so putting one back is the same as a rollback in place.
func (im *Image) Founder() bool { return im.origin == disk.Founder }

// Image copies the disk.
func (d *Disk) Image() *Image {
	im := &Image{origin: d.origin, putBack: d.PutBack}
	for _, l := range d.logs {
		im.logs = append(im.logs, log{id: l.id, saved: slices.Clip(l.saved), damaged: l.damaged})
	}
	return im
}

// RollBack puts an image in place block by block, as reverting or cloning a virtual machine does,
// so that the folder's identity is unchanged. The machine must be down.
func (d *Disk) RollBack(im *Image) {
	*d = Disk{machine: d.machine, origin: im.origin, PutBack: im.putBack}
	for _, l := range im.logs {
		d.logs = append(d.logs, &l)
	}
}

// Restore replaces the folder with a copy of an image, which the node can tell from the
// original. The machine must be down.
func (d *Disk) Restore(im *Image) { d.copyIn(im, disk.Foreign) }

// Overwrite is Restore for a copy over the files that are there, which only their ctimes show.
func (d *Disk) Overwrite(im *Image) { d.copyIn(im, disk.Touched) }

func (d *Disk) copyIn(im *Image, as disk.Origin) {
	if d.RollBack(im); !im.Founder() {
		d.origin = max(d.origin, as)
	}
}

// Install puts in logs that were written elsewhere, as if this machine had written them. It must be down.
func (d *Disk) Install(logs map[disk.LogID]disk.Contents) {
	d.Wipe()
	for id, contents := range logs {
		l := d.open(id)
		l.saved, l.damaged = contents.Frames, contents.Damaged
	}
}

// Damaged reports whether a log is corrupt, and has not been written afresh since.
func (d *Disk) Damaged(id disk.LogID) bool {
	i, found := d.find(id)
	return found && d.logs[i].damaged
}
