package chaos

// Outsiders are the controllers that are not written against the Go library: Python's, and "kestrel hold".

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/record"
)

const holdPrefix = "hold-"

// hold is a site's "kestrel hold", which is started again whenever it exits.
type hold struct {
	actor   *process
	current atomic.Pointer[exec.Cmd]
	// signalled says that a fault has struck the present one.
	signalled atomic.Bool
}

func (r *run) guardedKey() string { return r.names[0] + "/" + record.Guarded + "-0" }

// startOutsiders returns the function that ends them.
func (r *run) startOutsiders() (end func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var keepers sync.WaitGroup
	for _, beside := range r.actors {
		if r.Python != "" && beside.site.Index == 0 {
			p := &process{site: beside.site, config: beside.config, prefix: "python-", argv: []string{"python3", "-B", "-c", actor.Python}}
			p.config.Addrs = []string{p.site.HTTP}
			r.pythons = append(r.pythons, p)
			r.startActor(p)
		}
		if r.Holds {
			h, config, self := &hold{actor: beside}, beside.config, r.self()
			config.Role, config.Key, config.Addrs, config.Runner = actor.Program, r.guardedKey(), config.Addrs[:1], os.Getpid()
			r.holds = append(r.holds, h)
			keepers.Go(func() {
				for ; ctx.Err() == nil; r.sleep(100 * time.Millisecond) {
					r.runHold(ctx, h, config, self)
				}
			})
		}
	}
	return func() {
		cancel()
		keepers.Wait()
	}
}

func (r *run) runHold(ctx context.Context, h *hold, config actor.Config, program string) {
	const exitFenced, exitUnknown = 3, 5
	site := h.actor.site
	cmd := exec.CommandContext(ctx, r.Binary, "hold", config.Key, "--wait", "--name", holdPrefix+site.Name, "--addr", site.Addr, "--", program)
	var output strings.Builder
	cmd.Env, cmd.Stderr, cmd.WaitDelay = config.Environment(), &output, 10*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	h.signalled.Store(false)
	err := r.start(site, cmd)
	if err == nil {
		h.current.Store(cmd)
		err = cmd.Wait()
	}
	exit, _ := errors.AsType[*exec.ExitError](err)
	documented := err == nil || (exit != nil && exit.ExitCode() >= exitFenced && exit.ExitCode() <= exitUnknown)
	if !documented && !h.signalled.Load() && ctx.Err() == nil {
		r.fail("no-crash", "hold at %s: %v: %s", site.Name, err, &output)
	}
}

func (o *round) stopPython() { o.stopActor(choose(o.run, o.pythons)) }

// untouchedPythons names the Python controllers that no fault has struck, and whose one node none has.
func (o *round) untouchedPythons() (names []string) {
	for _, p := range o.pythons {
		if site := p.site.Name; !o.impaired[site] && !slices.Contains(o.linkEnds, site) && !o.takenActors[p.prefix+site] {
			names = append(names, p.prefix+site)
		}
	}
	return names
}

// stopHold signals the "kestrel hold" that runs the program, and not the program. A site's claims
// are for all its controllers, so it loses them.
func (o *round) stopHold() {
	signal, struck := o.signal(), new(exec.Cmd)
	o.during(fmt.Sprint("hold ", signal), func() {
		ctx, cancel := context.WithTimeout(o.ctx, time.Second)
		defer cancel()
		found, _ := o.reader.Get(ctx, o.guardedKey(), "")
		for _, h := range o.holds {
			if name := h.actor.site.Name; strings.HasPrefix(found.Owner, holdPrefix+name+"@") {
				o.say("it runs at %s", name)
				o.takenActors[name], struck = true, h.current.Load()
				h.signalled.Store(true)
				_ = struck.Process.Signal(signal)
			}
		}
	}, func() {
		if struck.Process != nil {
			_ = struck.Process.Signal(syscall.SIGCONT)
		}
	})
}
