package bench

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"headroom/internal/lab/record"
)

// sampleMachine notes each second how busy the cores were, and how long a host kept them from
// this machine. A system without Linux's /proc gets no such samples.
func (b *Bench) sampleMachine(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	self, err := proc.Self()
	if err != nil {
		return
	}
	status, err := self.NewStatus()
	if err != nil {
		return
	}
	var samples []record.MachineSample
	for at := time.Duration(0); at < b.rec.Duration+time.Second && sleep(ctx, min(at, b.rec.Duration)-b.now()); at += time.Second {
		if s, err := readMachine(proc, self, status.CpusAllowedList); err == nil {
			s.At = b.now()
			samples = append(samples, s)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rec.Parts[0].Machine = samples
}

func readMachine(proc procfs.FS, self procfs.Proc, cores []uint64) (s record.MachineSample, err error) {
	all, err := proc.Stat()
	if err != nil {
		return s, err
	}
	for _, core := range cores {
		c := all.CPU[int64(core)]
		busy := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		s.Busy += fromSeconds(busy)
		s.Stolen += fromSeconds(c.Steal)
		s.All += fromSeconds(busy + c.Steal + c.Idle + c.Iowait)
	}
	own, err := self.Stat()
	s.Generator = fromSeconds(own.CPUTime())
	return s, err
}
