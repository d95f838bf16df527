# A fence falls after a wrong vouch that loses a home's arrival

**Open.**

- **Found by** an independent model-run test (`cases/media/wrong-vouch-after-move-lowers-fence`).
- **Showed:** fence 67108870 was followed by 67108867, on a record that never moved.
- **Breaks:** after a wrong vouch new fences still rise, unless the disk is from before an earlier vouch.
- **Cause:** an arriving home lifts the whole cell's fence to that of its source, which one true vouch had raised by 2^26. The [leap of an era](vouch-accepts-recent-image.md) allows only for lost grants.
- **Why it stays:** [no fixed step covers it](../impossible-recoveries.md#a-wrong-vouch), and a counter for each home was not built.
