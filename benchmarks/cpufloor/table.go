//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// These are as in the network and the ids of benchmarks/edge.
const (
	paths    = 16
	hops     = 4
	tier     = 8
	idBytes  = 36
	capacity = 500e9 // kbps
)

const (
	fileBytes = 32 << 20
	fillBytes = 4 << 10 // Larger writes make larger pages in the cache, each synced whole.
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type reservation struct {
	expires int64 // Unix nanoseconds
	kbps    uint32
	path    uint8
}

// route is a path's links, and their names as an answer shows them.
type route struct {
	links             [hops]int
	name, proto, json []byte
}

// table decides, and logs what it has decided.
type table struct {
	now     time.Time
	routes  [paths]route
	used    [hops * tier]int64
	live    map[[idBytes]byte]reservation
	unsaved []byte
	shown   []byte // It is reused for each encoded Reservation.
	file    *os.File
	end     int
}

func newTable(file string) *table {
	t := &table{live: map[[idBytes]byte]reservation{}, file: must(os.Create(file))}
	for range fileBytes / fillBytes {
		must(t.file.Write(make([]byte, fillBytes)))
	}
	check(t.file.Sync())
	for path := range t.routes {
		r, names := &t.routes[path], make([]string, hops)
		for hop := range hops {
			r.links[hop] = hop*tier + path*(2*hop+1)%tier
			names[hop] = fmt.Sprintf("link-%02d", r.links[hop])
			r.proto = appendBytes(r.proto, linksField, []byte(names[hop]))
		}
		r.name, r.json = fmt.Appendf(nil, "path-%02d", path), []byte(strings.Join(names, `","`))
	}
	return t
}

func (t *table) reserve(id, path []byte, kbps, seconds uint64) reservation {
	if old, repeated := t.live[[idBytes]byte(id)]; repeated {
		return old
	}
	r := reservation{t.now.UnixNano() + int64(seconds)*1e9, uint32(kbps), uint8(number(path[len("path-"):]))}
	for _, link := range t.routes[r.path].links {
		if t.used[link] += int64(kbps); t.used[link] > capacity {
			log.Fatal("a link is full")
		}
	}
	t.live[[idBytes]byte(id)] = r
	t.unsaved = append(append(t.unsaved, '+', r.path), id...)
	t.unsaved = bigEndian.AppendUint64(bigEndian.AppendUint32(t.unsaved, r.kbps), uint64(r.expires))
	return r
}

func (t *table) extend(id []byte, seconds uint64) reservation {
	r := t.live[[idBytes]byte(id)]
	r.expires = max(r.expires, t.now.UnixNano()+int64(seconds)*1e9)
	t.live[[idBytes]byte(id)] = r
	t.unsaved = bigEndian.AppendUint64(append(append(t.unsaved, '>'), id...), uint64(r.expires))
	return r
}

func (t *table) release(id []byte) {
	if r, live := t.live[[idBytes]byte(id)]; live {
		for _, link := range t.routes[r.path].links {
			t.used[link] -= int64(r.kbps)
		}
		delete(t.live, [idBytes]byte(id))
	}
	t.unsaved = append(append(t.unsaved, '-'), id...)
}

// commit writes round and round one file that is already filled.
func (t *table) commit() {
	if len(t.unsaved) == 0 {
		return
	}
	frame := bigEndian.AppendUint32(t.unsaved, crc32.Checksum(t.unsaved, castagnoli))
	if t.end+len(frame) > fileBytes {
		t.end = 0
	}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, t.file.Fd(), uintptr(unsafe.Pointer(&frame[0])), uintptr(len(frame)), uintptr(t.end), 0, 0)
	if errno == 0 {
		_, _, errno = syscall.RawSyscall(syscall.SYS_FDATASYNC, t.file.Fd(), 0, 0)
	}
	if errno != 0 {
		log.Fatal(errno)
	}
	t.end, t.unsaved = t.end+len(frame), frame[:0]
}
