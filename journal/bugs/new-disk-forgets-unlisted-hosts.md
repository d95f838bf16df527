# A new disk forgot hosts that had joined while their cell was down

## The problem

A host joins a site whose cell has no majority. It is cut off, and the node gets a new disk. Only the old disk had the host, so answers lacked it with no flag, even if searches had found it for a minute.
Release 0.5.0 flagged that, since members had copies of the roll. [The inventory](../search-inventory.md) lost this, and the manual's assumption was widened to match. A model-made review objected, rightly.

## The rule

A batch names the hosts that its site has yet to list. A member keeps those of each run's last batch and hands them back, and the site enrols them. `internal/core/search/gossip/unlisted.go` has it.
Nothing is merged, and nothing is kept once the cell has answered. In the calm a batch is 5 bytes longer. While hosts wait, it has up to 32 more for each.

| Part | Without it |
|---|---|
| The outbox records how far it goes in each earlier run | A host that retired just before a plain restart would come back |
| A member flags another run's batches until the site has the hosts | An old disk would pass for complete while the member cannot reach it |
| A new disk waits for three members, as in 0.5.0 | A split that hides the members but not the cell would hide the hosts. My first version lacked this |
| A member also hands back what no batch has replaced for 3 s | A former stand-in would keep hosts for ever, and revive them at the next new disk |

## Options

| Option | Verdict |
|---|---|
| Flag a site while it has unlisted hosts | Rejected on paper. Queries would depend on the cell, and the flag would be lost with the disk |
| One bit in the batch, and a nameless host on the new disk | Rejected on paper. It needs the same hand-back, and then an operator even if every host returns |
| Flag every new disk until `--forget-silent` | Rejected on paper, for the second reason |

## What is left

- A site on a new disk is flagged while one of those three members is down, until `--forget-silent`.
- A host that is handed back has no ID in `gaps` until it reports.
- A host that retires after the last batch that members got, on a disk that is then lost, is awaited. That is a needless flag, and no wrong answer.
- Members hand nothing to an heir, so a site that is retired before it has listed a host still forgets it.

`internal/lab/searchsim/unlisted_test.go` and `search/new-disk-forgets-unlisted-hosts` check it.
On real processes 77 of 124 answers lacked the hosts with no flag before, and none of 126 after. One run each.
