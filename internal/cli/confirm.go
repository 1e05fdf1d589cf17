package cli

import (
	"bufio"
	"errors"
	"os"
	"slices"
	"strings"
)

// attest has the operator vouch for what the cluster cannot check, by typing a name.
func (a *admin) attest(yes bool, name, statement string) error {
	a.cmd.PrintErrf("%s\n", statement)
	if yes || a.prompt("Type "+name+" to attest this: ") == name {
		return nil
	}
	return errors.New("not attested, so nothing was changed; a script can attest with --yes")
}

// confirm asks a person at a terminal whether to go on. Piped input is not asked, since it may be
// the file that is being applied.
func (a *admin) confirm() error {
	if f, ok := a.cmd.InOrStdin().(*os.File); ok {
		info, err := f.Stat()
		if err == nil && info.Mode()&os.ModeCharDevice != 0 && slices.Contains([]string{"y", "yes"}, strings.ToLower(a.prompt("Go on? [y/N] "))) {
			return nil
		}
	}
	return errors.New("not confirmed, so nothing was changed; if this is what you mean, give --yes")
}

// prompt returns the line that is typed, or nothing at the end of input or on an interrupt.
func (a *admin) prompt(question string) string {
	a.cmd.PrintErr("\n" + question)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.cmd.InOrStdin()).ReadString('\n')
		typed <- line
	}()
	line := ""
	select {
	case line = <-typed:
	case <-a.cmd.Context().Done():
	}
	if !strings.HasSuffix(line, "\n") {
		a.cmd.PrintErrln()
	}
	return strings.TrimSpace(line)
}
