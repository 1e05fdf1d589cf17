package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

// manualsNetwork has the names that the operators' pages use.
const manualsNetwork = `
max_ttl: 1h
links: [{id: core-1, capacity: 1Gbps}, {id: core-2, capacity: 100Mbps}]
edges:
  - {id: edge-001, region: north, paths: {iptv: {links: [core-1], protect: [core-2]}}}
  - {id: edge-002, region: south, paths: {iptv: [core-1]}}
  - {id: edge-003, region: west, paths: {iptv: [core-1]}}
`

var manualsPair = strings.Replace(manualsNetwork, "region: north,", "region: north, standby: {id: edge-001b},", 1)

// hasAFilm starts a cluster in which edge-001 has reserved too much for the rest to fit beside a fence.
func (r *reader) hasAFilm(network string) {
	r.has(network)
	r.reserves("film", "edge-001", "--path iptv --rate 600Mbps")
	r.awaitBackups("edge-001")
}

// hasRecovered wants the film kept, and the rest of its link usable.
func (r *reader) hasRecovered() {
	r.t.Helper()
	r.isDone()
	r.keepsTheFilm()
	r.reserves("rest", "edge-002", "--path iptv --rate 350Mbps")
}

func (r *reader) strikes(target string, actions ...workload.Action) {
	r.t.Helper()
	for _, action := range actions {
		r.do(action, target)
	}
}

func looksAtAHealthyCluster(r *reader) {
	r.has(manualsNetwork)
	r.watches("headroom status", allWell)
}

func rehearsesADeadDiskAndABlackout(r *reader) {
	r.hasAFilm(manualsNetwork)
	r.runs("fault wipe")
	r.sees("headroom status edge-001", "the disk is empty", "is fenced")
	r.sees("headroom fence end edge-001 --never-again", "have ended")
	r.hasRecovered()
	r.runs("fault power-off")
	r.sees("headroom status", "--keep-restored --every-fence")
	r.sees("headroom fence end all --keep-restored; headroom status", allWell)
	r.hasRecovered()
}

func declaresAnOutage(r *reader) {
	r.has(block(r.t, "operating/modelling.md", "max_ttl"))
	r.reserves("film", "olt-1", "--path vod --rate 6Gbps")
	r.runs("outage add", "OVERFILLED", "stranded whole")
	r.watches("list --stranded", "film")
	r.sees("headroom status", r.page.name)
	r.runs("outage end")
	r.watches("headroom status", allWell)
	r.sees("headroom extend film --edge olt-1 --ttl 2h", "CKT-1/olt-1")
}

func declaresALinkDown(r *reader) {
	r.hasAFilm(manualsNetwork)
	r.reserves("call", "edge-001", "--path iptv --rate 1Mbps")
	r.runs("link-down")
	r.watches("list --stranded", "film")
	r.sees("headroom get call --edge edge-001", "core-2")
	r.runs("link-up")
	r.sees("headroom get call --edge edge-001", "core-1")
	r.hasRecovered()
}

func replacesADeadDisk(r *reader) {
	r.hasAFilm(trusted + manualsNetwork)
	r.do(workload.Kill, "edge-001")
	r.runs("cert issue", "a new certificate for edge-001")
	r.installs("edge-001")
	r.watches("status edge-001", "old quota is fenced")
	r.watches("headroom list", "film")
	r.runs("fence end", "have ended")
	r.hasRecovered()
}

func freesADeadEdge(r *reader) {
	r.hasAFilm(trusted + manualsNetwork)
	r.do(workload.PowerOff, "edge-001")
	r.watches("headroom link", "silent", "edge-001", r.page.name)
	r.isRefused("fence end edge-001 --dir", "--never-again")
	r.runs("--never-again", "have ended")
	r.reserves("all", "edge-002", "--path iptv --rate 950Mbps")
	r.sees("headroom status", "No quota is held for them")
}

func ridesOutABlackout(r *reader) {
	r.hasAFilm(trusted + manualsNetwork)
	for _, target := range []string{north, "all"} {
		r.strikes(target, workload.PowerOff, workload.Restart)
		check(r.t, r.awaitReady())
		r.watches("headroom status", allWell)
	}
	r.hasRecovered()
}

