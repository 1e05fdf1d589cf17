package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"headroom/internal/core/disk"
)

// The journal is one file of two lanes, each a ring of blocks. A commit takes the same whole blocks of both lanes, so it
// never writes to a block that is still needed, and either lane is enough. A block is:
//
//	 0  checksum of the rest, up to the end of its records
//	 4  length of its records u16, format version u16
//	 8  serial number of its commit u64; each try has its own, and they only rise
//	16  that of the oldest commit whose writes may be nowhere else u64
//	24  that of the last commit that succeeded u64
//	32  the logs that this last one wrote to u64, as a logSet
//	40  how many blocks it had u16
//	42  this block's place in its commit u16
//	44  records
//
// A record is some bytes for a file:
//
//	0  1 if they are to be written twice, or else 0
//	1  length of the path u8, and of the bytes u16
//	4  their offset in the file u32
//	8  the path within the logs' folder, and then the bytes
const (
	journalDir  = "journal"
	journalFile = "ring"

	ringVersion    = 1
	ringOverhead   = 44
	recordOverhead = 8

	lanes = 2

	// ringBlocks is the length of a lane, 4 MiB. It sets how many commits share a checkpoint.
	ringBlocks = 1024
)

// serial names one try at a commit.
type serial uint64

// logSet has a bit for each of some logs. Only two replicas may share one, or two copies, so that losing a commit which had
// one sync costs no log that asks for two.
type logSet uint64

const (
	allLogs = ^logSet(0)

	loneBits    = 3 // The edge, the plan and the hosting log have one each.
	replicaBits = 16
	copyBits    = 64 - loneBits - replicaBits
)

// logOf returns the set of a log's folder, which is given by its name.
func logOf(name string) logSet {
	kind, number, _ := strings.Cut(name, "-")
	n, _ := strconv.ParseUint(number, 10, 32)
	switch kind {
	case kindNames[disk.Edge]:
		return 1 << 0
	case kindNames[disk.Plan]:
		return 1 << 1
	case kindNames[disk.Hosting]:
		return 1 << 2
	case kindNames[disk.Replica]:
		return 1 << (loneBits + n%replicaBits)
	case kindNames[disk.Backup]:
		return 1 << (loneBits + replicaBits + 2*n%copyBits)
	}
	return 1 << (loneBits + replicaBits + (2*n+1)%copyBits)
}

// link is what a commit says of the one before it, so that a start knows what it lacks if that one is lost.
type link struct {
	serial serial
	logs   logSet
	blocks int
}

// block is the head of a block.
type block struct {
	serial, oldest serial
	previous       link
	index          int
}

// record is a write to a file of a log.
type record struct {
	path string // It is within the logs' folder.
	span
	twice bool
}

func (r record) log() logSet { return logOf(filepath.Dir(r.path)) }

// pack appends blocks that hold the records, one at least. Their heads have only their lengths.
func pack(b []byte, records []record) []byte {
	used := 0
	turn := func() { b, used = append(b, zeros[:blockSize]...), ringOverhead }
	turn()
	for _, r := range records {
		for len(r.data) > 0 {
			if used+recordOverhead+len(r.path) >= blockSize {
				turn()
			}
			last := b[len(b)-blockSize:]
			if r.twice {
				last[used] = 1
			}
			at := used + recordOverhead + copy(last[used+recordOverhead:], r.path)
			n := copy(last[at:], r.data)
			last[used+1] = byte(len(r.path))
			le.PutUint16(last[used+2:], uint16(n))
			le.PutUint32(last[used+4:], uint32(r.offset))
			used, r.span = at+n, r.cut(r.offset+n, r.end())
			le.PutUint16(last[4:], uint16(used-ringOverhead))
		}
	}
	return b
}

// stamp completes the heads of packed blocks.
func (h block) stamp(blocks []byte) {
	for b := range slices.Chunk(blocks, blockSize) {
		le.PutUint16(b[6:], ringVersion)
		le.PutUint64(b[8:], uint64(h.serial))
		le.PutUint64(b[16:], uint64(h.oldest))
		le.PutUint64(b[24:], uint64(h.previous.serial))
		le.PutUint64(b[32:], uint64(h.previous.logs))
		le.PutUint16(b[40:], uint16(h.previous.blocks))
		le.PutUint16(b[42:], uint16(h.index))
		le.PutUint32(b, checksum(b[4:ringOverhead+le.Uint16(b[4:])]))
		h.index++
	}
}

