package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

// recipe returns the first block in some language after a heading of the manual's recipes.
func recipe(t *testing.T, heading, language string) string {
	t.Helper()
	page, err := os.ReadFile("../../../docs/coding/recipes.md")
	rig.Check(t, err)
	_, section, _ := strings.Cut(string(page), "# "+heading+"\n")
	_, block, found := strings.Cut(section, "```"+language+"\n")
	rig.Check(t, rig.Unless(found, "the recipes have no %s under %q", language, heading))
	block, _, _ = strings.Cut(block, "```")
	return block
}

// Under root, nginx's workers have another account than the nodes, as they do on a real origin.
func TestTheNginxRecipeAdmitsAViewerBeforeAndAfterTheTenantRecipe(t *testing.T) {
	t.Parallel()
	nginx, network := rig.Installed(t, "nginx"), recipe(t, "Recipes", "yaml")
	for _, earlier := range []string{"", recipe(t, "Sell capacity to a tenant", "sh")} {
		c, work, address := rig.StartCluster(t, network), t.TempDir(), rig.FreeAddress(t)
		here := strings.NewReplacer("/etc/nginx", work, "/srv/hls", work, "127.0.0.1:7000", c.StartGateway().Address, "listen 8080", "listen "+address)
		for _, folder := range []string{"..", ".", "hd", "conf.d", "examples"} {
			rig.Check(t, os.MkdirAll(filepath.Join(work, folder), 0o755))
			rig.Check(t, os.Chmod(filepath.Join(work, folder), 0o755))
		}
		for name, text := range map[string]string{
			"net.yaml": network, "hd/film.m3u8": "#EXTM3U", "examples/nginx-gate.conf": nginxExample(t), "nginx.conf": nginxConfig("", "include conf.d/*.conf;"),
		} {
			rig.Check(t, os.WriteFile(filepath.Join(work, name), []byte(here.Replace(text)), 0o644))
		}
		origin := rig.Start(t, nginx, "-e", "stderr", "-c", work+"/nginx.conf")
		origin.Await(func() error { _, err := os.Stat(work + "/pid"); return err })

		const commands = `cd "$0"; program=$1 dir=$2 server=$3
headroom() { "$program" "$@" --dir "$dir"; }
nginx() { "$server" -e stderr -c "$0/nginx.conf" "$@"; }
ffmpeg() { :; }
`
		_, err := rig.Run("sh", "-ec", commands+earlier+here.Replace(recipe(t, "Admit video at nginx", "sh")), work, rig.Binary, c.Dir, nginx)
		rig.Check(t, err)
		origin.AwaitListening(address)
		origin.Await(func() error {
			return has(fetch(http.DefaultClient, "http://"+address+"/ann/hd/film.m3u8", ""), "200 ", "#EXTM3U")
		})
		rig.Check(t, holds(t, c.Client("north"), 8000))
	}
}
