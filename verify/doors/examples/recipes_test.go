package examples

import (
	"net"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

const recipes = "coding/recipes.md"

func TestTheRecipesInTheirOrder(t *testing.T) {
	t.Parallel()
	rig.Installed(t, "nats-server")
	s, sh := up(t, blocks(t, recipes, "yaml", 1)[0]), blocks(t, recipes, "sh", 16)
	const list = "headroom list --edge north --json | jq -r '.reservations[] | [.id, .kbps, .links[], .stranded] | join(\" \")' | sort"

	s.run(sh[0], admitted("box-17", 25000), admitted("box-17", 25000), admitted("box-17", 25000), "sport", `\n\{\}$`)
	for _, script := range sh[1:6] {
		s.run(script)
	}
	before := []string{"call-9 64 up-1 core-a false", "feed-1 10000 up-1 core-a core-b false", "film-1 200000 up-1 core-a false", "tv-17 20000 up-1 core-a false", "tv-18 25000 up-1 core-a false"}
	s.run(list, before...)

	s.run(sh[6])
	s.soon(list, "call-9 64 up-1 core-b false", "feed-1 [^\n]* true", "film-1 [^\n]* true", "tv-17 20000 up-1 core-b false", "tv-18 25000 up-1 core-b false")
	s.run(sh[7], "moved")
	s.soon(list, "feed-1 10000 up-1 core-b false", "film-1 25000 up-1 core-b false")
	s.run(sh[8])
	s.soon(list, "call-9 64 up-1 core-a false", "film-1 25000 up-1 core-a false")

	s.run(sh[9])
	s.run(sh[10], "tv-1", failed, "tv-2")

	gateway := rig.FreeAddress(t)
	s.start(strings.ReplaceAll(sh[11], "127.0.0.1:7000", gateway)).AwaitListening(gateway)
	s.run(strings.ReplaceAll(sh[12], "127.0.0.1:7000", gateway), admitted("film-2", 8000), "film-2")

	// The gateway's tests run sh[13], which is for nginx.
	nats := rig.FreeAddress(t)
	host, port, err := net.SplitHostPort(nats)
	rig.Check(t, err)
	s.start(strings.NewReplacer("127.0.0.1", host+" --port "+port, "localhost:4222", nats).Replace(sh[14]))
	s.soon("grep -rah film-2 nats/jetstream/*/streams/HEADROOM_EVENTS", "headroom.reservation.admitted")
	s.run(sh[15]+"cat events.jsonl", `"headroom.reservation.admitted"[^\n]*"tenant":"isp-b"`)
}
