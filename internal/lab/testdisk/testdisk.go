// Package testdisk gives a process a small file system of its own, which can be stalled and filled.
// It needs Linux, root, loop devices, and the tools of e2fsprogs and util-linux.
package testdisk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// ErrUnavailable says that this process cannot mount a file system.
var ErrUnavailable = errors.New("cannot mount a file system (that needs Linux, root and a loop device)")

// keeperScript mounts the image, and thaws and unmounts it when its input ends. That happens however
// its parent dies, which matters because a process that waits on a frozen disk cannot be killed.
// It names the file system by an open descriptor, so it cannot freeze any other.
const keeperScript = `
trap '' HUP INT TERM PIPE
mount -o loop "$1" "$2" || exit
exec 3<"$2"
echo 0
while read -r flag; do
	fsfreeze "$flag" /proc/self/fd/3
	echo $?
done
fsfreeze --unfreeze /proc/self/fd/3 2>/dev/null
exec 3<&-
umount --lazy "$2"
`

// Disk is an ext4 file system in a sparse file. Its methods are not safe for concurrent use.
type Disk struct {
	dir     string
	keeper  *exec.Cmd
	orders  io.WriteCloser
	answers io.Reader
}

// Mount puts an empty file system on the directory dir. Its image is kept beside it.
func Mount(dir string, bytes int64) (*Disk, error) {
	image := dir + ".ext4"
	// No blocks are reserved for root, or a full disk would not be full for a drill's nodes.
	if out, err := exec.Command("mkfs.ext4", "-q", "-m", "0", image, fmt.Sprint(bytes>>10, "k")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %w %s", ErrUnavailable, err, out)
	}
	d := &Disk{dir: dir, keeper: exec.Command("sh", "-c", keeperScript, "keeper", image, dir)}
	d.keeper.Stderr, d.keeper.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	var inErr, outErr error
	d.orders, inErr = d.keeper.StdinPipe()
	d.answers, outErr = d.keeper.StdoutPipe()
	if err := errors.Join(inErr, outErr, d.keeper.Start()); err != nil {
		return nil, err
	}
	if d.await() != nil {
		_ = d.Close() // The keeper has said why it failed.
		return nil, ErrUnavailable
	}
	return d, nil
}

func (d *Disk) await() error {
	var status int
	if _, err := fmt.Fscanln(d.answers, &status); err != nil || status != 0 {
		return errors.Join(fmt.Errorf("cannot change the disk at %s", d.dir), err)
	}
	return nil
}

func (d *Disk) order(flag string) error {
	if _, err := fmt.Fprintln(d.orders, flag); err != nil {
		return err
	}
	return d.await()
}

// Stall makes every write wait until Resume.
func (d *Disk) Stall() error { return d.order("--freeze") }

// Resume ends a stall.
func (d *Disk) Resume() error { return d.order("--unfreeze") }

func (d *Disk) ballast() string { return filepath.Join(d.dir, "ballast") }

// Fill takes all the free space.
func (d *Disk) Fill() error {
	if d.fill() == nil {
		return nil
	}
	// The disk's user may have freed room between the filling and its check.
	return d.fill()
}

func (d *Disk) fill() error {
	// Asked for too much, fallocate fails but keeps what it got.
	out, _ := exec.Command("fallocate", "--length", "1T", d.ballast()).CombinedOutput()
	var usage syscall.Statfs_t
	if err := syscall.Statfs(d.dir, &usage); err != nil || usage.Bavail > 1024 {
		return errors.Join(fmt.Errorf("cannot fill the disk at %s: %s", d.dir, out), err)
	}
	return nil
}

// Free gives back what Fill took.
func (d *Disk) Free() error { return os.Remove(d.ballast()) }

// Close resumes and unmounts the disk. Processes that still use it keep it until they end.
func (d *Disk) Close() error { return errors.Join(d.orders.Close(), d.keeper.Wait()) }
