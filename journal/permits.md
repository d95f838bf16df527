# Permits and sponsors

Package `permit` is to replace the relays of package `liveness`. Its doc has the contract. `KESTREL_PERMITS=shadow` runs it beside the relays, and `obeyed` alone.