func endsTheFencesOfBlackouts(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	for _, target := range []string{north, "all"} {
		r.strikes(target, workload.PowerOff, workload.Restart)
		check(r.t, r.awaitReady())
		r.watches("headroom status", "fenced")
		r.runs("fence end "+target, "have ended")
		r.isDone()
	}
	r.hasRecovered()
}

func vouchesForMembers(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	for _, command := range []string{"attest core-s1", "attest all"} {
		if command == "attest all" { // After a clean stop no edge needs its backups.
			r.do(workload.Stop, "all")
		}
		r.do(workload.PowerOff, "all")
		r.do(workload.Restart, "edge-001")
		r.do(workload.Restart, "edge-002")
		r.watches("headroom status", "core-s1 has no leader", "'headroom attest core-s1'", r.page.name)
		r.runs(command, "The wait is over")
		r.sees("headroom link core-1")
		r.do(workload.Restart, "edge-003")
		check(r.t, r.awaitReady())
		r.sees("headroom fence end all --keep-restored")
	}
	r.hasRecovered()
}

// refoundsBoth repeats the page's command for the second steward, which has the link core-2.
func (r *reader) refoundsBoth() {
	r.runs("refound")
	r.sees("headroom status", "'headroom refound north-s1'")
	check(r.t, r.printed("headroom refound north-s1"))
	check(r.t, r.awaitReady())
}

func rebuildsASteward(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	r.do(workload.Kill, "edge-002")
	r.do(workload.Kill, "edge-003")
	r.strikes("edge-002", workload.Wipe, workload.Restart)
	r.strikes("edge-003", workload.Wipe, workload.Restart)
	r.watches("headroom status", "'headroom refound core-s1'")
	r.refoundsBoth()
	r.sees("headroom status", "'headroom fence end all --keep-restored --every-fence'")
	r.sees("headroom fence end all --keep-restored --every-fence")
	r.hasRecovered()
}

// waitsForABackup has edge-001 lose power with one of its backups, among enough nodes for its steward to go on.
func waitsForABackup(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork + "  - {id: edge-004, region: east}\n  - {id: edge-005, region: isles}\n")
	state, err := r.state("edge-001")
	check(r.t, err)
	backup := state.Backups[0].Edge
	r.do(workload.PowerOff, "edge-001")
	r.do(workload.Kill, backup)
	r.do(workload.Restart, "edge-001")
	r.watches("status edge-001", "backup", backup, "'headroom attest edge-001'")
	r.sees("headroom status", r.page.name)
}

func givesUpABackup(r *reader) {
	waitsForABackup(r)
	r.runs("attest edge-001 --dir", "The wait is over")
	r.keepsTheFilm()
	r.watches("status edge-001", "fenced")
}

func vouchesForADisk(r *reader) {
	waitsForABackup(r)
	r.runs("--disk-intact", "The wait is over")
	r.watches("status edge-001", "is ready")
	r.sees("headroom fence end edge-001", "There is no fence")
	r.keepsTheFilm()
}

func endsAFence(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	r.strikes("edge-001", workload.PowerOff, workload.Restart)
	r.sees("headroom status", r.page.name)
	r.watches("headroom list", "film")
	r.runs("fence end edge-001 --dir", "have ended")
	r.watches("status edge-001", "is ready")
	r.hasRecovered()
}

func endsATrustedDisksFence(r *reader) {
	r.hasAFilm(trusted + manualsNetwork)
	r.strikes("edge-001", workload.Kill, workload.Wipe, workload.Restart)
	r.watches("headroom list", "film")
	r.isRefused("fence end edge-001 --dir", "--never-again")
	r.runs("--never-again", "have ended")
	r.hasRecovered()
}

// isRestored leaves every node down, with a disk that knows of the film but not of a later reservation.
func (r *reader) isRestored() {
	r.hasAFilm(untrusted + manualsNetwork)
	r.do(workload.Copy, "all")
	r.reserves("forgotten", "edge-001", "--path iptv --rate 1Mbps")
	r.strikes("all", workload.Kill, workload.Restore)
}

