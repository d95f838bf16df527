# Aliases and unique numbers

## The problem

A model-made study built a carrier's session function on 0.7.0. It found a subscriber by three identities in other homes, with 67 lines and a second session.
An attach took four calls in turn (365 ms), and the delete of an alias was not fenced by the subscriber's lease. It drew addresses at random until one was free: 1.0 to 1.2 s with the pool 80 to 90% full, and up to 7.5 s.

## Aliases: which half comes first

An alias has two halves in different cells: the record's list, and a pointer at the alias's key. Only the first can be fenced. These were weighed on paper, and only the last was built.

| Design | Round trips | Why not |
|---|---|---|
| Only in the library, with the list in a second record of the bundle | 2 | The list outlives a record that expires. HTTP and the command line would each need the logic again |
| The list first, then the pointers | 2 | A deposed owner's second step can land after its heir's grant. A conflict on the fourth alias has to undo three that were visible, and leaves a created record behind. The list holds claims, not facts |
| Both at once | 1 | All of that, and a lookup can no longer tell a claim from an alias |
| **The pointers first, then the list** | 2 | Chosen. The one step that counts is an ordinary fenced write, all or none with its value |

The price is that a pointer whose record does not list it may be dead, or about to be listed. A timeout would make uniqueness depend on clocks. A tombstone for each killed claim would need its own cleaning, and a record that does not exist yet has nowhere to keep one.
So each claim has a ticket, and each home one number: the highest ticket that has been voided there. It costs a home 8 bytes.
A void also turns back unrelated writes with lower tickets in that home, which then claim again. Tickets are dates so that this is rare.

A change of aliases is part of a put, as an expiry is. A call without a value would have moved the version behind the libraries' backs, or not moved it and been missed by followed backups and reverts.

## Numbers: no blocks

The proposal was blocks of numbers as leased records, with a bitmap each. That keeps a number from going out twice, but not from leaking: the write to the block and the write to the subscriber are two steps,
and a subscriber that expires or is reverted tells no block. To close that needs the same two halves as an alias. Blocks also strand free numbers at one controller while another has none.

So a number is an alias, and the cell picks it. It keeps the runs of taken numbers in a B-tree, from which the first free one after any start is one lookup. Nothing is leased, so nothing has to fail over.
The limit is that a pool lies in one cell. Spreading it over a space's 64 homes was rejected, since a nearly full pool would then cost a search among them.

## Cleaning up

A dead pointer blocks nobody who asks for that alias, but it takes quota and hides a number. A durable queue of dropped aliases would have to move, be backed up and be reverted.
Each replica instead remembers the last 4,096 in memory, and the leader frees those each second. A slow pass over everything finds the rest, and also makes the pointers that a restore has left out.

## What was wrong at first

- **Rivals for the same two aliases each got one, and waited for the other.** 24 of them took 3.6 to 5.1 s to find a winner. Now the one that holds the first alias in key order takes the rest at once: 1.2 s in six runs of six.
- **A creation in a home that does not exist left a pointer that nothing could void,** so its alias was taken for good. A node now finds the home before it claims. A pointer to an unknown home, which a partial restore can still bring, counts as dead.
- **A revert could not swap two records' aliases back,** since each waited for the other. Such a record now goes back without the alias, and gets it in a last round.

## What others pay

A record without aliases is no larger, and neither is its saved form: its traits have one more flag, and the lists are in a map beside the records. An event in memory and a Go lease each have one more pointer.
`BenchmarkBurstWrites` took 22.5, 22.6 and 21.0 ms before, and 22.5, 24.1 and 21.2 ms after, in turn, with as many allocations and 2.6% more bytes. A cell's leader makes one local query every 5 s, even with no aliases.
To pick and free a number among a million takes 18 µs with half of them taken, 20 µs with 90%, and 3 µs with all but one (`BenchmarkPick`).

## The study's scene again

Three regions, 80 to 120 ms apart, on real processes. The earlier figures are the study's, and the later are one run.

| | With the workaround | Now |
|---|---|---|
| An attach, with its first look for an existing session: p50 | 365 ms, for two aliases and an address | 265 ms, for three and an address |
| The same from another region, with the pool 80 to 90% full | 1.0 to 1.2 s, and up to 7.5 s | 345 ms, and up to 503 |
| With the pool 90 to 100% full | Not tried | 337 ms, and up to 508 |
| Addresses given twice, or left after a crash | 0 | 0 |

## How it is tested

`TestARecordListsAnAliasOnlyWhileItsPointerNamesIt` takes the protocol's steps on two real cell states in random order, late, twice or never, with restarts, moves and deposed owners. With the void left out, 24 of its 40 seeds fail.
`TestVirtualAliasesAndNumbersNameOneRecordThroughFaults` runs ten rivals against nine real nodes that die, pause and move homes, and checks about 2,200 calls against a feed. It catches a lookup that trusts the pointer alone.
