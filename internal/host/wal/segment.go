package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	segmentSuffix    = ".seg"
	unfinishedSuffix = ".new"

	// fillStep is how many zeros are written at a time. Each takes new pages of the cache, and where a virtual
	// machine's host has yet to supply them, 128 KiB can hold the core for 3 ms.
	fillStep = 32 << 10
	// fillBatch is how many go to the disk at a time. Other files' syncs queue behind them.
	fillBatch = 4 * fillStep
)

var zeros [fillStep]byte

// segment is one file of a log. Its number says nothing of its place in the log.
type segment struct {
	path   string
	file   file
	marker marker
	size   int

	end  int    // The next piece goes here.
	last uint64 // None of the log's pieces in the segment has a higher number.

	mirrored bool // Its slots are in use.
	mirror
}

func segmentName(number uint64) string { return fmt.Sprintf("%06d%s", number, segmentSuffix) }

func segmentNumber(name string) (uint64, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return n, err == nil && name == segmentName(n)
}

// begin empties the segment.
func (s *segment) begin(mirrored bool) {
	s.end, s.last, s.mirrored, s.tail = blockSize, 0, mirrored, nil
}

// room always leaves space for a seal.
func (s *segment) room() int { return s.limit(s.mirrored) - s.end - pieceOverhead }

// roomIfEmpty is what room would be after begin.
func (s *segment) roomIfEmpty(mirrored bool) int {
	return s.limit(mirrored) - blockSize - pieceOverhead
}

func (s *segment) sync() error { return s.file.Save(span{}, span{}) }

// close ignores errors: all that matters was synced before.
func (s *segment) close() { _ = s.file.Close() }

// createSegment gives the file its name only once it is whole, so a bad header is always damage.
func createSegment(fs fileSystem, path string, size int, rest func()) (_ *segment, err error) {
	s := &segment{path: path, size: size}
	_, _ = rand.Read(s.marker[:]) // It never fails.
	if s.file, err = createWhole(fs, path, func(f file) error { return s.fill(f, rest) }); err != nil {
		return nil, err
	}
	return s, nil
}

// createWhole makes a file that has its name only once fill has written and synced it.
func createWhole(fs fileSystem, path string, fill func(file) error) (file, error) {
	unfinished := path + unfinishedSuffix
	f, err := fs.Create(unfinished)
	if err != nil {
		return nil, err
	}
	if err = fill(f); err == nil {
		err = fs.Rename(unfinished, path)
	}
	if err == nil {
		err = fs.SyncDir(filepath.Dir(path))
	}
	if err != nil {
		_ = f.Close() // It is given up.
		return nil, errors.Join(err, fs.RemoveAll(unfinished), fs.RemoveAll(path))
	}
	return f, nil
}

// fill saves the header twice. A drive may drop one sync, and a file with no header would pass for a damaged part of the log.
func (s *segment) fill(f file, rest func()) error {
	if err := fillWithZeros(f, segmentOverhead, s.size, rest); err != nil {
		return err
	}
	blank := new(piece) // This seal says nothing, but gives the marker if the header's block is lost.
	header, seal := span{data: segmentHeader(formatVersion, s.marker, s.size)}, span{blank.appendTo(nil, s.marker), blockSize}
	if err := f.Save(header, seal); err != nil {
		return err
	}
	return f.Save(header, seal)
}

// fillWithZeros writes all of a file but its first few bytes, and calls rest between the steps.
func fillWithZeros(f file, skip, size int, rest func()) error {
	for at := 0; at < size; at += fillStep {
		if at > 0 && at%fillBatch == 0 {
			f.WriteOut()
		}
		if at > 0 {
			rest()
		}
		from := max(at, skip)
		if err := f.Put(span{zeros[:min(at+fillStep, size)-from], from}); err != nil {
			return err
		}
	}
	return nil
}

func openSegment(r *reader, path string) (*segment, []byte, error) {
	content, err := r.read(path)
	if err != nil {
		return nil, nil, err
	}
	m, err := parseSegmentHeader(content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	f, err := r.fs.Open(path)
	if err != nil {
		return nil, nil, err
	}
	return &segment{path: path, file: f, marker: m, size: len(content)}, content, nil
}
