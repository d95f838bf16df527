package chaos

// Members are Python and Java controllers in the actors' pool. Each has its own "kestrel sidecar".

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/record"
)

const (
	javaPrefix = "java-"
	jvmPause   = 10 * time.Second
)

type member struct{ program, sidecar *process }

func (m member) name() string { return m.program.prefix + m.program.site.Name }

// startMembers gives each region one of each language.
func (r *run) startMembers() {
	for _, beside := range r.actors {
		if r.Java != "" && beside.site.Index == 0 {
			r.startMember(beside, "py-", "python3", "-B", "-c", actor.PythonMember)
			r.startMember(beside, javaPrefix, "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", r.Java, "Member")
		}
	}
}

func (r *run) startMember(beside *process, prefix string, argv ...string) {
	site := beside.site
	socket := filepath.Join(r.Dir, prefix+site.Name+".sock")
	m := member{
		program: &process{site: site, config: beside.config, prefix: prefix, argv: argv},
		sidecar: &process{site: site, config: beside.config, prefix: "sidecar-" + prefix},
	}
	m.program.config.Incarnation = -1
	m.program.config.Addrs = []string{socket}
	m.sidecar.argv = []string{r.Binary, "sidecar", "--socket", socket, "--addr", site.Addr}
	r.members = append(r.members, m)
	r.startActor(m.sidecar)
	r.startActor(m.program)
}

// awaitMembers returns once each has written the record that it founds. A JVM can outlast the calm as it starts.
// A fault would then fail its first acquire, and the checker would demand an heir for a record that never had an owner.
func (r *run) awaitMembers() {
	deadline := time.Now().Add(recoveryLimit)
	for _, m := range r.members {
		key := m.program.site.Name + "/" + record.Kept + "-" + strings.TrimSuffix(m.program.prefix, "-")
		for ; r.ctx.Err() == nil; r.sleep(200 * time.Millisecond) {
			if found, err := r.reader.Client.Get(r.ctx, key); err == nil && found.Version > 0 {
				break
			}
			if time.Now().After(deadline) {
				r.fail("keeps-serving", "%s has not written %s, with no fault", m.name(), key)
				return
			}
		}
	}
}

func (r *run) memberProcesses() (all []*process) {
	for _, m := range r.members {
		all = append(all, m.sidecar, m.program)
	}
	return all
}

// untouchedMembers names those that no fault has struck, and whose node none has.
func (o *round) untouchedMembers() (names []string) {
	for _, m := range o.members {
		site := m.program.site.Name
		if !o.impaired[site] && !slices.Contains(o.linkEnds, site) && !o.takenActors[m.name()] {
			names = append(names, m.name())
		}
	}
	return names
}

func (o *round) stopMember() { o.stopActor(choose(o.run, o.members).program) }

// stopSidecar leaves the program running.
func (o *round) stopSidecar(signal syscall.Signal) {
	m := choose(o.run, o.members)
	if o.takenActors[m.name()] {
		return
	}
	o.takenActors[m.name()] = true
	o.interrupt(m.sidecar, m.program, signal)
}

// pauseJVM is a long collection of garbage, which may end before the round's other faults do.
func (o *round) pauseJVM() {
	m := choose(o.run, slices.DeleteFunc(slices.Clone(o.members), func(m member) bool { return m.program.prefix != javaPrefix }))
	if o.takenActors[m.name()] {
		return
	}
	o.takenActors[m.name()] = true
	var pause *record.Entry
	o.steps = append(o.steps, step{at: o.start, what: "pause the JVM of " + m.name(), begins: true, do: func() {
		pause = o.log.Begin(record.Entry{Kind: record.Pause, Detail: m.program.name()})
		m.program.signal(syscall.SIGSTOP)
	}}, step{at: o.start + jvmPause, what: "wake the JVM of " + m.name(), do: func() {
		m.program.signal(syscall.SIGCONT)
		o.log.End(pause, nil)
	}})
}
