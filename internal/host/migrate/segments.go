package migrate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"headroom/internal/core/disk"
)

// This file reads logs whose segments are of format 1. Unlike package wal, it writes nothing.
// Headers and pieces are laid out as wal/format.go describes.

const (
	oldSegments     = 1
	segmentOverhead = 32
	pieceOverhead   = 48
	damagedSuffix   = ".damaged"

	pieceBase, pieceTrim, pieceMore = 1, 2, 4
)

// The kinds of log that the earlier releases had. Their boot marks use the same numbers.
const (
	edgeKind    disk.Kind = 1
	planKind    disk.Kind = 2
	replicaKind disk.Kind = 3
	backupKind  disk.Kind = 4
	tipKind     disk.Kind = 5

	// Only the boot mark has these.
	witnessKind  disk.Kind = 10
	unsyncedKind disk.Kind = 11
)

var (
	kindsByName = map[string]disk.Kind{"edge": edgeKind, "plan": planKind, "replica": replicaKind, "backup": backupKind, "tip": tipKind}

	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// listLogs returns the folder of each log. That of a log which was set aside as damaged may not exist.
func listLogs(dir string) (map[disk.LogID]string, error) {
	entries, err := os.ReadDir(dir)
	logs := map[disk.LogID]string{}
	for _, e := range entries {
		name := strings.TrimSuffix(e.Name(), damagedSuffix)
		kind, number, _ := strings.Cut(name, "-")
		if n, err := strconv.ParseUint(number, 10, 32); err == nil && kindsByName[kind] != 0 {
			logs[disk.LogID{Kind: kindsByName[kind], N: uint32(n)}] = filepath.Join(dir, name)
		}
	}
	return logs, unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func exists(path string) (bool, error) {
	_, err := os.Lstat(path)
	return err == nil, unlessMissing(err)
}

func listSegments(log string) (paths []string, _ error) {
	entries, err := os.ReadDir(log)
	for _, e := range entries {
		number, named := strings.CutSuffix(e.Name(), ".seg")
		if _, err := strconv.ParseUint(number, 10, 64); named && err == nil {
			paths = append(paths, filepath.Join(log, e.Name()))
		}
	}
	return paths, unlessMissing(err)
}

func summed(b []byte, n int) bool {
	return len(b) >= n+4 && le.Uint32(b[n:]) == crc32.Checksum(b[:n], castagnoli)
}

// formatOf returns zero for a segment whose header cannot be read. What that means is for the log's reader to say.
func formatOf(path string) uint32 {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	header := make([]byte, segmentOverhead)
	if _, err := io.ReadFull(f, header); err != nil || !summed(header, 12) {
		return 0
	}
	return le.Uint32(header[8:])
}

type pieceName struct {
	run uint32
	seq uint64
}

type piece struct {
	prevRun uint32
	flags   uint16
	data    []byte
}

// pieces is every sound piece in a log's segments, those of trimmed frames and torn ends too.
type pieces struct {
	byName map[pieceName]piece
	run    uint32    // This is the newest run.
	synced pieceName // That run called everything up to this piece synced.
}

func readLog(log string) (disk.Contents, error) {
	paths, err := listSegments(log)
	if err != nil {
		return disk.Contents{}, err
	}
	all := pieces{byName: map[pieceName]piece{}}
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return disk.Contents{}, err
		}
		if !summed(file, 28) || int(le.Uint32(file[24:])) != len(file) {
			return disk.Contents{Damaged: true}, nil
		}
		all.scan(file[segmentOverhead:], file[16:24])
	}
	chain, whole := all.longestChain()
	if len(chain) > 0 {
		return disk.Contents{Frames: framesOf(chain)}, nil
	}
	setAside, err := exists(log + damagedSuffix)
	return disk.Contents{Damaged: setAside || !whole}, err
}

func (all *pieces) scan(rest, marker []byte) {
	for {
		at := bytes.Index(rest, marker)
		if at < 0 || len(rest)-at < pieceOverhead {
			return
		}
		b := rest[at:]
		end := pieceOverhead + int(le.Uint16(b[12:]))
		if end > len(b) || le.Uint32(b[8:]) != crc32.Checksum(b[12:end], castagnoli) {
			rest = b[1:]
			continue
		}
		name, synced := pieceName{le.Uint32(b[16:]), le.Uint64(b[20:])}, pieceName{le.Uint32(b[32:]), le.Uint64(b[36:])}
		if name.run > all.run || name.run == all.run && synced.seq > all.synced.seq {
			all.run, all.synced = name.run, synced
		}
		all.byName[name], rest = piece{prevRun: le.Uint32(b[28:]), flags: le.Uint16(b[14:]), data: b[pieceOverhead:end:end]}, b[end:]
	}
}

// longestChain may break off after the last piece that was called synced, which is a torn end. An earlier gap is damage.
func (all *pieces) longestChain() (chain []piece, whole bool) {
	ends := []pieceName{all.synced}
	for name, p := range all.byName {
		if name.run == all.run && name.seq > all.synced.seq && p.flags&pieceMore == 0 {
			ends = append(ends, name)
		}
	}
	slices.SortFunc(ends, func(a, b pieceName) int { return cmp.Compare(b.seq, a.seq) })
	for _, end := range ends {
		if chain, whole = all.chainTo(end); whole {
			break
		}
	}
	return chain, whole
}

// chainTo goes back from a piece to the last Base that a Trim completed.
func (all *pieces) chainTo(name pieceName) (chain []piece, whole bool) {
	for trimmed := false; name.seq != 0; {
		p, found := all.byName[name]
		if !found {
			return nil, false
		}
		chain, trimmed = append(chain, p), trimmed || p.flags&pieceTrim != 0
		if trimmed && p.flags&pieceBase != 0 {
			break
		}
		name = pieceName{p.prevRun, name.seq - 1}
	}
	slices.Reverse(chain)
	return chain, true
}

func framesOf(chain []piece) (frames []disk.Frame) {
	more := false
	for _, p := range chain {
		if !more {
			frames = append(frames, disk.Frame{Base: p.flags&pieceBase != 0})
		}
		f := &frames[len(frames)-1] // It gets a copy, so that the files do not stay in memory.
		f.Data, f.Trim, more = append(f.Data, p.data...), p.flags&pieceTrim != 0, p.flags&pieceMore != 0
	}
	return frames
}
