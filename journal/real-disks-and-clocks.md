# Failing disks and wrong clocks under real processes

The simulator has stalls, corruption and skew, but not the code of Pebble, gRPC or the kernel. Both faults that real
drills found were there.

## Disks

| Way to stall a disk | Verdict |
|---|---|
| A hook in the node's file system interface | Test code in the node, and it misses whatever bypasses the interface |
| FUSE, or device-mapper's delay | A new dependency, or a module that kernels often lack |
| `fsfreeze` on a loop-mounted ext4 | **Chosen.** The same image serves for a full disk |

A process that waits on a frozen file system cannot be killed. So a small shell process owns the mount, and thaws and
unmounts it when the drill's pipe closes, however the drill ended. A freeze stalls writes, not reads.

Stalled and full disks broke nothing. Corruption did, with the second seed tried: one changed byte in Pebble's `OPTIONS`
file, which has no checksum, read as "another comparer" and not as corruption, so the node exited at every start. An older
test had changed only two places in each file. Listing more of Pebble's messages would have fixed one case; the store
now deletes the file before it opens, since Pebble only compares it and writes it again.

## Clocks

A time namespace offsets the monotonic and boot clocks. Go hides the first behind the process's start, but search reads
the boot clock directly and sends its readings to other processes, so `clocks-apart` runs search load.

No namespace has a wall clock, and Go does not call libc, so `libfaketime` does nothing. `TestWallClocksStep` builds the
command with `-overlay` against a `time.Now` that steps. With gRPC's keep-alive put back, it failed with the same message
as the run on real machines had ([api-connections.md](api-connections.md)).
