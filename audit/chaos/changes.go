package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/internal/lab/launch"
)

// command runs the kestrel command, as an operator would.
func (r *run) command(binary string, arguments ...string) error {
	if out, err := exec.CommandContext(r.ctx, binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", binary, arguments, err, out)
	}
	return nil
}

// replaceAuthority follows docs/security.md beside a round's faults. It excuses nothing.
func (r *run) replaceAuthority() {
	// A node looks at its files every 2 s.
	const noticed = 3 * time.Second
	fleet := string(r.cluster.Files)
	for _, step := range []string{"add", "switch", "retire"} {
		r.say("authority %s", step)
		err := r.command(r.Binary, "cert", "authority", step, "--dir", fleet)
		for _, site := range r.cluster.Sites {
			err = errors.Join(err, copyFile(filepath.Join(fleet, "ca", "ca.crt"), filepath.Join(fleet, "sites", site.Name, "ca.crt")))
		}
		if err != nil && r.ctx.Err() == nil {
			r.fail("rotates", "%v", err)
			return
		}
		r.sleep(noticed)
	}
}

func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(to+".new", data, 0o644), os.Rename(to+".new", to))
}

// stutter has the nodes without another fault run late, in spells far shorter than a TTL, as on a machine that is
// short of processor time. It excuses nothing.
func (o *round) stutter() {
	sites := slices.DeleteFunc(slices.Clone(o.cluster.Sites), func(s *launch.Site) bool { return o.taken[s.Name] })
	for _, site := range sites {
		o.taken[site.Name] = true
	}
	spell, over := 50*time.Millisecond+o.upTo(100*time.Millisecond), make(chan struct{})
	o.during(fmt.Sprint("stutter ", spell, " ", names(sites)), func() {
		for _, site := range sites {
			o.errands.Go(func() {
				for {
					site.Pause()
					time.Sleep(spell)
					site.Resume()
					select {
					case <-over:
						return
					case <-time.After(spell):
					}
				}
			})
		}
	}, func() { close(over) })
}

// whileDown plans a fault in which the sites' nodes lose what they hold in memory.
func (o *round) whileDown(sites []*launch.Site, what string, do, undo func()) {
	var entries []*record.Entry
	o.during(what, func() {
		for _, site := range sites {
			entries = append(entries, o.log.Begin(record.Entry{Kind: record.Down, Detail: site.Name}))
		}
		do()
	}, func() {
		undo()
		for _, e := range entries {
			o.log.End(e, nil)
		}
	})
}
