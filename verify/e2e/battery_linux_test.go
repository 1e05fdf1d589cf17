package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/clock"
	"headroom/internal/lab/workload"
)

// ownKernel runs a program in a mount namespace in which the boot's id and the battery clock are files of one folder.
const ownKernel = `#!/bin/sh
exec unshare --mount sh -c 'mount -t tmpfs none /sys/class && mkdir /sys/class/rtc && ln -s "$0" /sys/class/rtc/rtc0 &&
	mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && exec "$@"' '%s' '%s' "$@"
`

// runBattery keeps the seconds of the calendar in a file, until the test ends.
func runBattery(t *testing.T, path string) {
	t.Helper()
	var ticking sync.WaitGroup
	t.Cleanup(ticking.Wait)
	ticking.Go(func() {
		for t.Context().Err() == nil {
			now := time.Now()
			if err := errors.Join(os.WriteFile(path+".next", fmt.Appendln(nil, now.Unix()), 0o600), os.Rename(path+".next", path)); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Until(now.Truncate(time.Second).Add(time.Second)))
		}
	})
}

// withOwnKernel returns such a program, and the way to set the boot that its next start reads.
func withOwnKernel(t *testing.T) (program string, boot func(id string)) {
	t.Helper()
	dir := t.TempDir()
	boot = func(id string) {
		check(t, os.WriteFile(filepath.Join(dir, "boot_id"), []byte(id+"\n"), 0o600))
	}
	boot("first")
	runBattery(t, filepath.Join(dir, "since_epoch"))
	program = filepath.Join(dir, "headroom")
	allow := noForks()
	err := os.WriteFile(program, fmt.Appendf(nil, ownKernel, dir, binary), 0o700)
	allow()
	check(t, err)
	if out, err := exec.CommandContext(t.Context(), program, "version").CombinedOutput(); err != nil {
		t.Skipf("this user cannot make a mount namespace: %s", out)
	}
	return program, boot
}

// The only node is off until its reservation has expired, and comes back with a new kernel, whose stopwatch has seen nothing.
func TestOnlyATrustedBatteryClockFreesWhatExpiredInABlackout(t *testing.T) {
	t.Parallel()
	const ttl = 12 * time.Second
	for _, trust := range []bool{true, false} {
		t.Run(fmt.Sprint("trust_rtc is ", trust), func(t *testing.T) {
			t.Parallel()
			program, boot := withOwnKernel(t)
			s := startSiteOf(t, program, fmt.Sprintf("%s\ntrust_rtc: %v\nmax_ttl: 1h\nlinks: [{id: l, capacity: 1Gbps}]\nedges: [{id: e, paths: {p: [l]}}]", trusted, trust))
			time.Sleep(2 * clock.BatteryPeriod)
			edge := s.clients["e"]
			r, err := edge.Reserve(t.Context(), &v1.ReserveRequest{Id: "film", Path: "p", Kbps: 800_000, Ttl: durationpb.New(ttl), Wait: durationpb.New(5 * time.Second)})
			check(t, err)
			s.do(workload.PowerOff, "e")
			time.Sleep(time.Until(r.GetExpiresAt().AsTime()))
			boot("second")
			s.restart("e")

			if trust {
				time.Sleep(2 * clock.BatteryPeriod)
				state, err := s.state("e")
				check(t, err)
				_, err = edge.Admission.Get(t.Context(), &v1.GetRequest{Id: "film"})
				if state.GetOverdue() != nil || status.Code(err) != codes.NotFound {
					t.Errorf("it keeps %v, and a Get gives %v", state.GetOverdue(), err)
				}
				return
			}
			eventually(t, func() error {
				out, err := headroom("status", "--dir", s.dir)
				return unless(strings.Contains(out, "past their expiries keep up to 800Mbps"), "status gives %v:\n%s", err, out)
			})
		})
	}
}
