package e2e

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// runIn runs a program that must succeed in a folder, with more environment, and returns all that it printed.
func runIn(t *testing.T, dir string, env []string, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	cmd.Env = append(cmd.Environ(), env...)
	out, err := cmd.CombinedOutput()
	check(t, unless(err == nil, "%s: %v\n%s", cmd, err, out))
	return string(out)
}

// serveWith starts a cluster of an installed program, far from the source, and reserves. Its result checks
// that the cluster still holds the reservation.
func serveWith(t *testing.T, program, dir string) (stillServes func()) {
	t.Helper()
	network, elsewhere := writeFile(t, oneLink("", "", "")), t.TempDir()
	up := spawnWith(t, func(b *background) { b.Path, b.Dir = program, elsewhere }, "up", "--dir", dir, "--topology", network)
	eventually(t, func() error { return logHas(up.log, "Live page") })
	runIn(t, elsewhere, nil, program, "reserve", "film", "--dir", dir, "--edge", "e0", "--path", "p", "--rate", "8Mbps", "--ttl", "1h", "--wait", "10s")
	return func() {
		t.Helper()
		runIn(t, elsewhere, nil, program, "get", "film", "--dir", dir, "--edge", "e0")
	}
}

func TestInstallFromAClone(t *testing.T) {
	t.Parallel()
	source, err := filepath.Abs("../..")
	check(t, err)
	clone, bin := t.TempDir(), t.TempDir()
	runIn(t, clone, nil, "git", "clone", "--depth=1", "file://"+source, ".")
	// -trimpath lets this share compiled packages with the checkout.
	runIn(t, clone, []string{"GOBIN=" + bin, "CGO_ENABLED=0"}, "go", "install", "-trimpath", "./cmd/headroom")
	check(t, os.RemoveAll(clone))
	serveWith(t, filepath.Join(bin, "headroom"), t.TempDir())()
}

func TestInstallUpgradeAndPurgeThePackage(t *testing.T) {
	t.Parallel()
	needProgram(t, "dpkg")
	needProgram(t, "systemd-sysusers")
	dist, root, tools := t.TempDir(), t.TempDir(), t.TempDir()
	runIn(t, "../..", nil, "sh", "scripts/release.sh", dist, "linux/"+runtime.GOARCH)
	if sums := runIn(t, dist, nil, "shasum", "-c", "SHA256SUMS"); !strings.Contains(sums, ".deb: OK") {
		t.Fatalf("the package has no checksum:\n%s", sums)
	}
	installsFromTheArchive(t, dist)
	debs, err := filepath.Glob(filepath.Join(dist, "*.deb"))
	check(t, err)

	// The root looks as if systemd ran there, and its systemctl only notes what it is asked.
	in := func(path string) string { return filepath.Join(root, path) }
	for _, dir := range []string{"etc", "run/systemd/system", "var/lib/dpkg"} {
		check(t, os.MkdirAll(in(dir), 0o755))
	}
	allow := noForks()
	err = os.WriteFile(filepath.Join(tools, "systemctl"), []byte("#!/bin/sh\necho \"$*\" >>\"$DPKG_ROOT/asked\"\n"), 0o755)
	allow()
	check(t, err)
	dpkg := func(action, what, wantAsked string) {
		t.Helper()
		runIn(t, root, []string{"PATH=" + tools + ":" + os.Getenv("PATH") + ":/usr/sbin:/sbin"},
			"dpkg", "--root", root, "--log", in("dpkg.log"), "--force-not-root,script-chrootless,depends", action, what)
		asked, err := os.ReadFile(in("asked"))
		check(t, errors.Join(err, os.Remove(in("asked")), unless(string(asked) == wantAsked, "%s asked systemctl for %q", action, asked)))
	}

	dpkg("--install", debs[0], "daemon-reload\n")
	check(t, logHas(in("etc/passwd"), ":Headroom node:/var/lib/headroom:"))
	check(t, logHas(in("usr/lib/systemd/system/headroom.service"), "\nExecStart=/usr/bin/headroom edge --dir /var/lib/headroom\n"))
	check(t, logHas(in("usr/lib/systemd/system/headroom-gateway.service"), "\nExecStart=/usr/bin/headroom gateway "))
	runIn(t, root, nil, needProgram(t, "promtool"), "check", "rules", "usr/share/headroom/alerts.yml")
	stillServes := serveWith(t, in("usr/bin/headroom"), in("var/lib/headroom"))

	dpkg("--install", debs[0], "daemon-reload\n") // dpkg takes the steps of an upgrade.
	stillServes()

	dpkg("--purge", "headroom", "disable --now headroom.service headroom-gateway.service\ndaemon-reload\n")
	if _, err := os.Stat(in("usr/bin/headroom")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the purge left the binary: %v", err)
	}
	_, err = os.Stat(in("var/lib/headroom/nodes/e0/data"))
	check(t, errors.Join(err, logHas(in("etc/passwd"), "headroom:")))
}
