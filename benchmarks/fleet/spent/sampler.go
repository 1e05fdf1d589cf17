//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	samplePeriod = time.Second / 97 // This is in step with no timer.
	ringBytes    = 4 << 20          // This holds two minutes of one core. The kernel then adds no more.
)

// owner is whose time a sample is.
type owner string

const (
	node      owner = "node"
	generator owner = "generator"
	others    owner = "others" // These are the kernel's threads, interrupts of an idle core, and any tunnel.
)

// sampler has the kernel note what each core is doing, as perf_event_open(2) describes.
type sampler struct {
	events  []int
	rings   [][]byte
	symbols symbols
}

func newSampler() (*sampler, error) {
	list, err := os.Open("/proc/kallsyms")
	if err != nil {
		return nil, err
	}
	defer list.Close()
	s := &sampler{}
	if s.symbols, err = readSymbols(list); err != nil {
		return nil, err
	}
	attr := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_CPU_CLOCK, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})),
		Sample: uint64(samplePeriod), Sample_type: unix.PERF_SAMPLE_TID | unix.PERF_SAMPLE_CALLCHAIN,
		Bits: unix.PerfBitDisabled | unix.PerfBitExcludeCallchainUser,
	}
	for core := range runtime.NumCPU() {
		event, err := unix.PerfEventOpen(&attr, -1, core, -1, unix.PERF_FLAG_FD_CLOEXEC)
		if err != nil {
			return nil, fmt.Errorf("sampling core %d: %w", core, err)
		}
		ring, err := unix.Mmap(event, 0, os.Getpagesize()+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, fmt.Errorf("sampling core %d: %w", core, err)
		}
		s.events, s.rings = append(s.events, event), append(s.rings, ring)
	}
	return s, nil
}

func (s *sampler) start() (err error) {
	for _, event := range s.events {
		err = errors.Join(err, unix.IoctlSetInt(event, unix.PERF_EVENT_IOC_ENABLE, 0))
	}
	return err
}

// stop gives the time that the samples stand for.
func (s *sampler) stop(ownerOf func(pid int) owner) map[owner]map[activity]time.Duration {
	spent := map[owner]map[activity]time.Duration{node: {}, generator: {}, others: {}}
	for i, ring := range s.rings {
		_ = unix.IoctlSetInt(s.events[i], unix.PERF_EVENT_IOC_DISABLE, 0) // Later samples would not be read.
		head := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])).Data_head
		eachSample(ring[os.Getpagesize():][:head], func(pid int, stack []uint64) {
			// An idle core runs process 0, and so do the interrupts that wake it.
			if a := s.symbols.activityOf(stack); pid != 0 || a == network || a == disk {
				spent[ownerOf(pid)][a] += samplePeriod
			}
		})
	}
	return spent
}

// eachSample reads records that have a header, a process, a thread, and a stack after its length.
func eachSample(records []byte, visit func(pid int, stack []uint64)) {
	order := binary.NativeEndian
	for len(records) > 0 {
		record := records[:order.Uint16(records[6:])]
		records = records[len(record):]
		if order.Uint32(record) != unix.PERF_RECORD_SAMPLE {
			continue
		}
		stack := make([]uint64, order.Uint64(record[16:]))
		for i := range stack {
			stack[i] = order.Uint64(record[24+8*i:])
		}
		visit(int(order.Uint32(record[8:])), stack)
	}
}
