package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

// alertOf reads an alert's name without its prefix, and its labels, as in "EdgeDown job=a instance=n1".
func alertOf(text string) map[string]any {
	words := strings.Fields(text)
	labels := map[string]string{"alertname": "Headroom" + words[0]}
	for _, label := range words[1:] {
		name, value, _ := strings.Cut(label, "=")
		labels[name] = value
	}
	return map[string]any{"labels": labels, "annotations": map[string]string{"text": text}}
}

// Each job stands for a cluster with one fault, and so also shows that no rule reaches into another cluster.
func TestAlertmanagerPagesOnceForEachCause(t *testing.T) {
	t.Parallel()
	pages := []string{
		"EdgeDown job=dark instance=n1",
		"LinkFrozen job=cut link=a", "EdgeCutOff job=cut instance=n1 steward=s1",
		"StewardLeaderless job=leaderless steward=s1", "LeaseRunOut job=leaderless instance=n1 steward=s2",
		"EdgeFencedIn job=lost instance=n1", "EdgeFenced job=lost instance=n2",
		"EdgeWaitsForHome job=waits instance=n1", "EdgeNotReady job=waits instance=n2",
	}
	effects := []string{
		"BackupBehind job=dark instance=n2",
		"EdgeCutOff job=leaderless instance=n1 steward=s1", "LeaseRunOut job=leaderless instance=n2 steward=s1",
		"EdgeFenced job=lost instance=n1", "LinkFrozen job=lost link=a",
		"EdgeNotReady job=waits instance=n1",
	}
	for link := range 7 {
		effects = append(effects, fmt.Sprint("LinkFrozen job=dark link=", link))
	}

	var mu sync.Mutex
	var paged []string
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var page struct {
			Alerts []struct{ Annotations struct{ Text string } }
		}
		if err := json.NewDecoder(r.Body).Decode(&page); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range page.Alerts {
			paged = append(paged, a.Annotations.Text)
		}
	}))
	defer pager.Close()
	address := startAlertmanager(t, pager.URL)

	var alerts []map[string]any
	for _, text := range slices.Concat(effects, pages) {
		alerts = append(alerts, alertOf(text))
	}
	body, err := json.Marshal(alerts)
	check(t, err)
	eventually(t, func() error {
		answer, err := http.Post("http://"+address+"/api/v2/alerts", "application/json", bytes.NewReader(body)) //nolint:noctx // The process ends with the test.
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return unless(answer.StatusCode == http.StatusOK, "Alertmanager answers %s", answer.Status)
	})
	sorted := func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(slices.Values(paged))
	}
	eventually(t, func() error { return unless(len(sorted()) >= len(pages), "only %q have paged", sorted()) })
	time.Sleep(time.Second)
	if slices.Sort(pages); !slices.Equal(sorted(), pages) {
		t.Errorf("these paged:\n%q\nin place of:\n%q", sorted(), pages)
	}
}

func startAlertmanager(t *testing.T, pager string) (address string) {
	t.Helper()
	rules, err := os.ReadFile("../../deploy/inhibit.yml")
	check(t, err)
	dir, address := t.TempDir(), rig.FreeAddress(t)
	config := fmt.Sprintf("%s\nroute: {receiver: pager, group_by: [job], group_wait: 2s}\nreceivers: [{name: pager, webhook_configs: [{url: %q}]}]\n", rules, pager)
	check(t, os.WriteFile(filepath.Join(dir, "config.yml"), []byte(config), 0o600))
	cmd := exec.CommandContext(t.Context(), needProgram(t, "prometheus-alertmanager"),
		"--config.file", filepath.Join(dir, "config.yml"), "--storage.path", dir, "--web.listen-address", address, "--cluster.listen-address=")
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed as the test ends.
	return address
}

func TestTheInhibitRulesNameOnlyAlertsThatExist(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/inhibit.yml")
	check(t, err)
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	check(t, err)
	for _, name := range regexp.MustCompile(`Headroom\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(string(alerts), "- alert: "+name+"\n") {
			t.Errorf("there is no alert %s", name)
		}
	}
}
