package e2e

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"headroom/internal/config/routing"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

// operatorsPages has, for each page with commands, the situations in which an operator follows it.
var operatorsPages = map[string][]func(*reader){
	"operating/incidents/README.md":                   {looksAtAHealthyCluster, rehearsesADeadDiskAndABlackout},
	"operating/incidents/blackout.md":                 {ridesOutABlackout, endsTheFencesOfBlackouts},
	"operating/incidents/dead-disk.md":                {replacesADeadDisk},
	"operating/incidents/dead-edge.md":                {freesADeadEdge},
	"operating/incidents/fenced-edge.md":              {endsAFence, endsATrustedDisksFence},
	"operating/incidents/fibre-cut.md":                {declaresAnOutage, declaresALinkDown},
	"operating/incidents/full-disk.md":                {makesRoom},
	"operating/incidents/lost-cluster-folder.md":      {rescuesTheCluster},
	"operating/incidents/lost-standby.md":             {mendsAPair},
	"operating/incidents/no-leader.md":                {vouchesForMembers, rebuildsASteward},
	"operating/incidents/restored-from-a-snapshot.md": {declaresARestoreFirst, declaresARestoreLate},
	"operating/incidents/stolen-key.md":               {revokesAKey},
	"operating/incidents/waiting-for-a-backup.md":     {givesUpABackup, vouchesForADisk},
	"operating/certificates.md":                       {replacesTheCA, bringsACA},
	"operating/changing-the-network.md":               {renamesALink},
	"operating/credentials.md":                        {managesTokens},
	"operating/deploy.md":                             {deploysWithTLS},
	"operating/machines.md":                           {addsAndRemovesAnEdge, movesACutOffEdge},
	"operating/modelling.md":                          {rehearsesACut, routesAroundACutByHand},
	"operating/monitoring.md":                         {monitors},
	"operating/outages.md":                            {plansOutages},
	"operating/planning.md":                           {exportsRejections},
	"operating/settings.md":                           {rehearsesAShortTTL},
	"operating/standby.md":                            {removesAStandby},
	"operating/steward-machines.md":                   {changesStewardMachines},
	"operating/tenants.md":                            {supportsATenant},
	"operating/upgrade.md":                            {upgrades},
	"reference/files.md":                              {checksTheTopology},
	"reference/workloads.md":                          {replaysTheWorkload},
}

func TestAnOperatorFollowsThePage(t *testing.T) {
	t.Parallel()
	for name, situations := range operatorsPages {
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			p := readPage(t, name)
			var skipped atomic.Bool
			t.Cleanup(func() {
				for _, b := range p.blocks {
					if b.language == "sh" && !b.used && !t.Failed() && !skipped.Load() {
						t.Errorf("no situation runs this block of %s:\n%s", name, b.text)
					}
				}
			})
			for _, follow := range situations {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					t.Cleanup(func() { skipped.CompareAndSwap(false, t.Skipped()) })
					follow(p.reader(t))
				})
			}
		})
	}
}

func TestEveryOperatorsPageWithCommandsIsFollowed(t *testing.T) {
	t.Parallel()
	check(t, fs.WalkDir(os.DirFS("../../docs"), "operating", func(name string, entry fs.DirEntry, err error) error {
		isShell := func(b *fenced) bool { return b.language == "sh" }
		if err == nil && !entry.IsDir() && operatorsPages[name] == nil && slices.ContainsFunc(readPage(t, name).blocks, isShell) {
			t.Errorf("no test runs the commands of %s", name)
		}
		return err
	}))
}

func TestMessagesAndAlertsNameOnlyPagesThatExist(t *testing.T) {
	t.Parallel()
	named := strings.Fields(runIn(t, "../..", nil, "grep", "-rhoE", `docs/[a-zA-Z/-]+\.md`, "internal/cli", "internal/serve", "deploy"))
	check(t, unless(len(named) > 30, "only %d pages are named", len(named)))
	for _, page := range named {
		_, err := os.Stat("../../" + page)
		check(t, err)
	}
}

var (
	fencedBlock = regexp.MustCompile("(?ms)^( *)```(\\w*)\n(.*?)^ *```$")
	attested    = regexp.MustCompile(`headroom (?:fence end|attest|refound|put-back) (\S+)`)
)

type fenced struct {
	language, text string
	used           bool
}

// operatorsPage is the fenced blocks of a page.
type operatorsPage struct {
	name   string
	mu     sync.Mutex
	blocks []*fenced
}

func readPage(t *testing.T, name string) *operatorsPage {
	text, err := os.ReadFile("../../docs/" + name)
	check(t, err)
	p := &operatorsPage{name: name}
	for _, found := range fencedBlock.FindAllStringSubmatch(string(text), -1) {
		indent := regexp.MustCompile("(?m)^" + found[1])
		p.blocks = append(p.blocks, &fenced{language: found[2], text: indent.ReplaceAllString(found[3], "")})
	}
	return p
}

// reader types a page's commands into a shell, in a folder of their own.
type reader struct {
	*cluster
	t     *testing.T
	page  *operatorsPage
	home  string
	tools string   // It comes first in the PATH.
	shell []string // It is given the commands.
	swaps []string // These are pairs of a path on the page and its stand-in.
}

