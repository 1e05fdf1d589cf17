package topology

import (
	"os/exec"
	"testing"
)

func TestAShellReadsAnIDAsItself(t *testing.T) {
	var ascii []byte
	for c := byte(' '); c <= '~'; c++ {
		ascii = append(ascii, c)
	}
	for _, id := range []string{"olt1->hub", "CKT 42 (spare)", "x;echo ran", "São Tomé's $HOME", "a" + string(ascii)} {
		shell := exec.Command("sh", "-c", "printf '[%s]' "+ShellWord(id))
		shell.Dir = t.TempDir()
		if out, err := shell.Output(); err != nil || string(out) != "["+id+"]" {
			t.Errorf("%q is read as %s, %v", id, out, err)
		}
	}
	if plain := "CKT-42/hub_a.1"; ShellWord(plain) != plain {
		t.Errorf("got %s", ShellWord(plain))
	}
}
