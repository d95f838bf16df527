package chaos

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
)

// mostLost is how much a restore from a followed backup may lose.
const mostLost = 5 * time.Second

func (r *run) backupFile() string { return filepath.Join(r.Dir, "backup") }

// startBackup runs "backup --follow" beside the first actor.
func (r *run) startBackup() {
	var addrs []string
	for _, site := range r.cluster.Sites {
		addrs = append(addrs, site.Addr)
	}
	r.backup = &process{site: r.actors[0].site, config: r.actors[0].config, prefix: "backup-",
		argv: []string{r.Binary, "backup", r.backupFile(), "--follow", "--addr", strings.Join(addrs, ",")}}
	r.startActor(r.backup)
}

// loseBackup kills the command under load, as a disaster would end its feed. It returns the versions that a restore owes.
func (r *run) loseBackup() (owed map[string]uint64) {
	owed, err := keptVersions(r.ctx, r.reader.Client)
	r.check(err)
	r.sleep(mostLost)
	r.killBackup()
	return owed
}

func (r *run) killBackup() {
	if !r.backup.running() {
		r.fail("backup-follows", "the command has ended by itself: %v", r.backup.cmd.ProcessState)
	}
	r.backup.end(syscall.SIGKILL)
}

// keptVersions lists the records that are never deleted, and whose versions therefore only rise.
func keptVersions(ctx context.Context, c *client.Client) (map[string]uint64, error) {
	versions := map[string]uint64{}
	for found, err := range c.List(ctx, client.Filter{}) {
		if err != nil {
			return nil, err
		}
		if _, class := record.Split(found.Key); class == record.Kept || class == record.Bundled {
			versions[found.Key] = found.Version
		}
	}
	return versions, nil
}

// restoreBackup fills a new cluster of one site.
func (r *run) restoreBackup(owed map[string]uint64) error {
	cluster, err := launch.Create(launch.Spec{Dir: filepath.Join(r.Dir, "restored"), Binary: r.Binary, Sites: []int{1}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
	defer cancel()
	site := cluster.Sites[0]
	if err := errors.Join(cluster.Start(), cluster.WaitReady(ctx)); err != nil {
		return err
	}
	if err := r.command(r.Binary, "restore", r.backupFile(), "--generation", "1", "--region", site.Region, "--addr", site.Addr); err != nil {
		return err
	}
	c, err := client.Dial([]string{site.Addr})
	if err != nil {
		return err
	}
	defer c.Close()
	restored, err := keptVersions(ctx, c)
	for key, version := range owed {
		if err == nil && restored[key] < version {
			r.fail("backup-follows", "%s is restored at version %d, and had %d at %v before the end", key, restored[key], version, mostLost)
		}
	}
	return err
}
