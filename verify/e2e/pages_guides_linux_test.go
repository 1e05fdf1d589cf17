package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

// starts runs commands that do not end by themselves, and returns the file that has their output.
func (r *reader) starts(commands string) string {
	return spawnWith(r.t, func(b *background) {
		b.Path, b.Args = needProgram(r.t, r.shell[0]), append(slices.Clone(r.shell), "exec "+commands)
		b.Dir, b.Env = r.home, append(os.Environ(), "PATH="+r.tools+":"+os.Getenv("PATH"))
	}).log
}

// The three machines are one network namespace, which has the page's addresses.
func deploysWithTLS(r *reader) {
	for _, program := range []string{"ip", "nsenter", "curl"} {
		needProgram(r.t, program)
	}
	if out, err := exec.Command("unshare", "--map-root-user", "--net", "true").CombinedOutput(); err != nil {
		r.t.Skipf("this user cannot make a network namespace: %s", out)
	}
	log := r.starts(`unshare --map-root-user --net sh -ec 'ip link set lo up; for i in 1 2 3; do ip address add 10.0.0.$i dev lo; done; echo $$ ready; exec sleep 600'`)
	eventually(r.t, func() error { return logHas(log, "ready") })
	said, err := os.ReadFile(log)
	check(r.t, err)
	r.shell = []string{"nsenter", "--target", strings.Fields(string(said))[0], "--user", "--net", "--preserve-credentials", "env", "no_proxy=*", "sh", "-ec"}

	r.leaves("scripts/release.sh", "apt install", "tar -xzf") // TestInstallUpgradeAndPurgeThePackage has these.
	r.standIn("chown", "systemctl")
	r.save("network.yaml", r.block("max_ttl"))
	r.runs("headroom init")
	edges := []string{"edge-001", "edge-002", "edge-003"}
	for _, edge := range edges {
		state := r.t.TempDir()
		r.sees("cp -R prod/nodes/" + edge + " edge-001")
		r.swaps = []string{"/var/lib/headroom", state}
		r.runs("mv -T", "systemctl enable --now headroom")
		r.starts("headroom edge --dir " + state)
	}
	for _, edge := range edges { // Each keeps its last view for a moment, and the page's command may ask any of them.
		r.sees("headroom status --dir prod --edge "+edge, allWell)
	}
	r.runs("curl", allWell, `"kbps":8000`)
}

// installsFromTheArchive follows the page in a folder that has a release's files.
func installsFromTheArchive(t *testing.T, dist string) {
	r, root := readPage(t, "operating/deploy.md").reader(t), t.TempDir()
	r.standIn("useradd", "apt")
	r.swaps = []string{"/usr/local/bin", root, "/etc/systemd/system", root, "amd64", runtime.GOARCH}
	r.sees("cp " + dist + "/headroom* .")
	r.runs("apt install", "apt install ./headroom_0")
	r.runs("tar -xzf")
	r.sees("test -f " + root + "/headroom.service; " + root + "/headroom version")
}

func monitors(r *reader) {
	r.has("owner_limit: 10Mbps" + manualsNetwork)
	r.reserves("r1", "edge-001", "--path iptv --rate 8Mbps --owner home-17")
	r.sees("! headroom reserve r2 --edge edge-001 --path iptv --rate 8Mbps --ttl 1h --owner home-17")
	r.watches("headroom status --dir", allWell, "RESERVED", "SLACK", "POOL", "FROZEN")
	r.runs("rejections", "r1", "r2", "owner_limit")
	r.runs("token add")

	promtool, rules := needProgram(r.t, "promtool"), "groups: [{name: manual, rules: [{record: top, expr: %q}]}]"
	r.save("rules.yml", fmt.Sprintf(rules, r.block("topk")))
	r.save("prometheus.yml", strings.Replace(r.block("scrape_configs"), "/usr/share/headroom/alerts.yml", "rules.yml", 1))
	r.sees("cp prod/ca.crt .; test -s prometheus.token; "+promtool+" check config prometheus.yml", "1 rules found")
}

