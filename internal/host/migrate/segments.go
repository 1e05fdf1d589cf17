package migrate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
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
	name, synced pieceName
	prevRun      uint32
	flags        uint16
	data         []byte
	from, to     int // It lies here in the bytes that were scanned.
}

// piecesIn yields every sound piece in some of a segment.
func piecesIn(part, marker []byte) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for from := 0; ; {
			skipped := bytes.Index(part[from:], marker)
			if from += skipped; skipped < 0 || len(part)-from < pieceOverhead {
				return
			}
			b := part[from:]
			end := pieceOverhead + int(le.Uint16(b[12:]))
			if end > len(b) || le.Uint32(b[8:]) != crc32.Checksum(b[12:end], castagnoli) {
				from++
				continue
			}
			if !yield(piece{
				name: pieceName{le.Uint32(b[16:]), le.Uint64(b[20:])}, synced: pieceName{le.Uint32(b[32:]), le.Uint64(b[36:])},
				prevRun: le.Uint32(b[28:]), flags: le.Uint16(b[14:]), data: b[pieceOverhead:end], from: from, to: from + end,
			}) {
				return
			}
			from += end
		}
	}
}

// stretch is pieces of one run that follow each other, both in the log and in a segment. Only the first can be a Base or a Trim.
type stretch struct {
	path     string
	marker   [8]byte
	from, to int

	first    pieceName
	prevRun  uint32 // These two are the first piece's.
	flags    uint16
	last     uint64
	frameEnd uint64 // This is its last piece that ends a frame, or zero.
}

func (s *stretch) leadsTo(p *piece) bool {
	return p.name == pieceName{s.first.run, s.last + 1} && p.prevRun == s.first.run && p.flags&(pieceBase|pieceTrim) == 0
}

// pieces is where every sound piece of a log is, those of trimmed frames and torn ends too.
type pieces struct {
	stretches []stretch
	run       uint32    // This is the newest run.
	synced    pieceName // That run called everything up to this piece synced.
}

// oldLog is a log whose frames are still on the disk.
type oldLog struct {
	damaged bool
	chain   []stretch
}

func findLog(log string) (*oldLog, error) {
	paths, err := listSegments(log)
	if err != nil {
		return nil, err
	}
	var all pieces
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if !summed(file, 28) || int(le.Uint32(file[24:])) != len(file) {
			return &oldLog{damaged: true}, nil
		}
		all.scan(path, file)
	}
	chain, whole := all.longestChain()
	if len(chain) > 0 {
		return &oldLog{chain: chain}, nil
	}
	setAside, err := exists(log + damagedSuffix)
	return &oldLog{damaged: setAside || !whole}, err
}

func (all *pieces) scan(path string, file []byte) {
	var s *stretch
	marker := file[16:24]
	for p := range piecesIn(file[segmentOverhead:], marker) {
		if p.name.run > all.run || p.name.run == all.run && p.synced.seq > all.synced.seq {
			all.run, all.synced = p.name.run, p.synced
		}
		if p.name.seq == 0 { // It is a seal.
			continue
		}
		if s == nil || !s.leadsTo(&p) {
			all.stretches = append(all.stretches, stretch{path: path, marker: [8]byte(marker), from: segmentOverhead + p.from, first: p.name, prevRun: p.prevRun, flags: p.flags})
			s = &all.stretches[len(all.stretches)-1]
		}
		if s.last, s.to = p.name.seq, segmentOverhead+p.to; p.flags&pieceMore == 0 {
			s.frameEnd = s.last
		}
	}
}

// longestChain may break off after the last piece that was called synced, which is a torn end. An earlier gap is damage.
func (all *pieces) longestChain() (chain []stretch, whole bool) {
	ends := []pieceName{all.synced}
	for _, s := range all.stretches {
		if s.first.run == all.run && s.frameEnd > all.synced.seq {
			ends = append(ends, pieceName{all.run, s.frameEnd})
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
func (all *pieces) chainTo(name pieceName) (chain []stretch, whole bool) {
	for trimmed := false; name.seq != 0; {
		i := slices.IndexFunc(all.stretches, func(s stretch) bool { return s.first.run == name.run && s.first.seq <= name.seq && name.seq <= s.last })
		if i < 0 {
			return nil, false
		}
		s := all.stretches[i]
		s.last = name.seq
		chain, trimmed = append(chain, s), trimmed || s.flags&pieceTrim != 0
		if trimmed && s.flags&pieceBase != 0 {
			break
		}
		name = pieceName{s.prevRun, s.first.seq - 1}
	}
	slices.Reverse(chain)
	return chain, true
}

func (s *stretch) read() ([]byte, error) {
	f, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	part := make([]byte, s.to-s.from)
	_, err = f.ReadAt(part, int64(s.from))
	return part, err
}

// each reads the frames in turn, until there is an error.
func (l *oldLog) each(visit func(disk.Frame) error) error {
	var f disk.Frame
	for _, s := range l.chain {
		part, err := s.read()
		if err != nil {
			return err
		}
		next := s.first
		for p := range piecesIn(part, s.marker[:]) {
			if p.name != next || next.seq > s.last {
				continue
			}
			next.seq++
			f = disk.Frame{Base: f.Base || p.flags&pieceBase != 0, Trim: p.flags&pieceTrim != 0, Data: append(f.Data, p.data...)}
			if p.flags&pieceMore != 0 {
				continue
			}
			if err := visit(f); err != nil {
				return err
			}
			f = disk.Frame{}
		}
		if next.seq <= s.last {
			return fmt.Errorf("%s no longer reads as it did", s.path)
		}
	}
	return nil
}

func (l *oldLog) contents() (disk.Contents, error) {
	all := disk.Contents{Damaged: l.damaged}
	err := l.each(func(f disk.Frame) error {
		all.Frames = append(all.Frames, f)
		return nil
	})
	return all, err
}

func readLog(log string) (disk.Contents, error) {
	found, err := findLog(log)
	if err != nil {
		return disk.Contents{}, err
	}
	return found.contents()
}
