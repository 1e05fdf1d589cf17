package trial

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"headroom/verify/audit/history"
)

// program is a command that runs beside the cluster, and is killed and started again. Each run has its own two files of output.
type program struct {
	stem  string // of those files
	args  []string
	runs  int
	cmd   *exec.Cmd // nil while it is down
	exits []history.Exit
}

func (c *cluster) program(name string, args ...string) *program {
	return &program{stem: filepath.Join(filepath.Dir(c.dir), name), args: append([]string{c.binary}, append(args, "--dir", c.dir)...)}
}

func (p *program) file(run int, kind string) string { return fmt.Sprint(p.stem, ".", run, ".", kind) }

func (p *program) start(more ...string) error {
	out, err := os.Create(p.file(p.runs, "out"))
	if err != nil {
		return err
	}
	defer out.Close()
	log, err := os.Create(p.file(p.runs, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.args[0], slices.Concat(p.args[1:], more)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = out, log, append(os.Environ(), "XDG_CACHE_HOME="+p.stem+".cache")
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd = cmd
	p.runs++
	return nil
}

func (p *program) signal(signal os.Signal) error {
	if p.cmd == nil {
		return fmt.Errorf("%s does not run", p.stem)
	}
	return p.cmd.Process.Signal(signal)
}

// wait fails unless the program ends with 0.
func (p *program) wait() error {
	cmd := p.cmd
	if p.cmd = nil; cmd == nil {
		return nil
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%s: %w", p.file(p.runs-1, "log"), err)
	}
	return nil
}

// kill notes it if the program had ended by itself.
func (p *program) kill() {
	if p.cmd == nil {
		return
	}
	_ = p.cmd.Process.Kill() // Its state says how it ended.
	_ = p.cmd.Wait()
	if state := p.cmd.ProcessState; state.Exited() {
		p.exits = append(p.exits, history.Exit{Node: filepath.Base(p.stem), Status: state.String()})
	}
	p.cmd = nil
}
