# `dark-then-reboot` sometimes rebooted two voters of one cell

- **Seen:** once in CI, 2,674 records had no grant within 15 s.
- **Cause:** the drill is to reboot two sites that vote in no cell together, 7 s after a region goes dark. It first waited for the failover, by counting written records.
  One record never came back, because the dark region had just deleted it, so that wait ran its whole 16 s. Repair had by then made both sites voters of `cell-2-1` and `cell-1-2`.
  Two reboots at once beside an absent voter need an operator, as the promises say.
- **Fix:** the drill reboots after 7 s, whatever the count. The checker still judges the first failover.
- **Checked** by an independent model-made review, which found it as strict. With the reboot at 16 s, 0.5.0 fails in the same way (one run). The changed drill passed five runs of five.
- **Left:** in the failed run, repair promoted the second site 8.2 s into the fault, so the margin is only about a second.
