# Reservations that fail over

## The problem

A reservation was made by creating its record, listing the host's others, and deleting it again if they did not fit. Between those steps the record looked like any other.
An heir could have inherited one that was never checked, so a session with a pool could not reserve at all.
When a controller's site died, its 16 functions ran on, their reservations ended, and a rival booked all 16 places.

## Options

| | Cost of a reservation | What is wrong with it |
|---|---|---|
| The heir checks again before its first event | A commit and a read, and a read for each inherited one | The heir does not know the capacity. Every library, old ones and the bare API too, would have to do it. It puts a read into the failover |
| Create it outside the pool, check, and then join the pool | Two commits and a read | A new operation, and two racers still both fail |
| **The cell checks as it creates** | One commit | Needs a format. Each voter adds up the host's reservations as it applies the entry |

Only the last was built. No unchecked reservation exists at any time, so heirs need no rule of their own. The sum that the voters make is the one that the list made before.
The list had also found the ended reservations, which a second session then deleted. The creation now deletes up to 16 itself.

## What had to follow

- **A cancelled creation passes to the pool**, since its value was saved. For a reservation that would book a host for a call that had failed. So a checked creation stays
  [provisional](provisional-grants.md) in spite of its value, and a cancel takes it out of the pool wherever it has got to.
- **An attempt of `Place` that another has overtaken was deleted.** A delete of unknown outcome gives the record to the pool. In a pool such an attempt is cancelled instead.
- **A node of 0.7.0 ignores the capacities in gRPC.** So nodes say `checks_fit`, and the library gives capacities only then. Without it a session with no pool checks as before, and one with a pool is refused.

The Python client that speaks HTTP itself gives capacities only in a pool. It has no news of the format, and an old node refuses the unknown field.

## The result

The same scene, on six nodes 80 to 120 ms apart: the rival books none of the 16 places, and the heir has all 16 reservations. The median `Place` takes 372 ms. The earlier study measured 540 ms, on a busier machine.
