package chaos

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
)

// refusalLimit is how long a node may run on a disk that is not its own.
const refusalLimit = 10 * time.Second

// runTwin leaves the disks of an earlier cluster with the same topology, and other values under the same keys.
func (r *run) runTwin(spec launch.Spec) (err error) {
	if !r.draws("foreign-disk") {
		return nil
	}
	spec.Dir = filepath.Join(r.Dir, "twin")
	if r.twin, err = r.create(spec); err != nil {
		return err
	}
	defer r.twin.Close()
	ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
	defer cancel()
	if err := errors.Join(r.twin.Start(), r.twin.WaitReady(ctx)); err != nil {
		return err
	}
	c, err := client.Dial([]string{r.twin.Sites[0].Addr}, client.WithDialer(r.dial))
	if err != nil {
		return err
	}
	defer c.Close()
	session, err := c.Open(ctx, client.Controller{Name: "foreigner", TTL: longestTTL})
	if err != nil {
		return err
	}
	fill := r.each(r.twin.Sites, func(site *launch.Site) (err error) {
		for _, key := range actor.Keys(site.Name) {
			_, failure := session.Create(ctx, key, []byte("foreign"))
			err = errors.Join(err, failure)
		}
		return err
	})
	fill()
	return r.err
}

// swapDisk starts a node on the twin's disk of its site, or on another site's of this cluster. It must exit,
// say why, and leave the disk as it was. Then it gets its own back.
func (o *round) swapDisk() {
	site, donor, rebooted := o.site(), choose(o.run, o.cluster.Sites), o.random.IntN(2) == 0
	source, whose := o.twin.Site(site.Name).DataDir, "the twin"
	// The first image is from before any node ran, and belongs to nobody.
	if images := o.images[donor]; o.random.IntN(2) == 0 && donor != site && len(images) > 1 {
		source, whose = images[len(images)-1], donor.Name
	}
	if len(o.take(site)) == 0 {
		return
	}
	own := site.DataDir + ".own"
	var started time.Time
	var before map[string][sha256.Size]byte
	o.whileDown([]*launch.Site{site}, fmt.Sprintf("start %s on a disk of %s (reboot %t)", site.Name, whose, rebooted), func() {
		if site.Kill(); rebooted {
			o.check(site.Reboot())
		}
		o.check(errors.Join(os.Rename(site.DataDir, own), os.Mkdir(site.DataDir, 0o700), os.CopyFS(site.DataDir, os.DirFS(source))))
		before, started = o.digests(site.DataDir), time.Now()
		o.check(site.Start())
	}, func() {
		o.demandRefusal(site, before, started.Add(refusalLimit))
		site.Kill()
		o.check(errors.Join(os.RemoveAll(site.DataDir), os.Rename(own, site.DataDir), site.Start()))
	})
}

func (r *run) demandRefusal(site *launch.Site, before map[string][sha256.Size]byte, by time.Time) {
	for site.Running() && time.Now().Before(by) {
		time.Sleep(50 * time.Millisecond)
	}
	switch running, tail := site.Running(), site.LogTail(); {
	case running:
		r.fail("refuses-foreign", "%s runs on a foreign disk", site.Name)
	case !strings.Contains(tail[strings.LastIndex(tail, "\n")+1:], "the disk is not this node's"):
		r.fail("refuses-foreign", "%s does not say why it exits: %s", site.Name, tail)
	case !maps.Equal(before, r.digests(site.DataDir)):
		r.fail("refuses-foreign", "%s changed a foreign disk", site.Name)
	}
}

// digests leaves out empty files, such as a lock.
func (r *run) digests(dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	r.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) > 0 {
			sums[path] = sha256.Sum256(data)
		}
		return err
	}))
	return sums
}
