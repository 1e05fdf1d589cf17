//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	laneBytes = 4 << 20
	fillBytes = 4 << 10 // Larger writes make larger pages in the cache, each synced whole.
)

// store remembers what it has admitted, so that a run's read-back ends as an edge's would.
type store struct {
	links map[string][]string // by path
	syncs int                 // An edge in its place would wait for so many.

	mu   sync.Mutex
	live map[string]*v1.Reservation
	file *os.File
	end  int
}

func openStore(dir string, p *plan.Plan, self unit.NodeID) (*store, error) {
	s := &store{links: map[string][]string{}, live: map[string]*v1.Reservation{}, syncs: 1}
	if start.Distrust(p, self) == "" && !p.Nodes[self].SyncsOnce() {
		s.syncs = 2
	}
	for _, path := range p.Nodes[self].Paths {
		for _, link := range path.Links {
			s.links[path.Name] = append(s.links[path.Name], p.Links[link].Name)
		}
	}
	var err error
	s.file, err = os.Create(filepath.Join(dir, "bare.log"))
	for at := 0; err == nil && at < s.syncs*laneBytes; at += fillBytes {
		_, err = s.file.Write(make([]byte, fillBytes))
	}
	return s, errors.Join(err, s.file.Sync())
}

// apply also reports whether the answer must wait for a sync.
func (s *store) apply(op *v1.Operation) (_ *v1.Result, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch r := op.GetReserve(); {
	case r != nil:
		s.live[r.Id] = &v1.Reservation{
			Id: r.Id, Path: r.Path, Links: s.links[r.Path], Kbps: r.Kbps, Class: r.Class, Group: r.Group, Owner: r.Owner,
			ExpiresAt: timestamppb.New(time.Now().Add(r.Ttl.AsDuration())),
		}
		return &v1.Result{Result: &v1.Result_Admitted{Admitted: s.live[r.Id]}}, true
	case op.GetRelease() != nil:
		delete(s.live, op.GetRelease().Id)
		return &v1.Result{Result: &v1.Result_Released{Released: &v1.ReleaseResponse{}}}, true
	case s.live[op.GetExtend().GetId()] != nil:
		held := s.live[op.GetExtend().Id]
		held.ExpiresAt = timestamppb.New(time.Now().Add(op.GetExtend().GetTtl().AsDuration()))
		return &v1.Result{Result: &v1.Result_Admitted{Admitted: held}}, true
	case s.live[op.GetGet().GetId()] != nil:
		return &v1.Result{Result: &v1.Result_Reservation{Reservation: s.live[op.GetGet().Id]}}, false
	}
	return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(codes.NotFound)}}}, false
}

// save writes round and round a file that is already filled, once for each sync. It hides from Go's scheduler, which would wake two more threads.
func (s *store) save(records []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.end+len(records) > laneBytes {
		s.end = 0
	}
	for lane := range s.syncs {
		at := lane*laneBytes + s.end
		_, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, s.file.Fd(), uintptr(unsafe.Pointer(&records[0])), uintptr(len(records)), uintptr(at), 0, 0)
		if errno == 0 {
			_, _, errno = syscall.RawSyscall(syscall.SYS_FDATASYNC, s.file.Fd(), 0, 0)
		}
		if errno != 0 {
			return errno
		}
	}
	s.end += len(records)
	return nil
}
