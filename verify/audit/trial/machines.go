package trial

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

func (c *cluster) folder(edge string) string {
	return filepath.Join(c.dir, "nodes", strings.TrimPrefix(edge, oneHalf))
}

// zeroTail makes the last 4 KiB that a killed edge wrote to its own log read back as zeros, and so the last 4 KiB of its journal's records.
func (c *cluster) zeroTail(edge string) error {
	if err := zeroJournalsTail(filepath.Join(c.logs(edge), "journal", "ring")); err != nil {
		return err
	}
	files, err := filepath.Glob(filepath.Join(c.logs(edge), "edge-*", "*.seg"))
	if err != nil {
		return err
	}
	// The next file may have been made ready, and is then all zeros.
	for _, file := range slices.Backward(files) {
		content, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if end := len(bytes.TrimRight(content, "\x00")); end > 0 {
			clear(content[max(0, end-4096):end])
			return os.WriteFile(file, content, 0o600)
		}
	}
	return fmt.Errorf("no log of its own in %s", c.logs(edge))
}

// zeroJournalsTail takes both copies of the last commits. Each block of 4 KiB has its records' length at 4, and its commit's number at 8.
func zeroJournalsTail(file string) error {
	content, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) { // An earlier release has none.
		return nil
	} else if err != nil {
		return err
	}
	commit := func(block []byte) uint64 { return binary.LittleEndian.Uint64(block[8:]) }
	blocks := slices.SortedFunc(slices.Chunk(content, 4096), func(a, b []byte) int { return cmp.Compare(commit(b), commit(a)) })
	for zeroed, last := 0, uint64(0); len(blocks) > 0 && commit(blocks[0]) > 1 && (zeroed < 2*4096 || commit(blocks[0]) == last); blocks = blocks[1:] {
		zeroed, last = zeroed+int(binary.LittleEndian.Uint16(blocks[0][4:])), commit(blocks[0])
		clear(blocks[0])
	}
	return os.WriteFile(file, content, 0o600)
}

// breakDisk makes every write of a running edge fail that lies past the first 4 KiB of a file.
func (c *cluster) breakDisk(edge string) error {
	commands, err := filepath.Glob("/proc/[0-9]*/cmdline")
	if err != nil {
		return err
	}
	for _, file := range commands {
		command, _ := os.ReadFile(file) // other processes come and go
		if slices.Contains(strings.Split(string(command), "\x00"), c.folder(edge)) {
			return exec.Command("prlimit", "--pid", filepath.Base(filepath.Dir(file)), "--fsize=4096").Run()
		}
	}
	return fmt.Errorf("no process runs %s", c.folder(edge))
}

// startClone runs a copy of a paused edge's folder as another machine would, with a boot mark of its own.
func (c *cluster) startClone(edge, peer, api string) error {
	folder := filepath.Join(c.dir, "clone-"+edge)
	if err := copyAll(c.folder(edge), folder); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(folder, "edge.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	marks, err := os.MkdirTemp("/dev/shm", "audit-")
	if err != nil {
		return err
	}
	c.marks = append(c.marks, marks)
	clone := exec.Command(c.binary, "edge", "--dir", folder, "--api-listen", api, "--peer-listen", peer)
	clone.Env, clone.Stderr = append(os.Environ(), "HEADROOM_RUN_DIR="+marks), log
	if err := clone.Start(); err != nil {
		return err
	}
	c.clones = append(c.clones, clone)
	return awaitListener("the clone of "+edge, api)
}

func copyAll(from, to string) error {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, out)
	}
	return nil
}

// freeAddress is one on loopback that nothing listens at.
func freeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}