var errNoBlock = errors.New("not a block of the journal")

func parseBlock(b []byte) (block, error) {
	end := ringOverhead + int(le.Uint16(b[4:]))
	if end > blockSize || le.Uint32(b) != checksum(b[4:end]) {
		return block{}, errNoBlock
	}
	if version := le.Uint16(b[6:]); version != ringVersion {
		return block{}, fmt.Errorf("the journal was %w (%d; this release reads %d)", ErrFormat, version, ringVersion)
	}
	return block{
		serial:   serial(le.Uint64(b[8:])),
		oldest:   serial(le.Uint64(b[16:])),
		previous: link{serial(le.Uint64(b[24:])), logSet(le.Uint64(b[32:])), int(le.Uint16(b[40:]))},
		index:    int(le.Uint16(b[42:])),
	}, nil
}

// recordsOf reads a sound block.
func recordsOf(b []byte) (records []record) {
	for b = b[ringOverhead:][:le.Uint16(b[4:])]; len(b) > 0; {
		at := recordOverhead + int(b[1])
		end := at + int(le.Uint16(b[2:]))
		records = append(records, record{string(b[recordOverhead:at]), span{b[at:end:end], int(le.Uint32(b[4:]))}, b[0] == 1})
		b = b[end:]
	}
	return records
}

// ring is the journal's file, and where its commits lie. Places count blocks, and go on rising from one lap to the next.
type ring struct {
	file   file
	blocks int // A lane has so many.

	tried  serial
	last   link
	proven serial // A start finds this commit or a later one, even if the last is dropped. Zero means none.
	next   int    // The next try goes here.
	synced int    // The last commit ends here.
	kept   point  // The last commit says that nothing before this is needed.
}

// point is a moment between two commits.
type point struct {
	serial serial // No later commit has a lower one.
	place  int
}

func (r *ring) now() point { return point{r.tried + 1, r.synced} }

// place returns where so many blocks go, unless that would leave fewer than spare.
func (r *ring) place(blocks, spare int) (at int, fits bool) {
	for _, at := range []int{r.next, r.synced} { // Failed tries give their room back when it is needed.
		if left := r.blocks - at%r.blocks; blocks > left {
			at += left
		}
		if at+blocks+spare <= r.kept.place+r.blocks {
			return at, true
		}
	}
	return 0, false
}

func (r *ring) inLane(lane int, blocks []byte, at int) span {
	return span{blocks, (lane*r.blocks + at%r.blocks) * blockSize}
}

// write makes one try at a commit. With apart, each lane has a sync of its own.
func (r *ring) write(blocks []byte, at int, logs logSet, oldest point, apart bool) error {
	r.tried++
	r.next = at + len(blocks)/blockSize
	block{serial: r.tried, oldest: oldest.serial, previous: r.last}.stamp(blocks)
	save := r.file.Save
	if apart {
		save = r.file.SaveEach
	}
	if err := save(r.inLane(0, blocks, at), r.inLane(1, blocks, at)); err != nil {
		return err
	}
	r.proven = r.last.serial
	r.last, r.synced, r.kept = link{r.tried, logs, len(blocks) / blockSize}, r.next, oldest
	return nil
}

func ringPath(dir string) string { return filepath.Join(dir, journalDir, journalFile) }

// createRing gives the file its name only once it has a commit, so one without any is always damaged.
func createRing(fs fileSystem, dir string, blocks int, rest func()) (*ring, error) {
	path := ringPath(dir)
	if err := makeDir(fs, filepath.Dir(path)); err != nil {
		return nil, err
	}
	first, err := createTally(fs, dir)
	if err != nil {
		return nil, err
	}
	r := &ring{blocks: blocks, tried: first}
	r.file, err = createWhole(fs, path, func(f file) error {
		r.file = f
		if err := fillWithZeros(f, 0, lanes*blocks*blockSize, rest); err != nil {
			return err
		}
		return r.write(pack(nil, nil), 0, 0, r.now(), true)
	})
	return r, err
}
