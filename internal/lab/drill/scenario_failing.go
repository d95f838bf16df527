package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
)

const (
	ownDiskBytes = 2 << 30
	// restartPause is that of the packaged service.
	restartPause = 500 * time.Millisecond
)

// In these drills the disks of the first region fail under running nodes.
var failingDiskScenarios = []Scenario{
	{
		Name:    "stalled-disks",
		Summary: "A region's disks stop answering: no write may fail, and a frozen controller's records still move",
		Tune:    largeValues,
		Prepare: (*Drill).mountDisks,
		Victims: lastSite,
		Demand:  func(s *check.Summary) error { return errors.Join(someFailover(s), noWriteFails(s)) },
		Play: func(d *Drill) {
			stall := d.begin(check.Fault{Name: "the disks of r0 stall"})
			d.eachDisk(disk.Stall)
			d.sleep(longPause)
			victim := lastSite(d.layout)
			fault := d.begin(check.Fault{Name: "a controller freezes", Silenced: victim})
			d.pauseControllers(victim)
			fault.awaitFailover()
			d.resumeControllers(victim)
			fault.end()
			stall.last(pastDeadline)
			d.eachDisk(disk.Resume)
			stall.end()
			d.relyOnFirstRegion()
		},
	},
	{
		Name:    "full-disks",
		Summary: "A region's disks fill up; once they have room, it must stand in for another",
		Tune:    largeValues,
		Prepare: (*Drill).mountDisks,
		Demand:  someFailover,
		Play: func(d *Drill) {
			fault := d.begin(check.Fault{Name: "the disks of r0 are full"})
			// What fills a disk also takes the room that its node frees, on which a node could otherwise live.
			for end := time.Now().Add(longPause); time.Now().Before(end) && d.ctx.Err() == nil; {
				d.eachDisk(disk.Fill)
				d.supervise(restartPause)
			}
			d.eachDisk(disk.Free)
			d.supervise(shortFault)
			d.expectInLogs(d.firstLeader(), "no space left")
			fault.end()
			d.relyOnFirstRegion()
		},
	},
	{
		Name:    "corrupt-disks",
		Summary: "Bytes change on a region's disks and its nodes restart; it must then stand in for another",
		Tune:    largeValues,
		Demand:  someFailover,
		Play: func(d *Drill) {
			d.sleep(shortFault) // Every cell has a checkpoint by then.
			// The region's nodes are all killed, which cuts its controllers off.
			fault := d.begin(check.Fault{Name: "the disks of r0 are corrupt", Excused: d.region(0)})
			d.eachNode(d.region(0), d.corrupt)
			d.supervise(shortFault)
			d.killNodes(d.region(0))
			d.supervise(longPause)
			d.expectInLogs(d.firstLeader(), "corrupt")
			fault.end()
			d.relyOnFirstRegion()
		},
	},
}

// largeValues makes cells write checkpoints and new log files within a short drill.
func largeValues(o *Options) {
	o.Workload.Records, o.Workload.Writes, o.Workload.ValueBytes = 600, 150, 16<<10
}

func lastSite(l *layout) sites { return l.all()[len(l.fleet)-1:] }

func (d *Drill) mountDisks() error { return d.giveDisks(d.region(0), ownDiskBytes) }

func (d *Drill) giveDisks(set sites, bytes int64) error {
	for _, node := range d.nodes(set) {
		disk, err := d.stage.mount(node, bytes)
		if err != nil {
			return err
		}
		d.disks = append(d.disks, disk)
		if err := datadir.Format(node.DataDir); err != nil {
			return err
		}
	}
	return nil
}

func (d *Drill) eachDisk(do func(disk) error) {
	for _, disk := range d.disks {
		d.must(do(disk))
	}
}

// supervise restarts the nodes that exit, as their service manager would.
func (d *Drill) supervise(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end) && d.sleep(restartPause); {
		d.must(d.cluster.Start())
	}
}

// expectInLogs shows that a fault did bite.
func (d *Drill) expectInLogs(set sites, text string) {
	for _, node := range d.nodes(set) {
		log, err := os.ReadFile(node.LogFile)
		if d.must(err); !strings.Contains(string(log), text) {
			d.expect(fmt.Errorf("node %s never logged %q", node.Name, text))
		}
	}
}

// corrupt changes a few bytes of every file on the first node, and of a third of them on the others.
func (d *Drill) corrupt(node *launch.Site) error {
	const bytesPerFile = 4
	random := rand.New(rand.NewPCG(d.Seed, uint64(node.Index)))
	return filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && (node.Name == d.siteName(d.firstLeader()) || random.IntN(3) == 0) {
			err = changeBytes(path, bytesPerFile, random)
		}
		// The node deletes files as it runs.
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func changeBytes(path string, count int, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for one := []byte{0}; err == nil && count > 0 && info.Size() > 0; count-- {
		at := random.Int64N(info.Size())
		if _, err = file.ReadAt(one, at); err == nil {
			one[0] ^= byte(1 + random.IntN(255))
			_, err = file.WriteAt(one, at)
		}
	}
	return err
}
