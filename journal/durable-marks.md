# Marks that outlive a power cut

## The problem

A mark in shared memory goes with the machine's boot. After a power cut a group therefore waits for all its voters, or for an operator.
[No other machine can prove a crashed disk](impossible-recoveries.md), so the proof has to be at the site, and outside any image of its disk.
A model-made study, on assumed rates for 3,000 sites, put the stalls at 0.6 cells a year on machines, and at 29 if containers lose their marks at every upgrade.

## Options

Only the first two were built. The study compared the rest, the third to fifth in Spin.

| Option | Covers | Verdict |
|---|---|---|
| The mark in a folder of the host's | Every restart of a container | The default. Status now tells when it is missing |
| The mark synced to a second device | Power cuts too | Offered as `durable_mark_dir` |
| High-water marks at peers | Nothing: a later image passes | Used only to [refuse](bugs/vouch-accepts-disk-known-old.md) |
| A count of boots, at peers or in a TPM | Nothing: an image of the last boot passes | No |
| A seal lodged with witnesses at an orderly stop | Planned reboots only | Another protocol, for a quarter of the stalls |

## Why it is off

- **It adds a sync to each write of the log,** after the log's own, since a mark that is ahead would disprove a sound disk.
  `BenchmarkAppendAndMark` took 0.23 to 0.29 ms with the mark in memory and 0.45 to 0.59 ms with it synced: three runs each, both files on one virtual disk of a busy machine.
- **An image of both devices passes for current.** A hypervisor's snapshot takes all of a machine's volumes unless told otherwise. That would turn a stall into a lost write.

The node refuses a folder on the data's file system, or one that does not exist, as when its device is not mounted. It cannot see that two file systems are imaged together.

## It replaces the mark in memory

Keeping both looked kinder, since turning the setting on would then cost no proof. But turn it off for a month and on again, and the old durable mark
proves any image from that month. With one mark, each switch is a start without proof, and the [later run](bugs/replaced-machine-votes-on-old-mark.md) voids what is left.
The same argument lets a node do without marks when their folder is read-only, though an old mark may lie there.

The mark is written, not mapped: a failing device would kill a mapping with a signal. It has a checksum, since damage could lower its count.

**Gain:** in `fleet/power-cut-needs-operator`, three of five voters return from a power cut and grant the record with its last write, unattended. With one on an older image they wait.

## Marks that vanish

A start without proof in the same boot is not enough to blame a container: a test's reboot, or an operator's `rm`, looks the same and will not recur.
So a replica notes the boot and the file system of its mark, and status is degraded if the next start in that boot finds another file system and no proof.
A folder that is emptied with its container but lies on a lasting file system, such as an `emptyDir` on disk, is missed.
