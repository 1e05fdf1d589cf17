package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// productSource returns the Go files of the programs that the units run, by their paths.
func productSource(t *testing.T) map[string]string {
	t.Helper()
	files := map[string]string{}
	for _, root := range []string{"../../internal", "../../client", "../../cmd"} {
		check(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, "_darwin.go") {
				return err
			}
			text, err := os.ReadFile(path)
			files[path] = string(text)
			return err
		}))
	}
	return files
}

func TestTheUnitsAllowTheSocketsThatTheProgramOpensAndKillItForNoCall(t *testing.T) {
	t.Parallel()
	var families []string
	for _, text := range productSource(t) {
		families = append(families, regexp.MustCompile(`\bAF_[A-Z0-9]+`).FindAllString(text, -1)...)
	}
	for _, unit := range []string{"headroom.service", "headroom-gateway.service"} {
		path := filepath.Join("../../deploy", unit)
		text, err := os.ReadFile(path)
		check(t, err)
		allowed := strings.Fields(regexp.MustCompile(`(?m)^RestrictAddressFamilies=(.*)`).FindStringSubmatch(string(text))[1])
		for _, family := range families {
			check(t, unless(slices.Contains(allowed, family), "%s does not allow %s", unit, family))
		}
		check(t, logHas(path, "\nSystemCallErrorNumber=ENOSYS\n"))
	}
}

// The standard dialer gives a name's first address most of a call's time, even if that address drops packets.
func TestOnlyThePackageNamesDials(t *testing.T) {
	t.Parallel()
	direct := regexp.MustCompile(`\b(net|tls)\.Dial|http\.(Get|Post)\(`)
	library, given := regexp.MustCompile(`http\.(Transport\{|DefaultTransport)|nats\.Connect\(`), regexp.MustCompile(`names\.Dial`)
	for path, text := range productSource(t) {
		if !strings.Contains(path, "/host/names/") && (direct.MatchString(text) || library.MatchString(text) && !given.MatchString(text)) {
			t.Errorf("%s dials by itself", path)
		}
	}
}
