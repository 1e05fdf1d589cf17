package e2e

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// browser is a page in headless Chromium, driven by the DevTools protocol over a pair of pipes.
type browser struct {
	t        *testing.T
	commands *os.File
	replies  *bufio.Reader
	session  string
	sent     int
}

type object = map[string]any

func openPage(t *testing.T, url string, flags ...string) *browser {
	t.Helper()
	cmd := exec.Command(needProgram(t, "chromium"), append(flags, "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--no-proxy-server", "--remote-debugging-pipe")...)
	itsCommands, commands, err := os.Pipe()
	check(t, err)
	replies, itsReplies, err := os.Pipe()
	check(t, err)
	cmd.ExtraFiles = []*os.File{itsCommands, itsReplies}
	check(t, errors.Join(cmd.Start(), itsCommands.Close(), itsReplies.Close(), replies.SetDeadline(time.Now().Add(3*hung))))
	t.Cleanup(func() { _ = errors.Join(commands.Close(), cmd.Wait(), replies.Close()) }) // It ends with its pipe, with any status.

	b := &browser{t: t, commands: commands, replies: bufio.NewReader(replies)}
	target := b.call("Target.createTarget", object{"url": url})["targetId"]
	b.session = b.call("Target.attachToTarget", object{"targetId": target, "flatten": true})["sessionId"].(string)
	return b
}

// call returns nil if the browser refuses, as it may while a page loads.
func (b *browser) call(method string, params object) object {
	b.t.Helper()
	b.sent++
	command := object{"id": b.sent, "method": method, "params": params}
	if b.session != "" {
		command["sessionId"] = b.session
	}
	text, err := json.Marshal(command)
	check(b.t, err)
	_, err = b.commands.Write(append(text, 0))
	check(b.t, err)
	for {
		var reply struct {
			ID     int
			Result object
		}
		text, err := b.replies.ReadBytes(0)
		check(b.t, err)
		if check(b.t, json.Unmarshal(text[:len(text)-1], &reply)); reply.ID == b.sent {
			return reply.Result
		}
	}
}

func (b *browser) evaluate(script string) string {
	b.t.Helper()
	result, _ := b.call("Runtime.evaluate", object{"expression": script})["result"].(object)
	text, _ := result["value"].(string)
	return text
}

func (b *browser) shows(text string) {
	b.t.Helper()
	eventually(b.t, func() error {
		seen := b.evaluate("document.body.innerText")
		return unless(strings.Contains(seen, text), "the page does not show %q, but:\n%s", text, seen)
	})
}

func (b *browser) signIn(token string) {
	b.t.Helper()
	b.evaluate(`document.getElementById("token").focus(); document.activeElement.select()`)
	b.call("Input.insertText", object{"text": token})
	b.call("Input.dispatchKeyEvent", object{"type": "keyDown", "key": "Enter", "text": "\r"})
}

func TestABrowserSignsInToThePageOverTLS(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	at := []string{"--dir", edge.dir, "--api", "https://" + edge.address}
	var added struct{ Token string }
	check(t, json.Unmarshal([]byte(saved(t, append([]string{"token", "add", "viewer", "--role", "read", "--json"}, at...)...)), &added))
	pem := edge.file(t, "nodes/e0/node.pem")
	identity, err := tls.X509KeyPair(pem, pem)
	check(t, err)
	key := sha256.Sum256(identity.Leaf.RawSubjectPublicKeyInfo)
	profile, err := os.MkdirTemp("", "headroom-browser") //nolint:usetesting // The browser's helpers may still write there, which must not fail the test.
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(profile) })

	b := openPage(t, "https://"+edge.address, "--user-data-dir="+profile, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(key[:]))
	b.shows("This edge needs a token")
	b.signIn("not-a-token")
	b.shows("That token was refused")
	b.signIn(" " + added.Token + " ")
	b.shows("Healthy: every edge reports")
	if kept := b.evaluate("JSON.stringify([location.href, document.cookie, localStorage, sessionStorage])"); strings.Contains(kept, added.Token) {
		t.Errorf("the token is kept in %s", kept)
	}
	succeeds(t, append([]string{"token", "revoke", "viewer"}, at...)...)
	b.shows("That token was refused")
}
