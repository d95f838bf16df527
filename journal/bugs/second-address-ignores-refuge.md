# A second address made a controller less safe

- **Found by** an independent model-run test (`cases/heirs/second-address-ignores-refuge`).
- **Showed:** a controller listed two nodes of its region, which was then restarted by the manual. It lost 5 of 5 leases. With one address it lost none.
- **Cause:** the library threw away a stopping node's advice, and its neighbours, as soon as more than one address was listed.
- **Fix:** `client/advice.go` keeps all that nodes have named. The listed addresses come first, and the rest follow.
- **Cost:** a controller with several addresses now also dials the neighbours that its node names, once the listed ones have not answered.
- **Test:** `TestASecondListedAddressDoesNotHideWhatNodesAdvise`.
