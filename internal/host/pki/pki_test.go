package pki

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func write(t *testing.T, path string, text []byte) {
	t.Helper()
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
}

func identity(t *testing.T, a *Authority, id unit.NodeID, validity time.Duration) *Identity {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.pem")
	write(t, path, must(a.Issue(Subject{ID: id, Name: "edge", Hosts: []string{"127.0.0.1"}}, validity)))
	return must(LoadIdentity(id, path, a.CertPEM(), slog.New(slog.DiscardHandler)))
}

// shake reports whether both ends accept each other.
func shake(t *testing.T, client, server *tls.Config) bool {
	t.Helper()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	served := make(chan error)
	go func() {
		c := must(l.Accept())
		defer c.Close()
		served <- tls.Server(c, server).Handshake()
	}()
	c := must(net.Dial("tcp", l.Addr().String()))
	defer c.Close()
	dialErr := tls.Client(c, client).Handshake()
	return <-served == nil && dialErr == nil
}

func TestWhoMayConnect(t *testing.T) {
	ours, theirs := must(NewAuthority("ours")), must(NewAuthority("theirs"))
	server := identity(t, ours, 1, time.Hour)
	impostor := identity(t, theirs, 2, time.Hour).DialConfig(1)
	impostor.RootCAs = server.trust.Load().roots
	caller := ours.NewCredential().TLS()
	caller.ServerName = "127.0.0.1"
	for _, c := range []struct {
		name           string
		client, server *tls.Config
		want           bool
	}{
		{"a node of the cluster", identity(t, ours, 2, time.Hour).DialConfig(1), server.AcceptConfig(), true},
		{"another node at the dialled address", identity(t, ours, 2, time.Hour).DialConfig(3), server.AcceptConfig(), false},
		{"a node of another cluster", impostor, server.AcceptConfig(), false},
		{"a listener of another cluster", server.DialConfig(2), identity(t, theirs, 2, time.Hour).AcceptConfig(), false},
		{"an expired node", identity(t, ours, 2, -time.Hour).DialConfig(1), server.AcceptConfig(), false},
		{"a client at the peer port", caller, server.AcceptConfig(), false},
		{"a client at the API port", caller, server.APIConfig(), true},
	} {
		if got := shake(t, c.client, c.server); got != c.want {
			t.Errorf("%s: accepted = %v, want %v", c.name, got, c.want)
		}
	}
}

func TestRenewalTakesOnlyAGoodFile(t *testing.T) {
	ours := must(NewAuthority("ours"))
	i := identity(t, ours, 1, time.Hour)
	first := i.Expires()
	good := must(ours.Issue(Subject{ID: 1}, 48*time.Hour))
	for name, text := range map[string][]byte{
		"half copied":       good[:len(good)/2],
		"empty":             nil,
		"another node's":    must(ours.Issue(Subject{ID: 2}, 48*time.Hour)),
		"another cluster's": must(must(NewAuthority("theirs")).Issue(Subject{ID: 1}, 48*time.Hour)),
	} {
		if write(t, i.path, text); !i.Expires().Equal(first) {
			t.Errorf("took up a file that is %s", name)
		}
	}
	if write(t, i.path, good); !i.Expires().After(first) {
		t.Error("did not take up the renewed certificate")
	}
}

func TestDigestMatchesOnlyItsToken(t *testing.T) {
	if d := DigestOf("a"); !d.Matches("a") || d.Matches("b") || d.Matches(string(d)) || Digest("").Matches("") {
		t.Error("a digest must match its token and nothing else")
	}
}

func TestBadCredentialFilesAreExplained(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	for text, want := range map[string]string{
		"JUSTATOKEN\n":             "is not a credential",
		`{"format":2,"token":"x"}`: "has format 2",
		`{"format":1,"token":"x"}`: "CA certificate",
	} {
		write(t, path, []byte(text))
		if _, err := LoadCredential(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