func (r *reader) recoversFromARestore() {
	r.sees("headroom status", "'headroom refound core-s1'")
	r.refoundsBoth()
	r.runs("fence end", "have ended")
	r.hasRecovered()
}

func declaresARestoreFirst(r *reader) {
	r.isRestored()
	for _, edge := range r.names {
		r.swaps = []string{"/var/lib/headroom", r.folderOf(edge)}
		r.runs("--node-dir", edge)
	}
	r.do(workload.Restart, "all")
	r.recoversFromARestore()
}

func declaresARestoreLate(r *reader) {
	r.isRestored()
	r.do(workload.Restart, "all")
	for _, edge := range r.names {
		r.sees("headroom status " + edge)
	}
	r.runs("put-back all")
	r.recoversFromARestore()
}

func makesRoom(r *reader) {
	r.hasAFilm(untrusted + "\ncopy_size: 1MiB" + manualsNetwork)
	fileSize := func(most uint64) {
		check(r.t, unix.Prlimit(r.PID("edge-001"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: most, Max: unix.RLIM_INFINITY}, nil))
	}
	fileSize(0)
	_, err := r.types("headroom reserve unsaved --edge edge-001 --path iptv --rate 1Mbps --ttl 1h")
	check(r.t, unless(err != nil, "a full disk saved an admit"))
	r.watches("status edge-001", "disk is not saving")
	fileSize(unix.RLIM_INFINITY)
	r.reserves("saved", "edge-001", "--path iptv --rate 1Mbps")

	made := 0
	eventually(r.t, func() error {
		batch := &v1.BatchRequest{}
		for range 500 {
			made++
			reserve := &v1.ReserveRequest{Id: fmt.Sprintf("%0100d", made), Path: "iptv", Kbps: 1, Ttl: durationpb.New(time.Hour)}
			batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: reserve}})
		}
		_, _ = r.clients["edge-001"].Admission.Batch(r.t.Context(), batch) // It fails once the log is full.
		return r.printed(r.block("status edge-001"), "reached copy_size")
	})
	r.sees("headroom status", r.page.name)
	r.save("network.yaml", untrusted+"\ncopy_size: 4GiB"+manualsNetwork)
	r.runs("apply")
	r.watches("status edge-001", "is ready")
	r.reserves("more", "edge-001", "--path iptv --rate 1Mbps")
}

func mendsAPair(r *reader) {
	const paired = "paired with edge-001b"
	r.hasAFilm(untrusted + manualsPair)
	r.sees("headroom status", paired)
	r.do(workload.Kill, "edge-001b")
	r.sees("headroom status", "unpaired", r.page.name)
	r.runs("status edge-001", "edge-001b")
	r.runs("cert issue")
	r.installs("edge-001b")
	r.sees("headroom status", paired, allWell)

	r.do(workload.Kill, "edge-001b")
	r.reserves("unshared", "edge-001", "--path iptv --rate 1Mbps")
	r.do(workload.Kill, "edge-001")
	r.do(workload.Restart, "edge-001b")
	r.sees("headroom status", "'headroom attest edge-001")
	r.runs("attest", "The wait is over")
	r.sees("headroom fence end edge-001", "have ended")
	r.keepsTheFilm()
}

func revokesAKey(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	r.keepsTheFolderApart()
	r.sees("headroom token add portal --role reserve --dir prod")
	r.runs("cert revoke")
	r.watches("status --edge", "edge-001", "silent")
	r.sees("cp prod/nodes/edge-001/node.pem " + r.folderOf("edge-001"))
	r.runs("token revoke", "portal")
	r.watches("status --edge", allWell)
	r.hasRecovered()
}

func rescuesTheCluster(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	r.home = r.t.TempDir()
	check(r.t, os.Mkdir(filepath.Join(r.home, "fetched"), 0o700))
	r.sees("cd " + r.folderOf("edge-002") + "; cp node.json plan.pb ca.crt " + r.home + "/fetched")
	r.runs("rescue begin")
	for _, edge := range r.names {
		r.sees("cp prod/rescue.sha256 " + r.folderOf(edge))
	}
	r.runs("rescue finish")
	r.runs("token list", "admin")
}
