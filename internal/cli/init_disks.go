package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// settleTrust deals with a topology that leaves trust_disk open. Nothing on a machine can show that
// its disk is never cloned or put back, so only a person can say yes.
func settleTrust(cmd *cobra.Command, t *topology.Topology, file string, ask bool) error {
	if t.TrustDisk != plan.TrustUnset || !slices.ContainsFunc(t.Nodes(), func(e topology.Edge) bool { return e.TrustDisk == plan.TrustUnset }) {
		return nil
	}
	cmd.PrintErrf(`%s does not set trust_disk for every edge. After a power loss, an edge that does not trust its disk
leaves its old quota out of use for up to %s, unless you run 'headroom fence end'.
A trusted disk costs nothing then, but if it is ever cloned or put back to a snapshot, a link can be overbooked.
`, file, topology.FormatDuration(t.MaxTTL+t.Lease))
	answer := ""
	if ask {
		answer = (&admin{cmd: cmd}).prompt("Trust the disks, because nothing ever clones them or puts them back? [y/N] ")
	}
	if err := cmd.Context().Err(); err != nil {
		return fmt.Errorf("nothing was founded: %w", err)
	}
	if !slices.Contains([]string{"y", "yes"}, strings.ToLower(answer)) {
		cmd.PrintErr("Those disks are not trusted. To change that, add 'trust_disk: true' to the file and apply it.\n\n")
		return nil
	}
	t.TrustDisk = plan.TrustAlways
	cmd.PrintErrf("The disks are trusted. Add 'trust_disk: true' to %s, or your next 'headroom apply' will take that back.\n\n", file)
	return nil
}

// atTerminal reports whether a person can see a question and answer it.
func atTerminal(cmd *cobra.Command) bool {
	isTerminal := func(stream any) bool {
		f, ok := stream.(*os.File)
		if !ok {
			return false
		}
		_, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
		return err == nil
	}
	return isTerminal(cmd.InOrStdin()) && isTerminal(cmd.ErrOrStderr())
}
