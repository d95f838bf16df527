# Binding disks, maps and messages to a cluster

## The problem

A fleet was built again from the same topology, and one site came back with its old disk. Its cached maps had higher
versions than the new cluster's, so gossip spread them. They said that a cell was retired, and four healthy voters deleted it.
Only certificates said which cluster a node was in, and they are not on the disk.

Group numbers, founders' replica numbers, terms and indexes are the same in any two such clusters. So a foreign log is worse than an old
one: Raft takes equal positions for equal entries.

## What names a cluster

| Option | Verdict |
|---|---|
| The authority | A restore should keep it |
| The ID from `kestrel init`, stamped on the data folder, each replica and each file of maps, and sent in every greeting | Built. A node can refuse its disk before it opens anything |
| The ID in every message | Not needed. Datagram keys come from a handshake, so one check for each connection covers both, and costs a write nothing |
| A random number that the root commits once, the *incarnation* | Built too. Sites that are formatted again from the same files have the same ID, and `format` runs on each site alone, so nothing earlier can be agreed on |

A node takes the first incarnation that it meets. Waiting for the root would have been stricter, but a node with an empty disk must be able to
serve without one. The price: an old disk that is up *while* the others are founded again passes its incarnation on.
That case cannot be told from replaced disks that were formatted by mistake, which must join.

## Disks without a stamp

Release 0.3.0 stamped nothing, and its disks must open whole.

| Option | Verdict |
|---|---|
| Stamp whatever is found | The fault stays for every fleet that upgrades |
| Have the operator vouch for each disk | 3,000 commands, by someone who knows no more than the node does |
| Compare histories with the other voters | Nothing random survives a checkpoint, we thought. [Some does](bugs/lagging-foreign-030-disk-follows.md) |
| Refuse them at sites that never ran 0.3.0 | Built, as `version: 2` of `node.yaml`. Release 0.3.0 refuses that file, so the claim cannot be false |
| Accept them if the mark in shared memory proves them | Built. It covers the ordinary upgrade, a restart of the process |
| Otherwise use them only if the group needs a ballot | Built. A replica without proof has no vote anyway, so a group that finds a leader loses nothing when it starts again from empty |

Until then a replica takes no entries, dismisses nobody and names no voters, and the disk's maps are kept out of the cache. "Needs a ballot" was at first
too generous: after a power cut the foreign log, with its higher term, would have won one against four stamped disks. So pulses say whether a disk
is confirmed, and a majority of those ends the probation too. What is left is a foreign disk in a group of which most voters were rebooted into the
upgrade. Nothing distinguishes it there.

Our first version still took addresses from such maps, as "harmless hints". The test's two clusters had different ports, and the node
stayed cut off for good. But a fleet whose topology files are stale needs those addresses after a power cut. They now take turns with the file's.

We upgraded six nodes of 0.3.0 one by one under five writers, four times: by restarts, by reboots, by both, and with a foreign disk of 0.3.0
at the first site. Every acknowledged write (345, 313, 324 and 433) was read back. Those rebooted after their groups had moved on copied their replicas again.

## Hearsay

| Word from elsewhere | Before | Now |
|---|---|---|
| A map, or any node, says that a group is retired | Deleted the replica | Stops it. The files stay, since a retired group has no successor with its last writes |
| A peer says that the group has dismissed this site | Deleted the replica | Ignored while a leader with a majority names the site. Otherwise the sender has the group's state from after this site left, so it is not the last copy |
| A tombstone | Could only refuse a ballot | The same |

## A site that changes its address

A datagram key never expires, and its target was looked up once, at the handshake. A site that restarted on a new address shook hands
before its name had followed, and its peers sent to the old address for ever.

Sending to wherever the last authentic packet came from would be quickest, but behind NAT that address lasts only as long as a mapping. Looking up every peer in
every sweep would be thousands of queries a second in a large fleet. So the name stays the authority, and is looked up again only on
suspicion: every 5 s while packets come from another address, and every 30 s while none come.