func (p *operatorsPage) reader(t *testing.T) *reader {
	r := &reader{t: t, page: p, home: t.TempDir(), tools: t.TempDir(), shell: []string{"sh", "-ec"}}
	check(t, os.Symlink(binary, filepath.Join(r.tools, "headroom")))
	return r
}

// block returns the first block that has a text.
func (r *reader) block(has string) string {
	r.t.Helper()
	r.page.mu.Lock()
	defer r.page.mu.Unlock()
	i := slices.IndexFunc(r.page.blocks, func(b *fenced) bool { return strings.Contains(b.text, has) })
	if i < 0 {
		r.t.Fatalf("%s has no block with %q", r.page.name, has)
	}
	for _, b := range r.page.blocks {
		b.used = b.used || b.text == r.page.blocks[i].text
	}
	return r.page.blocks[i].text
}

// leaves marks blocks that another test runs.
func (r *reader) leaves(having ...string) {
	for _, has := range having {
		r.block(has)
	}
}

// types runs commands, and types the target's name if one of them asks for it.
func (r *reader) types(commands string) (string, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), hung)
	defer cancel()
	cmd := exec.CommandContext(ctx, r.shell[0], slices.Concat(r.shell[1:], []string{strings.NewReplacer(r.swaps...).Replace(commands)})...)
	cmd.Dir, cmd.Env, cmd.WaitDelay = r.home, append(os.Environ(), "PATH="+r.tools+":"+os.Getenv("PATH")), hung
	if target := attested.FindStringSubmatch(commands); target != nil {
		cmd.Stdin = strings.NewReader(target[1] + "\n")
	}
	out, err := cmd.CombinedOutput()
	return string(out), unless(err == nil, "%s: %v\n%s", commands, err, out)
}

func (r *reader) printed(commands string, wants ...string) error {
	out, err := r.types(commands)
	for _, want := range wants {
		err = errors.Join(err, unless(strings.Contains(out, want), "%s should print %q; got:\n%s", commands, want, out))
	}
	return err
}

// runs runs a block once.
func (r *reader) runs(has string, wants ...string) {
	r.t.Helper()
	check(r.t, r.printed(r.block(has), wants...))
}

// watches repeats a block until it prints what is wanted.
func (r *reader) watches(has string, wants ...string) {
	r.t.Helper()
	r.sees(r.block(has), wants...)
}

// sees is watches for a command that is not in a block.
func (r *reader) sees(commands string, wants ...string) {
	r.t.Helper()
	eventually(r.t, func() error { return r.printed(commands, wants...) })
}

func (r *reader) isRefused(has, why string) {
	r.t.Helper()
	out, err := r.types(r.block(has))
	check(r.t, unless(err != nil && strings.Contains(out, why), "%s should be refused with %q; got:\n%s", has, why, out))
}

func (r *reader) save(name, text string) {
	r.t.Helper()
	check(r.t, os.WriteFile(filepath.Join(r.home, name), []byte(text), 0o600))
}

// standIn replaces programs that would change this machine with ones that print how they were called.
func (r *reader) standIn(programs ...string) {
	defer noForks()()
	for _, name := range programs {
		check(r.t, os.WriteFile(filepath.Join(r.tools, name), []byte("#!/bin/sh\necho "+name+" \"$@\"\n"), 0o700))
	}
}

// has starts a cluster, whose folder has both of the names that the pages use.
func (r *reader) has(network string) {
	r.t.Helper()
	r.save("network.yaml", network)
	parsed, err := routing.Load(filepath.Join(r.home, "network.yaml"))
	check(r.t, err)
	r.cluster = startClusterIn(r.t, filepath.Join(r.home, "prod"), binary, parsed)
	check(r.t, os.Symlink("prod", filepath.Join(r.home, "headroom-data")))
}

// keepsTheFolderApart moves on to a copy of the cluster's folder, so that a file written there does not reach a node by itself.
func (r *reader) keepsTheFolderApart() {
	r.home = r.t.TempDir()
	r.sees("mkdir prod; cd " + r.dir + "; cp " + strings.Join([]string{"headroom.json plan.pb ca.crt ca.key", nodedir.AdminFile, nodedir.ClientFile, r.home + "/prod"}, " "))
}

// installs starts a node that is down from the folder of its name that the page has made.
func (r *reader) installs(node string) {
	r.t.Helper()
	r.do(workload.Wipe, node)
	check(r.t, errors.Join(os.RemoveAll(r.folderOf(node)), os.Rename(filepath.Join(r.home, node), r.folderOf(node))))
	r.do(workload.Restart, node)
}

func (r *reader) reserves(id, edge, terms string) {
	r.t.Helper()
	r.sees("headroom reserve "+id+" --dir prod --ttl 1h --edge "+edge+" "+terms, id)
}

func (r *reader) keepsTheFilm() {
	r.t.Helper()
	r.sees("headroom get film --dir prod --edge edge-001", "film")
}

// allWell is what status says when it names no problem.
const allWell = "No problems"

func (r *reader) isDone() {
	r.t.Helper()
	r.sees("headroom status --dir prod", allWell)
}
