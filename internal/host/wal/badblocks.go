package wal

import (
	"errors"
	"slices"
	"syscall"
)

// A start cannot tell a bad block from an error that passes, so it gives up no block that may have a piece of the log.
// But most of a log's files hold nothing. If the rest shows that a block is one of those, it is written over, which
// also has a drive put a spare sector in its place.

// mostBadBlocks bounds the search of a file, since a drive may take seconds for each.
const mostBadBlocks = 64

// holedFS reads a block that fails as zeros, and notes where that is.
type holedFS struct {
	fileSystem
	holes map[string][]int // Each file's are given by their offsets.
}

func (fs holedFS) ReadFile(path string, into []byte) ([]byte, error) {
	delete(fs.holes, path)
	content, err := fs.fileSystem.ReadFile(path, into)
	if !errors.Is(err, syscall.EIO) {
		return content, err
	}
	for content = nil; ; {
		block, err := fs.ReadBlock(path, len(content))
		if errors.Is(err, syscall.EIO) && len(fs.holes[path]) < mostBadBlocks {
			fs.holes[path], block, err = append(fs.holes[path], len(content)), zeros[:blockSize], nil
		}
		if content = append(content, block...); err != nil || len(block) < blockSize {
			return content, err
		}
	}
}

func (fs holedFS) ReadHead(path string, bytes int) ([]byte, error) {
	content, err := fs.ReadFile(path, nil)
	return content[:min(bytes, len(content))], err
}

// clearBadBlocks writes over a log's unreadable blocks if it needs none of them, and returns how many they were.
func clearBadBlocks(fsys fileSystem, dir string) (cleared int) {
	fs := holedFS{fsys, map[string][]int{}}
	w := newWriter(fs, dir)
	defer w.close()
	h, chain, _ := w.pool.readChain(&reader{fs: fs}) // The caller has the error that matters.
	if h == nil || h.goesBeyond(chain) || slices.ContainsFunc(w.pool.spares, func(s *segment) bool { return s.mayNeed(fs.holes[s.path], chain) }) {
		return 0
	}
	for path, holes := range fs.holes {
		for _, at := range holes {
			if clearBlock(fsys, path, at) != nil {
				return 0
			}
			cleared++
		}
	}
	return cleared
}

func clearBlock(fsys fileSystem, path string, at int) error {
	f, err := fsys.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Save(span{zeros[:blockSize], at}, span{}), f.Close())
}

// goesBeyond reports whether some piece may follow a chain's last. The rest of its frame could be anywhere.
func (h *history) goesBeyond(chain []*found) bool {
	var last pieceName
	if len(chain) > 0 {
		last = chain[len(chain)-1].name
	}
	for run := last.run; run <= h.run; run++ {
		if h.find(pieceName{run, last.seq + 1}) != nil {
			return true
		}
	}
	return false
}

// mayNeed reports whether one of a segment's blocks has its header, a piece of the chain, or a place where the next piece
// could be. That goes straight after the last, or else begins a spare segment.
func (s *segment) mayNeed(blocks []int, chain []*found) bool {
	touches := func(from, to int) bool {
		return slices.ContainsFunc(blocks, func(at int) bool { return at < to && from < at+blockSize })
	}
	head := blockSize + maxPiece
	for i, f := range chain {
		if f.segment != s {
			continue
		}
		end := int(f.offset) + pieceOverhead + int(f.length)
		if i == len(chain)-1 {
			end += maxPiece
		}
		if head = segmentOverhead; touches(int(f.offset), end) {
			return true
		}
	}
	return touches(0, head)
}