func renamesALink(r *reader) {
	r.has("max_ttl: 1h\nlinks: [{id: core-1, capacity: 400Gbps}]\nedges: [{id: edge-001, paths: {iptv: [core-1]}}]\n")
	r.reserves("film", "edge-001", "--path iptv --rate 8Mbps")
	r.runs("headroom topology")
	r.runs("--dry-run", "already has this topology")
	r.save("network.yaml", "max_ttl: 1h\n"+r.block("was:")+"edges: [{id: edge-001, paths: {iptv: [CKT-42]}}]\n")
	r.runs("--dry-run")
	r.sees("headroom get film --edge edge-001", "CKT-42")
}

func managesTokens(r *reader) {
	r.has(manualsNetwork)
	r.runs("token add", "portal", "alice")
	r.sees("test -s portal.token; headroom token revoke admin --credential alice.json")
}

func replacesTheCA(r *reader) {
	r.hasAFilm(manualsNetwork)
	r.keepsTheFolderApart()
	r.sees("headroom token add alice --role admin --out alice.json --dir prod")
	for _, step := range []string{"renew --dir", "renew edge-001", "new-ca", "cert trust", "--old-ca-is-safe", "drop-old-ca", "cert trust"} {
		r.runs(step)
	}
	r.do(workload.Restart, "all")
	r.hasRecovered()
}

func bringsACA(r *reader) {
	own, err := pki.NewAuthority("the operator's own")
	check(r.t, err)
	key, err := own.KeyPEM()
	check(r.t, err)
	r.save("issuing.crt", string(own.CertPEM()))
	r.save("issuing.key", string(key))
	r.save("network.yaml", block(r.t, "operating/deploy.md", "max_ttl"))
	r.runs("--ca-cert")
	r.sees("cmp issuing.crt prod/ca.crt")
}

// TestALoadedClusterRollsForwardAndBack takes these steps from the last release. Here the commands meet a cluster that needs none.
func upgrades(r *reader) {
	r.hasAFilm(manualsNetwork)
	r.standIn("systemctl")
	r.runs("systemctl restart")
	r.watches("headroom status", allWell)
	r.runs("finish-upgrade", "feature version is 9")
	r.sees("mkdir old; touch old/headroom old/headroom.service")
	r.swaps = []string{"/usr/local/bin", "old", "/etc/systemd/system", "old"}
	r.runs("reenable")
	r.sees("rmdir old")
}

func addsAndRemovesAnEdge(r *reader) {
	r.hasAFilm(untrusted + manualsNetwork)
	r.save("network.yaml", untrusted+manualsNetwork+"  - {id: edge-004, region: north, paths: {iptv: [core-1]}}\n")
	r.runs("headroom apply", "edge-004")
	r.sees("headroom status edge-004", "is ready")
	r.isDone()

	r.standIn("systemctl")
	r.runs("systemctl restart")
	r.runs("systemctl stop")
	r.do(workload.Stop, "edge-001")
	r.runs("cert issue")
	r.installs("edge-001")
	r.hasRecovered()
	r.runs("retire", "edge-004")
}

func movesACutOffEdge(r *reader) {
	r.hasAFilm(trusted + manualsNetwork)
	r.strikes("edge-001", workload.Cut, workload.Stop, workload.Copy, workload.Restore, workload.Heal, workload.Restart)
	r.sees("headroom status edge-001", "fenced")
	r.runs("fence end", "have ended")
	r.hasRecovered()
}

func rehearsesAShortTTL(r *reader) {
	r.has(r.block("short_ttl") + strings.Replace(manualsNetwork, "max_ttl: 1h", trusted, 1))
	r.sees("headroom topology | sed 's/^short_ttl.*/short_ttl: 10s/; s/^lease.*//' > short.yaml; echo 'lease: 5s' >> short.yaml; headroom apply --yes short.yaml")
	r.reserves("film", "edge-001", "--path iptv --rate 8Mbps")
	r.runs("power-off")
	r.keepsTheFilm()
}

func rehearsesACut(r *reader) {
	r.save("inventory.yaml", r.block("circuits"))
	r.runs("route inventory.yaml\n", "CKT-1/olt-1")
	log := r.starts(r.block("headroom up"))
	eventually(r.t, func() error { return logHas(log, "Live page") })
	r.watches("reserve film", r.block("OVERFILLED"))
	r.runs("outage end")

	r.save("Uninett2010.graphml", `<graphml><graph edgedefault="undirected"><node id="0"/><node id="1"/><edge source="0" target="1"/></graph></graphml>`)
	r.runs("graphml")
	r.sees("headroom check network.yaml")
}

