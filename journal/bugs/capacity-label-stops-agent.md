# A label that 0.6.0 reported stopped the agent

- **Found by** an independent model-run test (`cases/placing/capacity-label-stops-agent`).
- **Showed:** `kestrel agent uplink_capacity=10Gbps` exited 2, on a host without `reserve_in`. 0.6.0 reports a label.
- **Breaks:** a value that does not read as a number is a label. Neither the manual nor the changelog has this exception.
- **Cause:** `parseValue` in `cli/report.go` refuses text that begins with a digit for every name that ends in `_capacity`.
- **Fix:** only the sizes of memory and disk, whose unit is known, refuse such text. The manual and the changelog name them.
- **Cost:** `gpu_ram_capacity=16G` is a label, as in 0.6.0. `16Gi` is still refused.
- **Test:** `TestALabelMayBeNamedLikeACapacity`.
