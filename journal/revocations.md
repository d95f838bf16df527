# Spreading the list of revoked certificates

**Problem.** A revoked key worked at every site that had missed the copied `ca.crl`. Any node serves any record, so one such site in 3,000 undid the revocation, and a site that was down during the copy always missed it.
The manual only warned of it. `fleet/revoked-key-works-at-other-sites` shows it on 0.5.0.

| Option | Verdict |
|---|---|
| Commit the list in the root, as part of its map | Needs the root's majority, which an intruder's node may be part of, and puts the list into every copy of that map. The signature already says what a quorum would |
| Gossip the list with the highest number | An authority's folder that comes back from a backup numbers its lists again. Its revocations would then lose to an older list, silently |
| **Gossip the union of signed lists** | Chosen. Revocation only grows, so the union needs no order |

A node keeps the lists that add something to the newer ones, which as a rule is one. Their version is the count of serials, and below it a checksum of them. It rides on the maps' gossip as ten bytes,
and whoever has the lower one asks for the other's lists. Taking them leaves it level or ahead, so two nodes settle in two steps.
The version covers serials and not signatures. Otherwise two lists with the same serials, as before and after `cert authority switch`, could be fetched for ever.

Lists are checked and saved by the goroutine that reloads the files, so the transport's reader waits for no signature and no disk. They are saved in the data folder, because `/etc/kestrel` may be read-only.
A damaged or foreign file there is ignored.

**Measured.** On six real nodes all refused the keys 0.7 s after the copy, which is the wait for the first site's look at its files, and a site that had been down 0.1 s after its start.
On 40 sites with a fake clock and one region dark, the other 30 had the list within a second, and all 40 after at most 45 transfers.

**What is left.** A site that is cut off accepts the key until it reaches another, though one that starts [now asks first](bugs/starting-site-admits-revoked-key.md). It receives the same whether or not a key has been revoked, so it could refuse that key only by refusing all.
Refusing everyone until then would stop a cut-off site's search for a rare danger.
Clients still need a copy to refuse a revoked node. A list that a site cannot verify, as when it missed `cert authority add`, is fetched again each second or two, and logged once.
