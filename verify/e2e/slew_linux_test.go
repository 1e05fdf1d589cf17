package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

// buildSlewed builds a headroom whose readings of the clocks pass through testdata/slew.go.txt, as a
// test may not slew the real ones.
func buildSlewed(t *testing.T) string {
	host, err := filepath.Abs("../../internal/host")
	check(t, err)
	shim, err := filepath.Abs("testdata/slew.go.txt")
	check(t, err)
	dir, replaced := t.TempDir(), map[string]string{filepath.Join(host, "stopwatch/slew.go"): shim}
	for file, edit := range map[string][2]string{
		"daemon/clock.go":              {"wall := time.Now()", "wall := stopwatch.SlewedNow()"},
		"stopwatch/stopwatch_linux.go": {"func readClock(", "func readRealClock("},
	} {
		source, err := os.ReadFile(filepath.Join(host, file))
		check(t, errors.Join(err, unless(bytes.Count(source, []byte(edit[0])) == 1, "%s no longer has %q", file, edit[0])))
		replaced[filepath.Join(host, file)] = filepath.Join(dir, filepath.Base(file))
		check(t, os.WriteFile(filepath.Join(dir, filepath.Base(file)), bytes.Replace(source, []byte(edit[0]), []byte(edit[1]), 1), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	check(t, err)
	program := filepath.Join(dir, "headroom")
	check(t, build(".", program, "-overlay", writeFile(t, string(overlay))))
	return program
}

// The victim holds most of the link until a stated expiry, while its clocks gain a second in twelve.
func TestASlewedClockEndsNothingEarly(t *testing.T) {
	t.Parallel()
	program := buildSlewed(t)
	for name, midway := range map[string][]workload.Action{
		"in touch": nil, "cut off": {workload.Cut}, "across a crash": {workload.Restart}, "across a reboot": {workload.PowerOff, workload.Restart},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const ttl, tolerance = 15 * time.Second, 250 * time.Millisecond
			s := startSiteOf(t, program, siteNetwork(3, trusted))
			most := func(id string) *v1.ReserveRequest {
				return &v1.ReserveRequest{Id: id, Path: "p", Kbps: 80 * viewerKbps, Ttl: durationpb.New(ttl)}
			}
			var held *v1.Reservation
			eventually(t, func() (err error) { held, err = s.clients[victim].Reserve(t.Context(), most("held")); return err })
			owed := held.ExpiresAt.AsTime().Add(-tolerance)
			check(t, os.WriteFile(filepath.Join(s.folderOf(victim), "slew-from"), fmt.Append(nil, time.Now().UnixNano()), 0o600))
			time.Sleep(time.Until(owed.Add(-ttl / 3)))
			for _, action := range midway {
				s.do(action, victim)
			}
			for n := 0; time.Now().Before(owed); n++ {
				_, err := s.clients[victim].Admission.Get(t.Context(), &v1.GetRequest{Id: "held"})
				if status.Code(err) == codes.NotFound && time.Now().Before(owed) {
					t.Fatalf("the reservation ended %v early", time.Until(owed)+tolerance)
				}
				for _, edge := range []string{victim, rival} {
					answer, _ := s.clients[edge].Admission.Reserve(t.Context(), most(fmt.Sprint("early-", n)))
					if answer.GetAdmitted() != nil && time.Now().Before(owed) {
						t.Fatalf("%s overbooked the link, %v before the expiry", edge, time.Until(owed)+tolerance)
					}
				}
				time.Sleep(20 * time.Millisecond)
			}
			check(t, logHas(s.logOf(victim), "the clocks are being slewed"))
		})
	}
}
