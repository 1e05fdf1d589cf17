package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	// Times, ports and shares differ from run to run.
	incidental = regexp.MustCompile(`\d{4}-\S+Z \(in \w+\)|after \S+;|127.0.0.1:\d+| \([\d.]+%\)`)
	inMbps     = regexp.MustCompile(`^[\d.]+Mbps$`)
)

// shown is a command on a page, and what the page says that it prints.
type shown struct {
	args   []string
	output string
}

func commandsOn(t *testing.T, page string) (all []shown) {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	check(t, err)
	for _, found := range consoleBlock.FindAllStringSubmatch(string(text), -1) {
		for _, step := range strings.Split(found[1], "$ headroom ")[1:] {
			command, output, _ := strings.Cut(step, "\n")
			all = append(all, shown{strings.Fields(command), output})
		}
	}
	return all
}

// matches compares word for word. A line of dots stands for any lines. The page reserves only whole
// hundreds of Mbps, so any other rate is the steward's choice, and stands for any.
func (s shown) matches(output string) error {
	pattern := ""
	for _, word := range strings.Fields(incidental.ReplaceAllString(s.output, "")) {
		switch {
		case word == "...":
			pattern += `(.* )?`
		case inMbps.MatchString(word) && !strings.HasSuffix(word, "00Mbps"):
			pattern += `\S+ `
		default:
			pattern += regexp.QuoteMeta(word) + " "
		}
	}
	got := ""
	for _, word := range strings.Fields(incidental.ReplaceAllString(output, "")) {
		got += word + " "
	}
	return unless(regexp.MustCompile("^"+pattern+"$").MatchString(got), "headroom %v printed\n%s\nand the page has\n%s", s.args, output, s.output)
}

func TestTheStartPageFromTopToBottom(t *testing.T) {
	t.Parallel()
	dir := filepath.Dir(writeFile(t, block(t, "start.md", "max_ttl")))
	commands := commandsOn(t, "start.md")
	check(t, unless(len(commands) > 10, "only %d commands were found", len(commands)))
	cluster := spawnWith(t, func(b *background) { b.Dir = dir }, commands[0].args...)
	eventually(t, func() error {
		output, _ := os.ReadFile(cluster.log)
		return commands[0].matches(string(output))
	})
	for _, command := range commands[1:] {
		run := func() error {
			cmd := exec.CommandContext(t.Context(), binary, command.args...)
			cmd.Dir = dir
			output, err := cmd.CombinedOutput()
			if (err != nil) != strings.Contains(command.output, "rejected") {
				return unless(false, "headroom %v ended with %v: %s", command.args, err, output)
			}
			return command.matches(string(output))
		}
		// A reader gives an order once, and again only where the page says to wait, or the edge says that quota is on its way.
		looks := command.args[0] == "link" || command.args[0] == "status"
		eventually(t, func() error {
			err := run()
			if err != nil && !looks && !strings.Contains(err.Error(), "has asked for more. Try again") {
				t.Fatal(err)
			}
			return err
		})
	}
}
