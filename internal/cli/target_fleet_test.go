package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"headroom/client"
	"headroom/internal/host/nodedir"
)

func TestAFleetThatCannotOpenSaysWhatItLacks(t *testing.T) {
	for flags, want := range map[string]string{
		"":                          "give --dir or --api",
		"--api nowhere":             "not an edge's address",
		"--api https://127.0.0.1:1": "needs the cluster's client.json",
	} {
		var to target
		cmd := new(cobra.Command)
		to.registerFleet(cmd, nodedir.ClientFile)
		if err := cmd.ParseFlags(append(strings.Fields(flags), "--dir", t.TempDir())); err != nil {
			t.Fatal(err)
		}
		if _, err := to.openFleet(t.Context(), client.FleetOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", flags, err, want)
		}
	}
}
