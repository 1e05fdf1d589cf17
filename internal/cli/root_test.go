package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestMistakesNameTheCause(t *testing.T) {
	junk := t.TempDir()
	if err := os.WriteFile(filepath.Join(junk, "notes.txt"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		args []string
		code int
		want string
	}{
		{[]string{"link"}, exitUsage, "Usage: headroom link ID"},
		{[]string{"up", "network.yaml"}, exitUsage, "Usage: headroom up [--topology FILE]"},
		{[]string{"status", "--dir", junk}, exitUsage, "give --dir or --api"},
		{[]string{"up", "--dir", junk}, exitFailed, "A new cluster needs a new or empty folder"},
	} {
		var out strings.Builder
		if code := Run(t.Context(), c.args, nil, &out, &out); code != c.code || !strings.Contains(out.String(), c.want) {
			t.Errorf("%v: want exit %d and %q, got exit %d:\n%s", c.args, c.code, c.want, code, &out)
		}
	}
}

func TestCompletionOffersTheClustersNames(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "net.yaml")
	if err := os.WriteFile(file, []byte(thinTopology), 0o600); err != nil {
		t.Fatal(err)
	}
	var errs strings.Builder
	if Run(t.Context(), []string{"init", "--topology", file, "--dir", dir}, nil, &errs, &errs) != 0 {
		t.Fatal(&errs)
	}
	for line, want := range map[string]string{
		"list --edge": "a\nb\n",
		"fault kill":  "a\nb\n",
		"link":        "wide\nnarrow\n",
		"refound":     "core-s1\n",
	} {
		words := strings.Fields(line)
		var out strings.Builder
		Run(t.Context(), slices.Concat([]string{"__complete", words[0], "--dir", dir}, words[1:], []string{""}), nil, &out, &errs)
		if !strings.HasPrefix(out.String(), want) {
			t.Errorf("%s: got %q, want it to start with %q", line, &out, want)
		}
	}
}
