package chaos

import (
	"os"
	"os/exec"
	"slices"
	"syscall"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// process is a client at a site, through all its incarnations.
type process struct {
	site   *launch.Site
	config actor.Config
	// argv, unless nil, starts it in place of this program. prefix starts the name of its history.
	argv   []string
	prefix string
	cmd    *exec.Cmd
	exited chan struct{}
	log    *record.Log
}

func (p *process) name() string { return p.prefix + p.config.Process() }

// start runs a command on a site's network, with the run's host names.
func (r *run) start(site *launch.Site, cmd *exec.Cmd) error {
	if r.network == nil {
		return cmd.Start()
	}
	if r.book != nil {
		const mount = `mount --bind "$0" /etc/hosts && exec "$@"`
		cmd.Args = slices.Concat([]string{"env", "unshare", "--mount", "sh", "-c", mount, r.book.file, cmd.Path}, cmd.Args[1:])
		cmd.Path = "/usr/bin/env"
	}
	return r.network.Start(site.RegionIndex, cmd)
}

func (r *run) startNode(site *launch.Site, cmd *exec.Cmd) error {
	if machine := r.machines[site.Name]; machine != nil {
		machine.Enclose(cmd)
	}
	return r.start(site, cmd)
}

func (r *run) startActor(p *process) {
	p.config.Incarnation++
	argv := p.argv
	if argv == nil {
		argv = []string{r.self()}
	}
	cmd, exited := exec.CommandContext(r.ctx, argv[0], argv[1:]...), make(chan struct{})
	cmd.Env, cmd.Stderr = append(p.config.Environment(), "PYTHONPATH="+r.Python), os.Stderr
	r.check(r.start(p.site, cmd))
	p.cmd, p.exited, p.log = cmd, exited, r.log
	name := p.name()
	go func() {
		r.say("controller %s ended: %v", name, cmd.Wait())
		close(exited)
	}()
}

func (r *run) self() string {
	self, err := os.Executable()
	r.check(err)
	return self
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		p.log.Note(record.Entry{Kind: record.Kill, Detail: p.name()})
	}
	if p.cmd.Process != nil {
		_ = p.cmd.Process.Signal(signal)
	}
}

func (p *process) end(signal syscall.Signal) {
	p.signal(signal)
	<-p.exited
}

// endControllers stops them all before it kills any. One that outlived another could inherit from it, after the watches have ended.
func (r *run) endControllers() {
	all := slices.Concat(r.actors, r.pythons, r.memberProcesses())
	for _, p := range all {
		p.signal(syscall.SIGSTOP)
	}
	for _, p := range all {
		p.end(syscall.SIGKILL)
	}
}