func routesAroundACutByHand(r *reader) {
	r.save("inventory.yaml", r.block("circuits"))
	r.has(saved(r.t, "route", filepath.Join(r.home, "inventory.yaml")))
	r.reserves("calls", "olt-1", "--path vod --rate 2Gbps")
	r.runs("--down river")
	r.sees("headroom get calls --edge olt-1", "CKT-4/olt-1")
}

func plansOutages(r *reader) {
	r.has(block(r.t, "operating/modelling.md", "max_ttl"))
	r.sees(block(r.t, "operating/modelling.md", "headroom reserve film"))
	r.runs("outage rank", r.block("FAILURE"))
	r.runs("outage list", "river")
	r.runs("--until")
	r.sees("headroom outage list", "CKT-2")
	r.runs("outage end CKT-2")
	r.runs("link-down", "CKT-1")
	r.isDone()

	r.runs("token add")
	r.save("rules.yml", "groups:\n- name: manual\n  rules:\n  "+strings.ReplaceAll(r.block("LossOfLight"), "\n", "\n  "))
	r.save("alertmanager.yml", r.block("webhook_configs"))
	r.sees("cp prod/ca.crt .; "+needProgram(r.t, "amtool")+" check-config alertmanager.yml; "+needProgram(r.t, "promtool")+" check rules rules.yml", "1 receivers", "3 rules found")
}

func exportsRejections(r *reader) {
	r.leaves("jq -rn", "jq -r ") // verify/doors/trial runs these.
	r.has(manualsNetwork)
	r.starts(r.block("headroom export"))
	r.sees("! headroom reserve huge --edge edge-001 --path iptv --rate 2Gbps --ttl 1h; cat events.jsonl", "headroom.request.rejected")
}

func removesAStandby(r *reader) {
	r.hasAFilm(manualsPair)
	r.sees("headroom status", "paired with edge-001b")
	r.save("network.yaml", manualsNetwork)
	r.runs("retire", "edge-001b")
	r.hasRecovered()
}

func changesStewardMachines(r *reader) {
	r.save("network.yaml", block(r.t, "operating/deploy.md", "max_ttl")+r.block("stewards:"))
	r.runs("--rate")

	machines := func(ids ...int) string {
		text := manualsNetwork + "stewards:\n"
		for _, id := range ids {
			text += fmt.Sprintf("  - {id: steward-%d, region: r%[1]d}\n", id)
		}
		return text
	}
	r.hasAFilm(machines(1, 2, 3))
	r.save("network.yaml", machines(1, 2, 3, 4))
	r.runs("apply network.yaml --dir", "steward-4")
	r.sees("headroom status steward-4", "is ready")
	r.do(workload.Kill, "steward-1")
	r.runs("cert issue")
	r.installs("steward-1")
	r.isDone()
	r.save("network.yaml", machines(1, 2, 4))
	r.runs("retire", "steward-3")
	r.hasRecovered()
}

func supportsATenant(r *reader) {
	network := "classes: [{id: tv}]" + manualsNetwork
	r.has(network)
	r.save("network.yaml", network+r.block("edge_limit"))
	r.sees("headroom apply network.yaml --yes")
	r.runs("isp-b.json")
	r.runs("all-tenants")
	const terms = "--path iptv --rate 20Mbps --owner home-17 --credential isp-b.json"
	r.reserves("tv1", "edge-001", terms)
	for range 3 {
		r.sees("! headroom reserve tv2 --edge edge-001 --ttl 1h " + terms)
	}
	_, shown, _ := strings.Cut(r.block("Rejected at"), "ago)")
	r.runs("headroom release", "tv1", shown)
}

func checksTheTopology(r *reader) {
	r.save("network.yaml", r.block("max_ttl"))
	r.runs("headroom check", "links: 3")
}

func replaysTheWorkload(r *reader) {
	r.runs("headroom scenario")
	check(r.t, os.Mkdir(filepath.Join(r.home, "own"), 0o700))
	r.save("own/topology.yaml", block(r.t, "reference/files.md", "max_ttl"))
	r.save("own/trace.csv", r.block("hold_s"))
	r.save("own/events.csv", r.block("action"))
	check(r.t, r.printed("headroom check own"))
}
