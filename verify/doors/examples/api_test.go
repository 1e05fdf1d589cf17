package examples

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

const guide = "coding/api.md"

// admitted is the pattern of one answer that admits an id at a rate.
func admitted(id string, kbps int) string {
	return fmt.Sprintf(`"admitted":\s*\{\s*"id":\s*"%s"[^}]*"kbps":\s*%d,`, id, kbps)
}

// connected has the guide's function call, for the built-in network.
func connected(t *testing.T) *shell {
	t.Helper()
	s := up(t, "")
	s.prelude = blocks(t, guide, "sh", 8)[0]
	return s
}

// shapeOf leaves of an answer what is the same in every run.
func shapeOf(answer string) string {
	varying := regexp.MustCompile(`("(?:expiresAt|expiresIn|revision|message)":")[^"]*`)
	return varying.ReplaceAllString(regexp.QuoteMeta(strings.Join(strings.Fields(answer), "")), `$1[^"]*`)
}

func TestTheGuide(t *testing.T) {
	t.Parallel()
	s, sh, answers := connected(t), blocks(t, guide, "sh", 8), blocks(t, guide, "json", 2)
	s.run(sh[2], shapeOf(answers[0]))
	s.run(sh[3], admitted("box-17", 8000))
	s.run(sh[4], admitted("box-17", 25000))
	s.run(sh[5]+`call Get '{"id":"box-17"}'`, `^\{\}`, shapeOf(blocks(t, "reference/errors.md", "json", 1)[0]))
	s.run(sh[6], shapeOf(answers[1]))
	s.run(sh[7], admitted("film-1", 8000), admitted("film-1", 25000), `"reservation"`, `\n\{\}\n$`)
}

// securedShell has the credential of an edge that wants TLS, as client.json.
func securedShell(t *testing.T) (_ *shell, url string) {
	t.Helper()
	url, credential := rig.StartSecuredEdge(t)
	s := newShell(t)
	rig.Check(t, os.Symlink(credential, filepath.Join(s.dir, "client.json")))
	return s, url
}

func TestTheGuideOverTLS(t *testing.T) {
	t.Parallel()
	s, url := securedShell(t)
	sh := blocks(t, guide, "sh", 8)
	s.run(strings.Replace(sh[1], "https://10.0.0.1:7101", url, 1)+sh[2], admitted("box-17", 8000))
}

func TestTheGuidesFurtherPages(t *testing.T) {
	t.Parallel()
	s := connected(t)
	s.run(blocks(t, "coding/retries.md", "sh", 1)[0], admitted("film-2", 25000), "REVISION_MOVED")

	sh := blocks(t, "coding/groups-and-batches.md", "sh", 4)
	s.run(sh[0], admitted("tv-1", 8000), admitted("tv-2", 8000))
	s.run(sh[1], admitted("tv-3", 25000), "news-hd")
	s.run(sh[2], `"released"`, "NOT_LIVE")
	s.run(sh[3], admitted("call2-up", 64), admitted("call2-down", 64))

	sh = blocks(t, "coding/fewer-rejections.md", "sh", 4)
	s.run(sh[0], admitted("box-20", 25000))
	s.soon(sh[1], `^\{\}`, admitted("box-21", 25000)) // These two do not wait for quota, so the edge may reject them at first.
	s.soon(sh[2], `"admitted"`)
	s.run(sh[3], admitted("box-22", 25000))

	s.run(blocks(t, "coding/events.md", "sh", 1)[0], "\n"+blocks(t, "coding/events.md", "text", 1)[0]+"$")
}

func TestTheReferencesCallOverGRPC(t *testing.T) {
	t.Parallel()
	rig.Installed(t, "buf")
	connected(t).run(blocks(t, "reference/api.md", "sh", 1)[0], admitted("call-1", 64))
}

func TestTheClassesLeaveATenthForCalls(t *testing.T) {
	t.Parallel()
	s := up(t, blocks(t, "coding/classes.md", "yaml", 1)[0]+"max_ttl: 1h\nlinks: [{id: core, capacity: 1Gbps}]\nedges: [{id: north, paths: {main: [core]}}]")
	const reserve = "headroom reserve --edge north --path main --ttl 1m --rate 950Mbps"
	s.run(reserve+"\n"+reserve+" --class call", "class tv", failed, "950Mbps")
}

func TestTheGoClientsPage(t *testing.T) {
	t.Parallel()
	clone, err := filepath.Abs("../../..")
	rig.Check(t, err)
	programs := blocks(t, "coding/go.md", "go", 2)
	s, url := securedShell(t)
	s.write("main.go", programs[0])
	rig.Check(t, os.Mkdir(filepath.Join(s.dir, "fleet"), 0o700))
	s.write("fleet/main.go", `package main
import ("context"; "fmt"; "log"; "net/netip"; "os"; "headroom/client")
func main() {
	ctx, seeds, secured := context.Background(), os.Args[1:], client.Options{}
`+programs[1]+"}")
	s.run("go mod init example.com/box\n" + strings.Replace(blocks(t, "coding/go.md", "sh", 1)[0], "PATH_TO_CLONE", clone, 1))
	rig.Check(t, rig.Build(s.dir, filepath.Join(s.dir, "box"), "."))
	rig.Check(t, rig.Build(s.dir, filepath.Join(s.dir, "find"), "./fleet"))
	s.run("./box "+url+" client.json", "play\nthe film is over\n$")

	c := rig.StartCluster(t, blocks(t, recipes, "yaml", 1)[0])
	c.Headroom("reserve", "film-1", "--edge", "south", "--path", "main", "--rate", "8Mbps", "--ttl", "1h", "--owner", "home-17")
	s.run("./find "+c.API("west"), "the subscriber is at north\nfilm-1 is at south\n$")
}
